#!/usr/bin/env python3
"""K22. The three founders are drained, so that the directory and a world live on three other nodes. The founders then get empty disks,
and start while the others are out of reach. They must not serve as a cluster that has no worlds."""
from nodes import *

nodes = cluster(6)
founders, others = nodes[:3], nodes[3:]
bank(nodes)
[must(nodes, "node", "drain", it.name) for it in founders]
[it.wipe() for it in founders]
[it.pause() for it in others]
[it.start() for it in founders]
until(founders[0].is_ready, 20)
status, _ = founders[0].ask("POST", "/v1/worlds/bank/sql", "SELECT COUNT(*) FROM account")
verdict(status == 404, f"a query of a world that exists got {status} from a founder")
