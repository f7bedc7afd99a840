"""B4204: the hub is restored from a data folder that has survived, and the shop, whose archive lacks its payment, by `restore --all`.

In the control the hub comes from the archive.
"""
from steps import *

old = lagging_cluster("shop")
old.publish("hub", "shop"); pay(old, "shop", "hub", 1); old.archived("hub", "shop")
lag(); pay(old, "shop", "hub", 2); data = old.primary("hub").data
old.archived("hub"); time.sleep(2); old.stop()
new = brisk_cluster()
new.archive = ARCHIVE if CONTROL else None
restore(new, "--world", "hub", *([] if CONTROL else ["--data", data]))
new.archive = ARCHIVE
restore(new, "--all"); release(new, "hub", "shop")
verdict(sorted(new.sent("shop")) != new.got("hub"), f"with no --accept-loss, the shop has paid {new.sent('shop')}, and the hub has got {new.got('hub')}")
