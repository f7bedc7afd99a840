"""B9709: the machines reboot an hour ahead, and are put right. A world is made afterwards, and the cluster is put back
to a time between two of its writes, as its `history` prints them.

In the control the clocks are always right.
"""
from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())
reboot(cluster, 0 if CONTROL else 3600); time.sleep(10); cluster.must("world", "close", "ember"); time.sleep(1)
reboot(cluster); time.sleep(6)
cluster.publish("frost", wasm=coins())
cluster.call("frost", "write", text="good"); time.sleep(2)
at = moment()
cluster.call("frost", "write", text="bad"); time.sleep(3)
need(cluster.json("sql", "SELECT text FROM note", "--world", "frost", "--at", at)[0]["rows"] == [{"text": "good"}], "frost's own time is wrong")

code = cluster.show("restore", "--all", "--replace", "--at", at)[0]
verdict(code == 0 and cluster.notes("frost") != ["good"], f"the restore exits with 0 and no note, and leaves only {cluster.worlds()}")
