"""B5406: at revision 6 a shop comes after a time, and is paid. The cluster is lost, and restored to that time. The new one is lost and restored too.

In the control the nodes are at revision 7.
"""
from steps import *

flags, wasm = [] if CONTROL else ["--max-revision", "6"], small_module("coins.rs")
cluster = brisk_cluster(*flags)
cluster.publish("hub", wasm=wasm); at = moment(); cluster.publish("shop", wasm=wasm); pay(cluster, "hub", "shop", 1)
for words in ["--at", at, "--assume-idle"], []:
    cluster.archived(*cluster.worlds()); time.sleep(1.5); cluster.lose(); cluster = brisk_cluster(*flags)
    restore(cluster, "--all", *words)
verdict(cluster.got("shop") == [1] and not cluster.sent("hub"), "with no --accept-loss, the shop is back with a coin that the hub has never paid")
