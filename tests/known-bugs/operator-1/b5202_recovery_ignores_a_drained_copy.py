"""B5202: while the archive is away and `c` is off, 100 writes are confirmed and `a` is drained to `d`. Then `b` and `d` lose their disks.
Node `a` still has every write, so an accepted loss must keep them. The control has no drain, and loses `b` and `c`.
"""
from steps import *

cluster = brisk_cluster()
cluster.publish("vale"); cluster.archived("vale")
a, b, c = cluster.nodes
cluster.nodes.append(d := Node(cluster, "d")); cluster.start()
os.rename(ARCHIVE, f"{ARCHIVE}-away"); open(ARCHIVE, "w").close()
c.stop()
for it in range(100):
    cluster.call("vale", "write", text=f"note {it}")
if not CONTROL:
    cluster.show("node", "drain", "a", seconds=60); time.sleep(15)
lost = (b, c if CONTROL else d)
[it.kill() for it in lost]; [it.wipe() for it in lost]; [it.start() for it in cluster.nodes if not it.process]
need(until(lambda: "vale" in cluster.run("recover", "--dry-run")[1], pause=1), "the world has not stopped")
time.sleep(5); cluster.show("recover", "--accept-loss")
need(until(lambda: cluster.notes("vale") is not None, 30), "the world does not serve")
kept = len(cluster.notes("vale"))
verdict(kept < 100, f"the world keeps {kept} of 100 confirmed writes, though node a is up and has them all")
