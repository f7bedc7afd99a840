"""B2806: once a publish has dropped one of its --tables, `changes --sql` stores neither the changes before that nor the reset.

With --control, the feed has no --tables. It needs PostgreSQL's programs, and root.
"""
from scene import BRISK, rig
from warehouse import Warehouse, with_prizes

tables = [] if rig.CONTROL else ["--tables", "prize,note"]
warehouse, cluster = Warehouse(), rig.Cluster(flags=BRISK)
cluster.publish("hub", wasm=with_prizes())
cluster.call("hub", "win", id=1)
cluster.archived("hub")
rig.need(warehouse.feed(cluster, *tables) == 0, "the feed failed")
cluster.call("hub", "win", id=2)
cluster.must("publish", rig.module(), "--world", "hub", "--destroy", "--break-clients")
cluster.archived("hub")
for _ in range(2):
    warehouse.feed(cluster, *tables, "--after", warehouse.sql('SELECT max("position") FROM reprise_change'))
seen = warehouse.operations("prize")
rig.verdict(seen[-3:] != ["insert", "insert", "reset"], f"two inserts and a reset were due, and the warehouse has {seen}")
