"""B3203: a restore still loses the last message of a match that ended just before the cluster was lost.

The hub pays a stake into the match, which pays it back and ends. The archive's interval is the default one. The word
says why it is missed: `first` (the hub is restored before the rest) or `again` (another match has had the key since).
With --control, neither is so.
"""
from scene import hub_and_template, pay, rig

way = None if rig.CONTROL else (rig.WORDS or ["first"])[0]
cluster = hub_and_template()
cluster.must("world", "match", "arena", "x")
pay(cluster, "hub", "arena--x", 1)
cluster.archived(*cluster.worlds())
# The hub's interval begins anew with this upload.
cluster.call("hub", "write", text="play")
cluster.archived("hub")
pay(cluster, "arena--x", "hub", 1)
cluster.delete("arena--x")
if way == "again":
    cluster.must("world", "match", "arena", "x")
    cluster.delete("arena--x")
cluster.lose()
cluster = rig.Cluster()
if way == "first" and cluster.show("restore", "--world", "hub")[0]:
    rig.say("the hub is not restored alone")
rig.need(cluster.show("restore", "--all")[0] == 0, "the restore failed")
rig.need(cluster.got("hub") == [], "the hub's archive has caught up")
rig.verdict(cluster.got("arena--x") != [1], f"the hub's stake is {cluster.sent('hub')}, and none of {cluster.worlds()} has it")
