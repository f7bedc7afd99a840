"""A shop comes after the hub's point, trades with it, and goes. The word names what follows.

`passed-on` and `hub-away` are B4903, and `all` is B4914. In the control the step that hides the other side is left out.
"""
from steps import *

scene = WORDS[0]
cluster = brisk_cluster()
cluster.publish("hub", "bank"); at = moment(); cluster.publish("shop")
pay(cluster, "hub", "shop", 1); pay(cluster, "shop", "hub", 2)
first = cluster.life("hub"); cluster.archived("hub", "shop"); after = moment()
cluster.delete("shop")
back = ["--world", "hub", "--life", first, "--at", at]

if scene == "passed-on":
    cluster.must("restore", "--world", "shop", "--as", "store")
    release(cluster, "store"); pay(cluster, "store", "bank", 3)
    if not CONTROL:
        cluster.delete("store")
    cluster.delete("hub"); restore(cluster, *back)
else:
    cluster.delete("hub"); cluster.must("restore", *back)
    if CONTROL:
        restore(cluster, "--world", "shop")
    elif scene == "hub-away":
        cluster.archived("hub"); second = cluster.life("hub")
        cluster.delete("hub"); restore(cluster, "--world", "shop"); restore(cluster, "--world", "hub", "--life", second)
    else:
        restore(cluster, "--all", "--at", after)
worlds = cluster.worlds()
release(cluster, *worlds)
sent, got = {n for it in worlds for n, outcome in cluster.sent(it).items() if "Refused" not in outcome}, {n for it in worlds for n in cluster.got(it)}
verdict(sent != got, f"with no --accept-loss, the coins {sorted(got - sent)} were never sent, and {sorted(sent - got)} never came")
