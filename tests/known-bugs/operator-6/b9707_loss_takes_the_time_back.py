"""B9707: the machines reboot an hour ahead, and are put right. Later a loss of fifteen seconds is accepted, and a drill is run.

In the control the clocks are always right.
"""
from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())


def time_of_a_call():
    at = cluster.call("ember", "write", text="now"); cluster.archived("ember"); time.sleep(1)
    life = ["--life", cluster.life("ember")]
    return [it for it in objects(cluster.must("history", "--world", "ember", *life, "--json")) if it.get("position") == at][0]["time"]


reboot(cluster, 0 if CONTROL else 3600); time_of_a_call()
reboot(cluster); time_of_a_call()
cluster.nodes[2].stop(); time.sleep(15)
old = time_of_a_call()
lose_two_disks(cluster); cluster.must("recover", "--accept-loss"); cluster.ready()
new = time_of_a_call(); time.sleep(1)
code = cluster.show("restore", "--all", "--dry-run")[0]
verdict(new < old or code, f"a call ran at {old}, and the next one at {new}. The drill exits with {code}")
