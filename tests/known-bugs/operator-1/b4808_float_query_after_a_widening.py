"""B4808: once an f32 has grown to an f64, an old TypeScript client's query for 0.1 no longer finds that row. --control leaves the publish out."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict

first, later = [module(("gold: t.i32 }", f"gold: t.{it} }}")) for it in ("f32", "f64")]
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=first)
cluster.call("vale", "put", id=1, gold=0.1)
if not CONTROL:
    cluster.publish("vale", wasm=later)
found = evaluate(cluster, first, "(await world.query(world.tables.item.where((it) => it.gold.eq(0.1)))).length")
verdict(found not in (1, "outdated_client"), f"a client of the first release finds {found} rows, where it found one")
