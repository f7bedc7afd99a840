"""B9704: a world is restored three times while one node is away. The directory's loss is accepted, which brings the first life back.

The control has no restore.
"""
from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())
cluster.call("ember", "write", text="one"); cluster.archived("ember"); time.sleep(1)
cluster.nodes[2].stop()
for _ in range(0 if CONTROL else 3):
    cluster.must("restore", "--world", "ember", "--replace")
seen = cluster.call("ember", "write", text="two"); cluster.archived("ember"); time.sleep(1)

lose_two_disks(cluster)
need(cluster.show("recover", "--accept-loss")[0] == 0, "no loss is accepted")
now = cluster.call("ember", "write", text="three")
verdict(now <= seen, f"a caller saw position {seen}, and then {now}, which is {seen - now} less")
