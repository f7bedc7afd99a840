"""The cluster is lost while a rewind fills the new world. `restore --all` must bring the world back, or fail.

It needs $REPRISE_DEBUG. The control lets the rewind end first.
"""
from proxy import *

cluster = sabotaged(archive=ARCHIVE)
cluster.publish("vale", wasm=small_module(), accept=False)
poison(cluster, "vale")
words = ["rewind", "--world", "vale", "--data", cluster.nodes[0].data]
was_cut = cut_short(cluster, words, lambda line, _: not CONTROL and line == "POST /v1/worlds/vale/restore")
need(was_cut != CONTROL, "the rewind was not cut short")
time.sleep(12)
cluster.lose(); cluster = Cluster()
code, text = cluster.show("restore", "--all")
verdict(code == 0 and "before the poison" not in (cluster.notes("vale") or []), f"`restore --all` exits 0, and the cluster has only {cluster.worlds()}")
