"""A world has a secret, a webhook and a charge that waits. The cluster's secrets are rotated, and the world is then
restored, under its own name, to a moment before that. Its webhook must work, and the charge must be made.

With `during`, the restore comes between `switch` and `finish`, while the nodes can still open the secret.
The control restarts the nodes as often, and rotates nothing.
"""
from rig import *

shop = Service()
cluster = Cluster(flags=["--allow-http", shop.url])
rotate = (lambda *steps, last=None: [cluster.roll(last) for _ in steps]) if CONTROL else cluster.rotate
cluster.publish("vale")
cluster.open_webhook("vale")
cluster.must("outbox", "hold", "--world", "vale")
point = cluster.call("vale", "charge", url=shop.url, n=1)
rotate("add", "switch", *["finish"] * ("during" not in WORDS))
need(cluster.deliver("vale", "one")[0] == 200, "the live world lost its secret")
cluster.delete("vale")
code, text = cluster.show("restore", "--world", "vale", "--at", point)
code == 0 or verdict(False, "", "the restore is refused")
if "during" in WORDS:
    need(cluster.deliver("vale", "two")[0] == 200, "the restored world lacks its secret")
    time.sleep(10)
    rotate("finish", last=cluster.primary("vale"))
say("webhook:", answer := cluster.deliver("vale", "three"))
cluster.show("outbox", "release", "--world", "vale")
cluster.settled("vale", seconds=15)
outcome = cluster.sent("vale")[1]
is_dropped = not shop.requests and outcome != "waiting"
verdict(answer[0] != 200 and "secret" not in text or is_dropped, f"a signed webhook gets {answer[0]}; the shop was called {len(shop.requests)} times, and the charge ended as {outcome!r}")
