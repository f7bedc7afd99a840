"""A sheet ends in a row of totals with no label, and the column that it leaves blank may be null.
The import must not store that row. In the control the row has a label.
"""
from rig import *

TABLE = 'export const wares = table("ware", { columns: { id: t.u32, name: t.option(t.string), gold: t.i32 }, key: "id", public: true });\n'
cluster, file = Cluster(count=1, archive=None), f"{FOLDER}/ware.csv"
cluster.publish("vale", wasm=module(("export const sent", TABLE + "export const sent")))
open(file, "w").write(f"name,id,gold\naxe,10,5\nbow,20,7\ncap,45,11\n{'Total' if CONTROL else ''},75,23\n")
code, text = cluster.show("import", "ware", file, "--world", "vale")
need(code == 0 or "total" in text, "the import failed for another reason")
verdict(75 in cluster.column("vale", "ware", "id"), "the row of totals is stored as ware 75")
