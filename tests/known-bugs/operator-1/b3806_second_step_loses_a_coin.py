"""A shop pays the hub, whose archive lags. `restore --all --except shop` is followed by `restore --all`, with no play between.

The control restores both in one run.
"""
from steps import *

old = lagging_cluster("hub")
old.publish("hub", "shop"); old.archived("hub")
lag(); pay(old, "shop", "hub", 1); old.archived("shop"); old.lose()
new = brisk_cluster()
if not CONTROL:
    restore(new, "--all", "--except", "shop")
restore(new, "--all"); release(new, *new.worlds())
verdict(1 in new.sent("shop") and not new.got("hub"), f"with no --accept-loss, the hub has no coin, and the shop is told {new.sent('shop')}")
