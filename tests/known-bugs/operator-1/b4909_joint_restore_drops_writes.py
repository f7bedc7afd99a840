"""B4909: the shop is deleted while a message of the hub's is on its way, which is refused. The hub takes 20 writes and is deleted. Both are restored together to their ends.

In the control the hub sends no such message. With `apart` they are restored one after the other.
"""
from steps import *

cluster = brisk_cluster()
cluster.publish("hub", "shop", wasm=small_module("coins.rs")); pay(cluster, "hub", "shop", 1)
cluster.delete("shop") if CONTROL else delete_amid_payments(cluster, "hub", "shop")
for it in range(20):
    cluster.call("hub", "write", text=str(it)); time.sleep(0.2)
say(set(cluster.sent("hub").values())); cluster.delete("hub")
for words in [["shop"], ["hub"]] if "apart" in WORDS else [["hub", "--with", "shop"]]:
    restore(cluster, "--world", *words)
verdict(len(cluster.notes("hub")) != 20, f"the hub has {len(cluster.notes('hub'))} of 20 confirmed writes, all of which the archive has")
