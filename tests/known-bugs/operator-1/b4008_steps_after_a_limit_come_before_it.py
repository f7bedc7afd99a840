"""B4008: a typed query's filter after its limit finds rows that the limit had left out. --control has no such step."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict

cluster = Cluster(archive=None)
cluster.publish("vale")
cluster.must("sql", "INSERT INTO item VALUES (1, 99), (2, 98), (3, 97), (4, 96), (5, 95)", "--world", "vale")
steps = [""] if CONTROL else [".where((it) => it.id.ge(2))", ".limit(4)"]
found = {it: evaluate(cluster, module(), f'(await world.query(world.tables.item.orderBy("gold", "desc").limit(2){it})).map((it) => it.id)') for it in steps}
verdict(any(isinstance(it, list) and max(it) > 2 for it in found.values()), f"the top two are 1 and 2, and further steps gave {found}")
