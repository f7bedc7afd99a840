"""B4202: a shop has a coin waiting for the hub. The hub is restored without it, and that cluster is lost too. Then comes `restore --all`.

In the control the second cluster is not lost. With `--lag`, the first restore is of every world, and the shop's new life misses the archive.
"""
from steps import *

old = lagging_cluster("hub")
old.publish("hub", "shop"); old.archived("hub")
lag(); pay(old, "shop", "hub", 1); old.archived("shop"); old.lose()
if "--lag" in sys.argv:
    new = lagging_cluster("shop"); restore(new, "--all"); time.sleep(3)
else:
    new = brisk_cluster(); restore(new, "--all", "--except", "shop")
new.archived("hub")
if not CONTROL:
    new.lose(); new = brisk_cluster()
restore(new, "--all"); release(new, *new.worlds())
verdict(1 in new.sent("shop") and not new.got("hub"), f"with no --accept-loss, the hub has no coin, and the shop is told {new.sent('shop')}")
