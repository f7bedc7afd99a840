"""B5401: a message of the hub's bounces off a deleted shop while the hub's archive is full, which leaves a gap there. The shop is restored to its end.
Once the hub's archive is whole again from a later snapshot, the hub is restored to its end.

In the control the archive is never full.
"""
from steps import *

cluster = lagging_cluster("hub")
cluster.flags += ["--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "50000", "--archive-backlog-bytes", "100000", "--archive-spare-disk-bytes", str(1 << 60)]
cluster.stop(); cluster.start()
cluster.publish("hub", "shop", wasm=small_module("coins.rs")); pay(cluster, "hub", "shop", 1); cluster.archived("hub")
def play(count): [(cluster.call("hub", "write", text=os.urandom(2000).hex()), time.sleep(0.03)) for _ in range(count)]
if not CONTROL:
    lag()
play(50); delete_amid_payments(cluster, "hub", "shop"); play(250); time.sleep(3)
if not CONTROL:
    os.remove(f"{FOLDER}/full")
play(50); cluster.archived("hub"); time.sleep(2)
cluster.must("restore", "--world", "shop"); cluster.delete("hub")
code, text = cluster.show("restore", "--world", "hub")
verdict(code, f"a restore that loses nothing is refused: {text}")
