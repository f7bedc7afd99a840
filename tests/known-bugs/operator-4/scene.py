"""The rig of `operator-1`, and what the scripts beside this file add to it."""
import importlib
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
earlier = importlib.import_module("operator-3.scene")
rig, BRISK, quiet_moment = earlier.rig, earlier.BRISK, earlier.quiet_moment
hub_and_template, lose_and_restore = earlier.hub_and_template, earlier.lose_and_restore


def pay(cluster, sender, receiver, coin):
    cluster.call(sender, "pay", to=receiver, n=coin)
    rig.need(cluster.settled(sender) and cluster.sent(sender)[coin] == "Delivered", f"the coin has not arrived: {cluster.sent(sender)}")


def release(cluster, *worlds):
    for world in worlds:
        cluster.must("outbox", "release", "--world", world)
