"""B4913: a tenant restores its own world to its end, which undoes nothing. That world once paid another of the tenant's.

In the control it has paid no one.
"""
from steps import *

cluster = brisk_cluster()
cluster.publish("eu-a", "eu-b", wasm=small_module("coins.rs"))
if not CONTROL:
    pay(cluster, "eu-a", "eu-b", 1)
token = cluster.json("token", "issue", "tenant", "--worlds", "eu-*", "--write")[0]["token"]
cluster.delete("eu-a")
code, text = cluster.run("restore", "--world", "eu-a", "--token", token)
verdict(code, f"a restore that loses nothing is refused: {text}")
