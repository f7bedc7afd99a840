"""One world pays another, and is then restored alone, to a point before the payment.
The two must agree on what was paid. The control restores it to a point after the payment.
"""
from rig import *

cluster = Cluster(count=1, flags=["--archive-interval", "500ms"])
cluster.publish("vale", "hill")
before = cluster.call("vale", "write", text="before")
cluster.call("vale", "pay", to="hill", n=1)
need(until(lambda: cluster.sent("vale") == {1: "Delivered"}), "the payment has not arrived")
after = cluster.call("vale", "write", text="after")
cluster.archived("vale", "hill")
cluster.delete("vale")
need(cluster.show("restore", "--world", "vale", "--at", after if CONTROL else before)[0] == 0, "the restore failed")
sent, got = cluster.column("vale", "sent", "n"), cluster.got("hill")
need(None not in (sent, got), "a world does not answer")
verdict(sent != got, f"vale has made the payments {sent}, and hill has received {got}")
