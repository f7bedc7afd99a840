"""B2802: `restore --all` leaves out a match that ended just before the loss, though the hub's archive lacks its message.

The hub pays a stake into the match, which pays it back and is deleted. The archive's interval is the default one.
With --expire, the match expires instead. With --control, it is still there when the cluster is lost.
"""
from scene import hub_and_template, lose_and_restore, rig

cluster = hub_and_template()
expires = not rig.CONTROL and "--expire" in rig.sys.argv
if expires:
    cluster.must("world", "template", "arena", "--expire-after", 2)
cluster.must("world", "match", "arena", "x")
cluster.call("hub", "pay", to="arena--x", n=1)
rig.need(cluster.settled("hub"), "the stake is still on its way")

# The hub's interval begins anew with this upload. The queries keep the match from expiring.
position = cluster.call("hub", "write", text="play")


def is_archived():
    rig.need(cluster.got("arena--x") == [1], f"the match lacks the stake: {cluster.sent('hub')}, {cluster.worlds()}")
    return any((it.ask("GET", "/v1/worlds/hub/status")[1]["archive"].get("position") or 0) >= position for it in cluster.up())


rig.need(rig.until(is_archived), "the hub is not archived")
cluster.call("arena--x", "pay", to="hub", n=1)
rig.need(cluster.settled("arena--x") and cluster.got("hub") == [1], "the stake has not come back")
if expires:
    rig.need(rig.until(lambda: "arena--x" not in cluster.worlds()), "the match stays")
elif not rig.CONTROL:
    cluster.delete("arena--x")
cluster = lose_and_restore(cluster)
worlds = cluster.worlds()
is_lost = cluster.sent("hub") == {1: "Delivered"} and cluster.got("hub") == [] and "arena--x" not in worlds
rig.verdict(is_lost, f"the hub has paid its stake and has not got it back, and the match is not among {worlds}")
