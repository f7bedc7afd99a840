"""B5402: a shop goes back with --accept-loss, and is later restored to its end. The hub trades with it, and both are restored to their ends.

In the control the shop is restored only once.
"""
from steps import *

cluster = brisk_cluster()
cluster.publish("hub", "shop", wasm=small_module("coins.rs")); at = moment(); pay(cluster, "hub", "shop", 1)
cluster.delete("shop"); cluster.must("restore", "--world", "shop", "--at", at, "--accept-loss")
if not CONTROL:
    life = cluster.life("shop"); cluster.delete("shop"); cluster.must("restore", "--world", "shop", "--life", life)
release(cluster, "shop"); pay(cluster, "hub", "shop", 2); pay(cluster, "shop", "hub", 3)
cluster.delete("hub", "shop")
code, text = cluster.show("restore", "--world", "hub", "--with", "shop")
verdict(code, f"a restore that loses nothing is refused: {text}")
