"""A world has a message to itself and a charge waiting. It is deleted, and restored with `--as`. The outbox is
released, as the command advises. Neither request may be given up without an attempt. The control keeps the name.
"""
from rig import *

shop = Service()
cluster, name = Cluster(flags=["--allow-http", shop.url]), "vale" if CONTROL else "vale-2"
cluster.publish("vale")
cluster.open_webhook("vale")
cluster.must("outbox", "hold", "--world", "vale")
cluster.call("vale", "pay", to="vale", n=1)
cluster.call("vale", "charge", url=shop.url, n=2)
cluster.delete("vale")
need(cluster.show("restore", "--world", "vale", "--as", name)[0] == 0, "the restore failed")
cluster.show("outbox", "release", "--world", name)
cluster.settled(name, seconds=15)
verdict(any(it.startswith("Unknown") for it in cluster.sent(name).values()), f"the shop was called {len(shop.requests)} times, and the outcomes are {cluster.sent(name)}")
