"""B4915: a shop trades after a time, and is deleted as a message is on its way. The cluster is lost and restored. `--all --at` then brings the shop back.

In the control no message is on its way.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "shop", wasm=small_module("coins.rs")); at = moment(); pay(old, "shop", "hub", 1)
old.delete("shop") if CONTROL else delete_amid_payments(old, "hub", "shop")
old.archived("hub"); old.lose()
new = brisk_cluster()
new.must("restore", "--all")
restore(new, "--all", "--at", at)
verdict(new.got("hub") == [1] and new.sent("shop") == {}, "with no --accept-loss, the hub keeps a coin that the shop has never paid")
