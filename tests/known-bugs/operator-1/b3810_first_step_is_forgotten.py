"""A hub is restored first, to before it paid the shop. It pays that coin to another world, and is deleted. The shop is then restored by `--all`.

In the control the hub stays.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "shop", "other"); pay(old, "hub", "shop", 1)
at = moment()
pay(old, "hub", "shop", 2); old.call("other", "write", text="later"); old.archived("hub", "shop", "other"); old.lose()
new = brisk_cluster()
new.must("restore", "--all", "--at", at, "--except", "shop"); release(new, "hub"); pay(new, "hub", "other", 2)
if not CONTROL:
    new.delete("hub")
restore(new, "--all")
verdict(2 in (new.got("shop") or []), f"with no --accept-loss, coin 2 is in the shop, {new.got('shop')}, and in the other world, {new.got('other')}")
