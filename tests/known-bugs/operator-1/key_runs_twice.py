"""A backend pays with an issued token and a UUIDv7 key. The cluster is lost and restored, so the token is issued again,
under the same name. The backend's retry must not run. The control only restarts the nodes.

With `rotation`, the token is replaced as the steps of a rotation demand.
"""
from rig import *
import uuid

cluster = Cluster()
cluster.publish("vale")
issue = lambda name: cluster.ask("POST", f"/v1/tokens/{name}", {"worlds": ["vale"], "write": True})[1]["token"]
key = str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | 5))
pay = lambda token: cluster.ask("POST", "/v1/worlds/vale/call/write", {"text": "paid"}, token=token, headers={"Idempotency-Key": key})
say("first:", first := pay(token := issue("shop")))
need(first[0] == 200, "the payment failed")
cluster.archived("vale")
if CONTROL:
    cluster.lose(); cluster.start()
elif "rotation" in WORDS:
    cluster.rotate("add", "switch")
    token = issue("shop-2")
else:
    cluster.lose(); cluster = Cluster()
    cluster.must("restore", "--all")
    if pay(token)[0] == 401:
        token = issue("shop")
say("retry:", pay(token))
verdict(cluster.notes("vale").count("paid") > 1, "one UUIDv7 key ran twice")
