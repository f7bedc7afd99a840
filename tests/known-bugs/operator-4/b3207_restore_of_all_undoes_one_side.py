"""B3207: `restore --all` undoes one side of a message whose other side a live world keeps, with no --accept-loss.

The word says how: `steps` (a lost cluster is restored in two steps, and the hub's archive is an interval behind),
`time` (the second step has an earlier time) or `ended` (the coin went through a match that has ended).
With --control, one `restore --all` restores both worlds.
"""
from scene import BRISK, hub_and_template, pay, quiet_moment, rig

way = (rig.WORDS or ["time"])[0]
cluster = hub_and_template([] if way == "steps" else BRISK)
cluster.publish("market")
pay(cluster, "hub", "market", 7)
at = [] if way == "steps" else ["--at", quiet_moment()]
if way == "steps":
    # The market's next upload is to come before the hub's.
    cluster.archived("hub", "market")
    cluster.call("market", "write", text="play")
    cluster.archived("market")
    cluster.call("market", "write", text="play")
    quiet_moment()
    cluster.call("hub", "write", text="play")
    rig.time.sleep(0.5)
if way == "ended":
    cluster.must("world", "match", "arena", "x")
    pay(cluster, "hub", "arena--x", 1)
    pay(cluster, "arena--x", "market", 1)
    cluster.delete("arena--x", "hub", *["market"] * rig.CONTROL)
else:
    pay(cluster, "hub", "market", 1)
    cluster.archived("market", *["hub"] * bool(at))
    cluster.lose()
    cluster = rig.Cluster(flags=BRISK)
    if not rig.CONTROL:
        cluster.show("restore", "--all", "--except", "hub")
code, _ = cluster.show("restore", "--all", *at)
rig.verdict(not code and 1 in cluster.got("market") and 1 not in cluster.sent("hub"), "the market has a coin that the hub has not paid")
