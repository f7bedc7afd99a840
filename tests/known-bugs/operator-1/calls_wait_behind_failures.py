"""256 HTTP calls keep getting 500, and rest between attempts. Another call to that host must still leave.

The control has 250.
"""
from rig import *

shop = Service(lambda request: (200 if request.body == "999" else 500, {}, b"ok"))
cluster = Cluster(flags=["--allow-http", shop.url], archive=None)
cluster.publish("vale")
cluster.open_webhook("vale")
for n in [*range(250 if CONTROL else 256), 999]:
    cluster.call("vale", "charge", url=shop.url, n=n)
is_made = until(lambda: any(it.body == "999" for it in shop.requests), 40)
verdict(not is_made, f"the sound call has had no attempt in 40 s, in which the host answered {len(shop.requests)} others at once")
