"""B3205: a world returns to the end of an old life, with no --accept-loss, though its peer has undone a message to it.

Both were restored together to before that message. With --control, both return.
"""
from scene import BRISK, pay, quiet_moment, rig

cluster = rig.Cluster(flags=BRISK)
cluster.publish("hub", "market")
lives, moment = [cluster.life("hub"), cluster.life("market")], quiet_moment()
pay(cluster, "market", "hub", 1)
quiet_moment()
cluster.delete("hub", "market")
cluster.must("restore", "--world", "hub", "--with", "market", "--at", moment)
cluster.delete("hub", *["market"] * rig.CONTROL)
cluster.show("restore", "--world", "hub", "--life", lives[0], *["--with", "market", "--life", lives[1]] * rig.CONTROL)
rig.verdict(cluster.got("hub") and not cluster.sent("market"), "the hub has a coin that the market has not paid")
