#!/usr/bin/env python3
"""B3301. A node that had joined comes back with an empty disk while the directory is down. With `control`, the directory is up."""
from scene import *

a, b, c, d = nodes = cluster(4)
must(nodes, "publish", GAME, "--world", "game")
reader = Reader("r")
reader.start()
time.sleep(2)
assert not reader.relay.shown(TOKEN)

d.wipe()
if "control" not in sys.argv:
    b.kill(), c.kill()
d.start(a.url)
assert until(lambda: os.path.exists(f"{d.data}/node.json"), 60), d.log()
until(lambda: reader.relay.shown(TOKEN), 15)
shown = reader.relay.shown(TOKEN)
verdict(shown, f"the confined reader was sent the owner's token in {len(shown)} requests: {shown[:3]}")
