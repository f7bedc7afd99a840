"""The archive is away while a world's voters are drained, and they then restart. A point of that time must be
restorable once it is back. In the control they do not restart.
"""
from rig import *

cluster = Cluster(flags=["--archive-interval", "500ms", "--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "50000"])
cluster.publish("vale")
cluster.archived("vale")
os.rename(ARCHIVE, f"{ARCHIVE}-away")
open(ARCHIVE, "w").close()
positions = []
for _ in range(300):
    positions.append(cluster.call("vale", "write", text=os.urandom(2000).hex()))
    time.sleep(0.03)
cluster.nodes += [Node(cluster, name) for name in "def"]
cluster.start()
for node in cluster.nodes[:3]:
    cluster.show("node", "drain", node.name, seconds=12)
for node in [] if CONTROL else cluster.nodes[:3]:
    node.stop(); node.start(); time.sleep(4)
time.sleep(15)
os.remove(ARCHIVE)
os.rename(f"{ARCHIVE}-away", ARCHIVE)
cluster.archived("vale")
restores = lambda: cluster.run("restore", "--world", "vale", "--as", "copy", "--at", positions[50], "--dry-run")[0] == 0
verdict(not until(restores, 30, 1), f"the acknowledged write at {positions[50]} cannot be restored")
