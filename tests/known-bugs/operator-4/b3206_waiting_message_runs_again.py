"""B3206: a lone restore, with no --accept-loss, doubles a message that was waiting at its point and ran afterwards.

The match that took the coin has passed it on and ended. A new match has the key, and takes the coin again.
With --control, the first match is still there.
"""
from scene import BRISK, hub_and_template, pay, release, rig

cluster = hub_and_template(BRISK)
cluster.publish("market")
cluster.must("world", "match", "arena", "x")
position = cluster.call("hub", "pay", to="arena--x", n=1)
rig.need(cluster.settled("hub") and cluster.got("arena--x") == [1], "the coin has not arrived")
pay(cluster, "arena--x", "market", 1)
if not rig.CONTROL:
    cluster.delete("arena--x")
    cluster.must("world", "match", "arena", "x")
cluster.delete("hub")
if cluster.show("restore", "--world", "hub", "--at", position)[0]:
    rig.verdict(False, "", "the restore is refused")
release(cluster, "hub")
rig.need(cluster.settled("hub"), "the coin is still on its way")
outcome, held = cluster.sent("hub")[1], len(cluster.got("arena--x") or []) - len(cluster.sent("arena--x"))
rig.verdict(outcome.startswith("Refused") or held, f"the market has the coin, the hub is told `{outcome}`, and the match holds {held} more")
