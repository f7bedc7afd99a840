"""B9705: the machines reboot an hour ahead, and are put right. The world is then put back to before that.

The control restores the latest state.
"""
from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())
before = cluster.call("ember", "write", text="one"); cluster.archived("ember")
reboot(cluster, 3600); cluster.call("ember", "write", text="two"); time.sleep(1)
reboot(cluster)


def time_of_a_call():
    at = cluster.call("ember", "write", text="now"); cluster.archived("ember"); time.sleep(1)
    return [it for it in objects(cluster.must("history", "--world", "ember", "--from", at - 1, "--json")) if it.get("position") == at][0]["time"]


old = time_of_a_call()
need(cluster.show("restore", "--world", "ember", "--replace", "--at", "latest" if CONTROL else before)[0] == 0, "the restore fails")
new = time_of_a_call()
verdict(new < old, f"a call ran at {old}, and the next one at {new}")
