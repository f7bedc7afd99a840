"""The plan says that clients carry on, and an old TypeScript client does not. --control leaves the publish out.

B4808, `float`: its query for 0.1 no longer finds that row once an f32 has grown to an f64.
B4809, `variant`: its call is refused once a plain variant has gained an optional field.
"""
from bindings import evaluate
from rig import CONTROL, WORDS, Cluster, module, verdict

if WORDS == ["float"]:
    first, later = [module(("gold: t.i32 }", f"gold: t.{it} }}")) for it in ("f32", "f64")]
    expression, right = "(await world.query(world.tables.item.where((it) => it.gold.eq(0.1)))).length", 1
else:
    PAY = "export const buy = reducer({ args: { by: t.union({ Gold: %s, Gems: t.u32 }) }, run() {} });\nexport const version"
    first, later = [module(("export const version", PAY % it)) for it in ("t.unit", "t.struct({ tip: t.option(t.u32) })")]
    expression, right = '(await world.reducers.buy({ by: { tag: "Gold" } }), "committed")', "committed"
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=first)
cluster.call("vale", "put", id=1, gold=0.1 if WORDS == ["float"] else 1)
if not CONTROL:
    cluster.publish("vale", wasm=later)
found = evaluate(cluster, first, expression)
verdict(found not in (right, "outdated_client"), f"a client of the first release gets {found}, where it got {right}")
