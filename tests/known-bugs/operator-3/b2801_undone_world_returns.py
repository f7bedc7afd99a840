"""B2801: `restore --all` brings back a world that an earlier `restore --all --at` undid, and so doubles a message.

With --control, the match is made before the point, so the first restore takes it back too.
"""
from scene import BRISK, hub_and_template, lose_and_restore, quiet_moment, rig

cluster = hub_and_template(BRISK)
if rig.CONTROL:
    cluster.must("world", "match", "arena", "x")
moment = quiet_moment()


def pay_the_coin_into(key):
    cluster.must("world", "match", "arena", key)
    cluster.call("hub", "pay", to=f"arena--{key}", n=1)
    rig.need(cluster.settled("hub"), "the coin is still on its way")
    cluster.archived(*cluster.worlds())


pay_the_coin_into("x")
quiet_moment()
cluster = lose_and_restore(cluster, "--at", moment)
rig.need(cluster.sent("hub") == {}, "the payment was not undone")
cluster.must("outbox", "release", "--world", "hub")
pay_the_coin_into("y")
before = cluster.worlds()
cluster = lose_and_restore(cluster)
holders = [it for it in cluster.worlds() if cluster.got(it) == [1]]
rig.verdict(holders != ["arena--y"], f"the lost cluster had {before}, the restored one has {cluster.worlds()}, and the one coin is in {holders}")
