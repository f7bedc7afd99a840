"""B9703: a world is closed and then put back with `restore --replace`. The directory's loss is accepted, which undoes both.

The control has no restore.
"""
from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())
cluster.call("ember", "write", text="one"); cluster.archived("ember"); time.sleep(1)
cluster.nodes[2].stop()
cluster.must("world", "close", "ember")
if not CONTROL:
    cluster.must("restore", "--world", "ember", "--replace")
cluster.archived("ember"); time.sleep(2)
need(is_closed(cluster, "ember"), "ember is open")

lose_two_disks(cluster)
need(cluster.show("recover", "--accept-loss")[0] == 0 and position(cluster, "ember"), "ember has not gone on")
guest = cluster.ask("POST", "/v1/guest")[1]["token"]
status, reply = cluster.ask("POST", "/v1/worlds/ember/call/write", {"text": "a stranger"}, token=guest)
say("a guest's call:", status, reply)
verdict(status == 200, "the archive has ember as closed in both of its lives, and after `recover` a guest writes to it")
