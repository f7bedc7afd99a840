"""A lost cluster comes back as it was early on. One world is then wanted as it was later, and the refusal should name the peers to add."""
from steps import *

cluster = brisk_cluster(count=1)
cluster.publish("a", "b", "c", wasm=small_module("coins.rs"))
early = moment()
cluster.must("restore", "--all", "--replace", "--at", early)
release(cluster, "a", "b", "c")
pay(cluster, "a", "b", 1)
pay(cluster, "c", "b", 2)
late = moment()
time.sleep(1)
cluster.lose()

cluster = brisk_cluster(count=1)
cluster.must("restore", "--all", "--at", early)
release(cluster, "a", "b", "c")
pay(cluster, "c", "a", 3)
pay(cluster, "c", "b", 4)
cluster.delete("c")

words = ["restore", "--world", "a", "--replace", "--at", late, "--dry-run"]
advice = cluster.show(*words)[1]
need(cluster.show(*words, "--with", "b,c")[0] == 0, "the three do not agree")
verdict("would not agree" in advice, "the refusal says that --with b,c would not agree, and it does")
