#!/usr/bin/env python3
"""B3302. A reader restarts without --every-world, which it needs only to join. Two voters then lose their disks, and the operator
runs `recover`. With `control`, the reader keeps its flag. With `old`, it keeps it and runs $REPRISE_OLD, which is B3307."""
from scene import *

use(os.environ["REPRISE_OLD"] if "old" in sys.argv else REPRISE)
a, b, c = nodes = cluster()
must(nodes, "publish", GAME, "--world", "game")
reader = Node("r", ["--every-world"])
reader.start()
assert until(reader.is_ready, 60), reader.log()
if not sys.argv[1:]:
    reader.flags = []
use(REPRISE)
for node in nodes if "old" in sys.argv else [reader]:
    restart(node)
assert until(lambda: reader.status("game").get("serving"), 30)

a.kill()
must([b, c], "call", "go", "--world", "game")
recover_after_losing([b, c], nodes, reader)
