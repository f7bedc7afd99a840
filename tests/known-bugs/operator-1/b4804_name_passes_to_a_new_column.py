"""B4804: a column is renamed, and a new one takes its name. An old client is not closed, and reads the new one. --control adds none."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict

first = module()
later = module(("columns: { id: t.u32, gold: t.i32 }", f'columns: {{ id: t.u32, coins: t.i32.was("gold"){"" if CONTROL else ", gold: t.i32"} }}'))
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=first)
cluster.must("sql", "INSERT INTO item VALUES (1, 9)", "--world", "vale")
cluster.publish("vale", wasm=later)
found = evaluate(cluster, first, "(await world.subscribe(world.tables.item), world.tables.item.get(1).gold)")
verdict(found not in ("outdated_client", 9), f"a client of the first release reads {found} for 9", f"it gets {found}")
