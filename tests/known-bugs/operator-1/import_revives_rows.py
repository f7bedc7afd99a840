"""A table is exported, and players then use up its rows. The cluster is lost and restored. The import of that file
must be refused, since its rows have been deleted. The control only restarts the nodes.
"""
from rig import *

cluster, file = Cluster(), f"{FOLDER}/items.jsonl"
cluster.publish("vale")
[cluster.call("vale", "put", id=it, gold=100) for it in range(3)]
open(file, "w").write("".join(json.dumps(it) + "\n" for it in objects(cluster.must("export", "item", "--world", "vale"))))
cluster.must("sql", "DELETE FROM item" + " WHERE id = 1" * ("one" in WORDS), "--world", "vale")
cluster.archived("vale")
cluster.lose()
if CONTROL:
    cluster.start()
else:
    cluster = Cluster()
    cluster.must("restore", "--all")
code, _ = cluster.show("import", "item", file, "--world", "vale")
verdict(code == 0, f"the import succeeded, and the deleted rows are back: {cluster.column('vale', 'item', 'id')}")
