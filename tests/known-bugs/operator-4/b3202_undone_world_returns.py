"""B3202: a second `restore --all` still brings back a world that the first undid, and so doubles a coin.

The word says why it is missed: `chain` (it heard only from another undone world), `ended` (the match that it heard
from has ended since) or `closed` (the first restore was `--closed`, and opened later). With --control, none is so.
"""
from scene import BRISK, hub_and_template, lose_and_restore, pay, quiet_moment, release, rig

way = None if rig.CONTROL else (rig.WORDS or ["chain"])[0]
cluster = hub_and_template(BRISK)
cluster.must("world", "match", "arena", "heat")
moment = quiet_moment()
cluster.must("world", "match", "arena", "final")
if way == "chain":
    cluster.must("world", "match", "arena", "semi")
    pay(cluster, "arena--heat", "arena--semi", 1)
    pay(cluster, "arena--semi", "arena--final", 1)
else:
    pay(cluster, "arena--heat", "arena--final", 1)
cluster.archived(*cluster.worlds())
quiet_moment()
cluster = lose_and_restore(cluster, "--at", moment, *["--closed"] * (way == "closed"))
if way == "closed":
    for world in cluster.worlds():
        cluster.must("world", "open", world)
rig.need(cluster.sent("arena--heat") == {} and "arena--final" not in cluster.worlds(), "the payment was not undone")
release(cluster, "arena--heat", "hub")
pay(cluster, "arena--heat", "hub", 1)
if way == "ended":
    cluster.delete("arena--heat")
before = cluster.worlds()
cluster.archived(*before)
cluster = lose_and_restore(cluster)
holders = [it for it in cluster.worlds() if cluster.got(it) == [1] and not cluster.sent(it)]
rig.verdict(holders != ["hub"], f"the lost cluster had {before}, and now the one coin is in {holders}")
