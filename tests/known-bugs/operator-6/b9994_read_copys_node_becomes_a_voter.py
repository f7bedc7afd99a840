"""B9994: ember has three voters and a read copy on a node that has joined since. It is replaced, and should have four copies again.

In the control that node is a reader, which cannot vote.
"""
from scene import *

cluster = brisk_cluster()
cluster.publish("ember"); cluster.call("ember", "write", text="one"); at = moment()
cluster.flags += ["--reader"] * CONTROL
cluster.nodes.append(Node(cluster, "d")); cluster.start()
copies = lambda: {it["node"]: "votes" if it["votes"] else "reads" for it in cluster.ask("GET", "/v1/worlds/ember/copies")[1]["copies"]}
need(cluster.ask("PUT", "/v1/worlds/ember/copies/d")[0] == 200, "no read copy")
time.sleep(3); say("before:", before := copies())
need(len(before) == 4, "ember has not four copies")
restore(cluster, "--world", "ember", "--replace", "--at", at)
time.sleep(10); cluster.show("world", "list"); say("after:", after := copies())
verdict(len(after) < 4, f"ember had {before}, and has {after}")
