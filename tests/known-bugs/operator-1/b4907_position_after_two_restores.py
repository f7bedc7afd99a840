"""B4907: a world is restored twice, which puts its position a minute ahead of the time. The cluster is lost, and its first life is restored.

In the control it has been restored only once.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", wasm=small_module("coins.rs")); at = moment()
for _ in range(1 if CONTROL else 2):
    life = old.life("hub"); old.delete("hub"); old.must("restore", "--world", "hub", "--life", life)
seen = old.call("hub", "write", text="seen"); old.archived("hub"); old.lose()
new = brisk_cluster()
restore(new, "--all", "--at", at)
now = new.call("hub", "write", text="now")
verdict(now < seen, f"a client saw position {seen}, and now sees {now}")
