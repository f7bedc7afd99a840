"""B5403: a shop comes after a time, and the hub pays it. Every world goes back to that time. Then the shop is restored `--with` the hub.

With `shop` the shop was restored to its end after the payment, and with `hub` the hub was before it. In the control neither was.
"""
from steps import *

cluster, wasm = brisk_cluster(), small_module("coins.rs")


def again(world):
    if world in WORDS and not CONTROL:
        cluster.delete(world); cluster.must("restore", "--world", world); cluster.must("outbox", "release", "--world", world)


cluster.publish("hub", wasm=wasm); at = moment(); again("hub")
cluster.publish("shop", wasm=wasm); pay(cluster, "hub", "shop", 1); again("shop")
cluster.delete("hub", "shop"); cluster.must("restore", "--all", "--at", at); cluster.delete("hub")
restore(cluster, "--world", "shop", "--with", "hub"); release(cluster, "hub", "shop")
verdict(cluster.got("shop") == [1] and not cluster.sent("hub"), "with no --accept-loss, the shop has a coin that the hub has never paid")
