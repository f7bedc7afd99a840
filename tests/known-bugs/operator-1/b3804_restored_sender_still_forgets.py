"""A shop pays the hub, and is then restored in place. The cluster is lost while the hub's archive lags.

Both come back by --with. With `steps` it is by `--all --except shop` and `--all`, and with `names` one by one. The control leaves the shop as it is.
"""
from steps import *

old = lagging_cluster("hub")
old.publish("hub", "shop"); old.archived("hub")
lag(); pay(old, "shop", "hub", 1)
if not CONTROL:
    old.delete("shop"); old.must("restore", "--world", "shop")
old.archived("shop"); life = old.life("shop"); old.lose()
new = brisk_cluster()
if "steps" in WORDS:
    restore(new, "--all", "--except", "shop"); restore(new, "--all")
elif "names" in WORDS:
    restore(new, "--world", "hub"); restore(new, "--world", "shop", "--life", life)
else:
    restore(new, "--world", "hub", "--with", "shop")
release(new, "hub", "shop")
verdict(new.sent("shop") == {1: "Delivered"} and not new.got("hub"), "with no --accept-loss, the shop's coin is Delivered and the hub has none")
