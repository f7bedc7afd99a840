"""A rewind is cut short and cancelled, and a fixed binary takes the world on. After more play, the world is deleted.
A `rewind` with that folder must not then make the world again from the file that the cancelled one left.

It needs $REPRISE_DEBUG. The control makes no first rewind.
"""
from proxy import *

cluster = sabotaged(archive=ARCHIVE)
cluster.publish("vale", wasm=small_module(), accept=False)
poison(cluster, "vale")
words = ["rewind", "--world", "vale", "--data", cluster.nodes[0].data]
if not CONTROL:
    need(cut_short(cluster, words, lambda line, _: line == "DELETE /v1/worlds/vale/"), "the rewind was not cut short")
    cluster.must("rewind", "--world", "vale", "--cancel")
cluster.program = REPRISE
cluster.stop(); cluster.start()
need(until(lambda: cluster.notes("vale")), "the fixed binary does not serve")
[cluster.call("vale", "write", text=f"later {it}") for it in range(20)]
cluster.delete("vale")
code, _ = cluster.show(*words)
verdict(code == 0 and "later 19" not in cluster.notes("vale"), f"`rewind` exits 0 without --accept-loss, and the world lacks 20 confirmed writes: {cluster.notes('vale')}")
