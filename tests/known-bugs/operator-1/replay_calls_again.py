"""A charge is made while the world is busy, and gets its outcome. The operator then holds the outbox. The nodes are
stopped and started. The shop must hear nothing more. The control's world is not busy until the outcome is in.
"""
from rig import *

shop = Service(lambda _: time.sleep(1) or (200, {}, b"ok"))
cluster = Cluster(flags=["--allow-http", shop.url], archive=None)
cluster.publish("vale", wasm=busy_module())
cluster.open_webhook("vale")
work = lambda: [cluster.call("vale", "work") for _ in range(100)]
for n in range(5):
    cluster.call("vale", "charge", url=shop.url, n=n)
    CONTROL or work()
    need(cluster.settled("vale"), "the charge has no outcome")
[work() for _ in range(5 * CONTROL)]
cluster.must("outbox", "hold", "--world", "vale")
time.sleep(3)
need(len(shop.requests) == 5 and set(cluster.sent("vale").values()) == {"200 ok"}, "the charges were not made once each")
for _ in range(3):
    cluster.stop(); cluster.start()
    time.sleep(2)
again = [it.body for it in shop.requests[5:]]
verdict(again, f"the outbox was empty and held, and the shop got these charges again: {again}")
