"""B3403 and its remainders. A shop comes after the hub's point, trades with it, and goes. The word names what follows.

`renamed`, `later`, `later-renamed`, `lost` and `twice` are the fix's own scenes. The others are B4901 (`with`), B4902 (`silent`, `silent-hub`),
B4903 (`passed-on`, `hub-away`), B4910 (`given-up`) and B4914 (`all`). In the control the step that hides the other side is left out.
"""
from steps import *

scene = WORDS[0]
cluster = brisk_cluster(count=6 if scene.startswith("silent") else 3)
cluster.publish("hub", "bank"); at = moment(); cluster.publish("shop")
pay(cluster, "hub", "shop", 1); pay(cluster, "shop", "hub", 2)
first = cluster.life("hub"); cluster.archived("hub", "shop"); after = moment()
if scene == "given-up" and not CONTROL:
    delete_amid_payments(cluster, "shop", "hub")
cluster.delete("shop")
back = ["--world", "hub", "--life", first, "--at", at]


def silenced(world, words):
    """Two of that world's three machines are down while the command runs."""
    voters = sorted(it["node"] for it in cluster.ask("GET", f"/v1/worlds/{world}/copies")[1]["copies"])
    need(voters[-1] > "c", "the directory has the same machines")
    [it.kill() for it in cluster.nodes if it.name in voters[1:] and not CONTROL]
    time.sleep(8)
    restore(cluster, *words)
    cluster.start()


if scene in ("renamed", "passed-on", "silent"):
    cluster.must("restore", "--world", "shop", "--as", "store")
    if scene == "passed-on":
        release(cluster, "store"); pay(cluster, "store", "bank", 3)
        if not CONTROL:
            cluster.delete("store")
    cluster.delete("hub")
    silenced("store", back) if scene == "silent" else restore(cluster, *back)
else:
    cluster.delete(*{"hub"} & set(cluster.worlds())); cluster.must("restore", *back, *(["--as", "centre"] if scene == "later-renamed" else []))
    if scene in ("twice", "with", "hub-away"):
        cluster.archived("hub"); second = cluster.life("hub")
    if scene == "lost":
        cluster.archived("hub", "bank"); cluster.lose(); cluster = brisk_cluster(); cluster.must("restore", "--all")
    if scene == "twice":
        cluster.delete("hub"); cluster.must("restore", "--world", "hub", "--life", second)
    if scene == "with" and not CONTROL:
        cluster.show("restore", "--world", "shop"); now = moment(); cluster.delete("hub")
        restore(cluster, "--world", "shop", "--with", "hub", "--at", now)
    elif scene == "hub-away" and not CONTROL:
        cluster.delete("hub"); restore(cluster, "--world", "shop"); restore(cluster, "--world", "hub", "--life", second)
    elif scene == "all" and not CONTROL:
        restore(cluster, "--all", "--at", after)
    elif scene == "silent-hub":
        silenced("hub", ["--world", "shop"])
    else:
        restore(cluster, "--world", "shop")
worlds = cluster.worlds()
release(cluster, *worlds)
sent, got = {n for it in worlds for n, outcome in cluster.sent(it).items() if "Refused" not in outcome}, {n for it in worlds for n in cluster.got(it)}
verdict(sent != got, f"with no --accept-loss, the coins {sorted(got - sent)} were never sent, and {sorted(sent - got)} never came")
