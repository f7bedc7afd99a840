"""A live match is put back by `restore --replace --life`, and the same command is run again, as after an interruption. It should still be a match."""
from steps import *

cluster = brisk_cluster(count=1)
cluster.publish("arena", wasm=small_module("coins.rs"))
cluster.must("world", "template", "arena", "--expire-after", "600")
cluster.must("world", "match", "arena", "x")
cluster.call("arena--x", "write", text="kept")
life = cluster.life("arena--x")

for run in ("first", "second"):
    cluster.must("restore", "--world", "arena--x", "--replace", "--life", life)
    if not cluster.ask("GET", "/v1/worlds/arena--x/copies")[1].get("match"):
        verdict(True, f"after the {run} run it is an ordinary world, which never expires")
verdict(False, "")
