"""B3209: a restore that loses nothing is refused, and so is the command that the refusal advises.

The hub has dealt only with a match that began and ended after the point. With --control, it began before.
"""
from scene import BRISK, hub_and_template, pay, quiet_moment, rig

cluster = hub_and_template(BRISK)
if rig.CONTROL:
    cluster.must("world", "match", "arena", "x")
words = ["restore", "--world", "hub", "--at", quiet_moment()]
cluster.must("world", "match", "arena", "x")
pay(cluster, "hub", "arena--x", 1)
pay(cluster, "arena--x", "hub", 1)
cluster.delete("arena--x", "hub")
rig.verdict(cluster.show(*words)[0] and cluster.show(*words, "--with", "arena--x")[0], "the hub is restored neither alone nor with the match")
