"""A receiver loses two of its three disks, so it has no primary, and is deleted by force while a message waits for it.
That message never ran, so it must not end as `Unknown`. In the control only one disk is lost.
"""
from rig import *

cluster, worlds = Cluster(count=4, archive=None), ["vale", "hill", "moor", "glen"]
cluster.publish(*worlds)
voters = lambda world: [it for it in cluster.nodes if it.ask("GET", f"/v1/worlds/{world}/status")[1].get("votes")]
need(until(lambda: all(len(voters(it)) == 3 for it in worlds)), "the worlds have not settled")
[outsider] = set(cluster.nodes) - set(voters("vale"))
need(receiver := next((it for it in worlds if outsider in voters(it)), None), "all worlds have the same voters")
cluster.call("vale", "pay", to=receiver, n=1)
need(until(lambda: cluster.sent("vale") == {1: "Delivered"}), "the first message has not arrived")
time.sleep(2)

lost = [outsider] if CONTROL else [outsider, [it for it in voters(receiver) if it is not outsider][-1]]
[it.kill() for it in lost]
[it.wipe() for it in lost]
[it.start() for it in lost]
time.sleep(5)
cluster.call("vale", "pay", to=receiver, n=2)
time.sleep(3)
need(CONTROL or cluster.sent("vale")[2] == "waiting", "the receiver has not stopped")
need(cluster.show("world", "delete", receiver, "--yes", "--force")[0] == 0, "the receiver is not deleted")
need(until(lambda: cluster.sent("vale").get(2, "waiting") != "waiting"), "the message has no outcome")
say(outcome := cluster.sent("vale")[2])
verdict(outcome.startswith("Unknown"), f"a message that never ran ended as {outcome}")
