"""A charge waits, since the shop answers 503. The operator replaces its secret, and the shop then refuses the old one.
The nodes are stopped and started, and the shop recovers. The charge must be made, with the new secret.

The control leaves out the last stop and start.
"""
from rig import *

state = {"keys": ("sesame", "simsim"), "status": 503}
shop = Service(lambda request: (state["status"] if request.path.endswith(state["keys"]) else 401, {}, b"shop"))
cluster = Cluster(flags=["--allow-http", shop.url], archive=None)
cluster.publish("vale", wasm=busy_module())
cluster.open_webhook("vale")
cluster.call("vale", "charge", url=shop.url, n=1)
[cluster.call("vale", "work") for _ in range(200)]
cluster.must("secret", "set", "key", "--world", "vale", input="simsim")
time.sleep(1)
state["keys"] = "simsim"
need(cluster.sent("vale") == {1: "waiting"}, f"the charge does not wait: {cluster.sent('vale')}")
if not CONTROL:
    cluster.stop(); cluster.start()
time.sleep(2)
state["status"] = 200
need(cluster.settled("vale", seconds=120), "the charge has no outcome")
verdict(cluster.sent("vale")[1] != "200 shop", f"the charge was never made, and ended as {cluster.sent('vale')[1]!r}; its last attempt was {shop.requests[-1].path}")
