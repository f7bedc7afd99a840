"""A shop is copied under a new name while it is live. Later it pays the hub and is deleted, and the cluster is lost while the hub's archive lags.

The control makes no copy.
"""
from steps import *

old = lagging_cluster("hub")
old.publish("hub", "shop"); pay(old, "shop", "hub", 1); old.archived("hub", "shop")
if not CONTROL:
    old.must("restore", "--world", "shop", "--as", "shop-2"); old.archived("shop-2")
lag(); pay(old, "shop", "hub", 2); old.delete("shop"); old.lose()
new = brisk_cluster()
restore(new, "--all"); release(new, *new.worlds())
verdict(new.got("hub") != [1, 2], f"the shop paid [1, 2] and stays deleted; with no --accept-loss the hub got {new.got('hub')}")
