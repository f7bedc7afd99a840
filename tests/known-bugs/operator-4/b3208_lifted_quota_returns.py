"""B3208: a restore to an earlier time gives the name a quota that the owner has lifted since.

With --control, the world is restored to its end.
"""
from scene import BRISK, quiet_moment, rig

cluster = rig.Cluster(flags=BRISK)
cluster.publish("hub")
rig.need(cluster.ask("PUT", "/v1/worlds/hub/quota?bytes=2000000")[0] == 200, "the quota was not set")
moment = quiet_moment()
rig.need(cluster.ask("DELETE", "/v1/worlds/hub/quota")[0] == 200, "the quota was not lifted")
quiet_moment()
cluster.delete("hub")
cluster.must("restore", "--world", "hub", *["--at", moment] * (not rig.CONTROL))
quota = cluster.ask("GET", "/v1/worlds/hub/copies")[1]["quota_bytes"]
rig.verdict(quota, f"the name has a quota of {quota} bytes again")
