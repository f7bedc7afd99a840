"""A node dies during an upgrade, and the other two are upgraded. The world must reach the new revision, at the latest
once the grace for repairs has passed several times over. In the control all three are upgraded.
"""
from rig import *

GRACE = ["--repair-grace-ms", "5000"]
cluster = Cluster(flags=[*GRACE, "--max-revision", "6"], archive=None)
cluster.publish("vale")
need(cluster.status("vale")["revision"] == 6, "the world is not at revision 6")
if not CONTROL:
    cluster.nodes[2].kill()
cluster.flags = GRACE
cluster.roll()
cluster.call("vale", "write", text="the world goes on")
need(cluster.status("vale")["newest_revision"] > 6, "the nodes know no later revision")
verdict(not until(lambda: cluster.status("vale")["revision"] > 6, 30), "30 s after every live node was upgraded, the world is still at revision 6")
