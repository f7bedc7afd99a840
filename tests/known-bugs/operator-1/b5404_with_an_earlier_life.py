"""B5404: a message of the hub's bounces off a deleted shop. The shop is restored, and they trade. Both are restored, the shop from its first life.

With `quiet` no message bounces. In the control the shop comes from its last life.
"""
from steps import *

cluster = brisk_cluster()
cluster.publish("hub", "shop", wasm=small_module("coins.rs")); life = cluster.life("shop"); pay(cluster, "hub", "shop", 1)
cluster.delete("shop") if "quiet" in WORDS else delete_amid_payments(cluster, "hub", "shop")
cluster.must("restore", "--world", "shop"); cluster.must("outbox", "release", "--world", "shop")
pay(cluster, "hub", "shop", 2); pay(cluster, "shop", "hub", 3); cluster.delete("hub", "shop")
restore(cluster, "--world", "hub", "--with", "shop", *[] if CONTROL else ["--life", life]); release(cluster, "hub", "shop")
lost, made = 2 in cluster.sent("hub") and 2 not in cluster.got("shop"), 3 in cluster.got("hub") and 3 not in cluster.sent("shop")
verdict(lost or made, f"with no --accept-loss, a coin is lost ({lost}) and another is made ({made})")
