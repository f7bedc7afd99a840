"""B5304: an old client that watches `COUNT(*)` is closed once a function has converted a column named `count`. --control names it `stack`."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict

NAME, QUERY = "stack" if CONTROL else "count", '"SELECT COUNT(*) AS n FROM item"'
FUNCTION = f"export const rescale = migration(items, {{ id: t.u32, {NAME}: t.i32 }}, (it) => ({{ ...it, {NAME}: BigInt(it.{NAME}) }}));\n"
first = module(("gold: t.i32 }, key", f"{NAME}: t.i32 }}, key"))
later = module(("gold: t.i32 }, key", f"{NAME}: t.i64 }}, key"), ("import { ", "import { migration, "), ("export const version", FUNCTION + "export const version"))
cluster = Cluster(1, archive=None)
cluster.publish("vale", wasm=first)
cluster.publish("vale", wasm=later)
found = evaluate(cluster, first, f"(await world.subscribe({QUERY}), Number([...world.result({QUERY})][0].n))")
verdict(found != 0, f"a client that uses no converted column gets {found}")
