#!/usr/bin/env python3
"""B3306. Node d joins while a is down. Then b and c lose their disks, so that only a reader lists d, and the operator runs
`recover` with the founders' URLs. With `control`, d has joined before a goes down."""
from scene import *

a, b, c = nodes = cluster()
must(nodes, "publish", GAME, "--world", "game")
reader, d = Node("r", ["--every-world"]), Node("d", [])
reader.start()
assert until(lambda: reader.status("game").get("serving"), 30)
time.sleep(1)
if "control" not in sys.argv:
    a.kill()
d.start(b.url)
assert until(lambda: d.ask("GET", "/v1/nodes")[0] == 200, 30), d.log()
time.sleep(1)
a.kill()
recover_after_losing([b, c], nodes, d)
