"""A publish renames a table. A warehouse that applies the change feed must end with the world's rows.

The control's publish renames nothing.
"""
from rig import *

cluster = Cluster()
cluster.publish("vale")
start = cluster.call("vale", "write", text="the start")
[cluster.call("vale", "put", id=it, gold=100) for it in range(5)]
edit = ("run: () => 1", "run: () => 2") if CONTROL else ('table("item", {', 'table("thing", { was: "item",')
cluster.must("publish", module(edit), "--world", "vale", "--break-clients")
cluster.archived("vale")
tables = {}
for it in objects(cluster.must("changes", "--world", "vale", "--after", start)):
    if it["op"] == "reset":
        tables[it["table"]] = []
    else:
        tables.setdefault(it["table"], []).append(it["after"])
gold = {name: sum(it.get("gold", 0) for it in rows) for name, rows in tables.items() if name in ("item", "thing")}
verdict(sum(gold.values()) != 500, f"the world has 500 gold, and the warehouse has {gold}")
