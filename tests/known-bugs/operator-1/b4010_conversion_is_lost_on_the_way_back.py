"""B4010: an old client reads a converted column once its table has its first name again. --control never renames it.

With `narrow`, a function narrows the column, which then grows back. --control leaves it narrow.
"""
from bindings import evaluate
from rig import CONTROL, WORDS, Cluster, module, verdict


def edition(kind, name='"item", {', old=None, factor=""):
    function = f"export const rescale = migration(items, {{ id: t.u32, gold: t.{old} }}, (it) => ({{ ...it, gold: it.gold {factor} }}));\n" if old else ""
    return module(("import { ", "import { migration, "), ("export const version", function + "export const version"),
                  ('"item", { columns: { id: t.u32, gold: t.i32 }', f"{name} columns: {{ id: t.u32, gold: t.{kind} }}"))


if WORDS:
    gold, editions = 9000, [edition("u32"), edition("u16", old="u32", factor="/ 1000"), edition("u16"), edition("u16" if CONTROL else "u32")]
else:
    away, back = ['"item", {'] * 2 if CONTROL else ['"stock", { was: "item",', '"item", { was: "stock",']
    gold, editions = 9, [edition("u16"), edition("u32", away, "u16", "* 1000"), edition("u32", back)]
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=editions[0])
cluster.call("vale", "put", id=1, gold=gold)
for wasm in editions[1:]:
    cluster.publish("vale", wasm=wasm)
found = evaluate(cluster, editions[0], "(await world.subscribe(world.tables.item), world.tables.item.get(1).gold)")
verdict(found != "outdated_client", f"a client of the first release reads {found} for {gold}")
