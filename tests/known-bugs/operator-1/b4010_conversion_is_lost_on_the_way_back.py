"""B4010: an old client reads a column that a function has narrowed, once it has grown back. --control leaves it narrow."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict


def edition(kind, function=""):
    return module(("import { ", "import { migration, "), ("export const version", function + "export const version"),
                  ('"item", { columns: { id: t.u32, gold: t.i32 }', f'"item", {{ columns: {{ id: t.u32, gold: t.{kind} }}'))


IN_KILOS = "export const rescale = migration(items, { id: t.u32, gold: t.u32 }, (it) => ({ ...it, gold: it.gold / 1000 }));\n"
editions = [edition("u32"), edition("u16", IN_KILOS), edition("u16"), edition("u16" if CONTROL else "u32")]
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=editions[0])
cluster.call("vale", "put", id=1, gold=9000)
for wasm in editions[1:]:
    cluster.publish("vale", wasm=wasm)
found = evaluate(cluster, editions[0], "(await world.subscribe(world.tables.item), world.tables.item.get(1).gold)")
verdict(found != "outdated_client", f"a client of the first release reads {found} for 9000")
