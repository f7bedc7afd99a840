"""B9702 on three nodes: `node lost --accept-loss` gives up a call to a service. The world's next call must have another key.

In the control the old disk is wiped instead, so the same loss is accepted by `recover`.
"""
from scene import *

service = Service()
cluster = brisk_cluster("--drop-absent-after-ms", 600_000, "--allow-http", service.url)
a, b, c = cluster.nodes
cluster.publish("ember"); cluster.must("secret", "set", "key", "--world", "ember", input="sesame")


def charge(n):
    cluster.call("ember", "charge", url=service.url, n=n)
    need(cluster.settled("ember"), "the service is not called")
    return next(it.headers["Idempotency-Key"] for it in service.requests if it.body == str(n))


charge(1); time.sleep(1)
b.stop(); shutil.copytree(b.data, f"{FOLDER}/image"); cluster.start(); time.sleep(2)
c.stop()
given_up = charge(2); cluster.archived("ember"); time.sleep(1)
cluster.lose(); b.wipe()
if not CONTROL:
    os.rename(f"{FOLDER}/image", b.data)
b.start(); c.start(); time.sleep(6)
need(cluster.show("node", "lost", "a", "--accept-loss")[0] == 0, "a is not declared lost")
need(not CONTROL or until(lambda: cluster.show("recover", "--accept-loss")[0] == 0, pause=2), "no loss is accepted")
need(position(cluster, "ember") and 2 not in cluster.sent("ember"), "the world has not gone on without that call")

key = charge(3)
verdict(key == given_up, f"charge 3 has the Idempotency-Key of charge 2, {key}, so a service takes it for a repeat")
