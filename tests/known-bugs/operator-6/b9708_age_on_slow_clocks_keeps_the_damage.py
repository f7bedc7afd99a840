"""B9708: the nodes' clocks are twenty seconds slow. The world is put back to an age from five seconds before a bad write.

In the control the clocks are right.
"""
from scene import *

cluster = brisk_cluster(env={} if CONTROL else wrong_clock(-20))
cluster.publish("ember", wasm=coins())
cluster.call("ember", "write", text="good"); time.sleep(10)
before = time.monotonic(); time.sleep(5)
cluster.call("ember", "write", text="bad"); time.sleep(20)

cluster.env = {}
code = cluster.show("restore", "--world", "ember", "--replace", "--at", f"{time.monotonic() - before:.0f}s ago")[0]
verdict(code == 0 and cluster.notes("ember") != ["good"], f"the restore exits with 0, and keeps a write from after that age: {cluster.notes('ember')}")
