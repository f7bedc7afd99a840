"""B2805: after a restore, `changes --sql` that is begun again leaves the warehouse with the rows of an undone table.

With --control, the rows go into a table that the world had before the point. It needs PostgreSQL's programs, and root.
"""
from scene import BRISK, quiet_moment, rig
from warehouse import Warehouse, with_prizes

warehouse, cluster = Warehouse(), rig.Cluster(flags=BRISK)
cluster.publish("hub", wasm=with_prizes() if rig.CONTROL else None)
moment = quiet_moment()
if not rig.CONTROL:
    cluster.publish("hub", wasm=with_prizes())
cluster.call("hub", "win", id=1)
cluster.archived("hub")
rig.need(warehouse.feed(cluster) == 0 and warehouse.rows("prize") == 1, "the prize is not in the warehouse")
cluster.delete("hub")
cluster.must("restore", "--world", "hub", "--at", moment)
cluster.archived("hub")
rig.need(warehouse.feed(cluster) == 0, "the feed failed")
rig.verdict(warehouse.rows("prize"), "the warehouse still has a prize that the restore undid")
