#!/usr/bin/env python3
"""B3303. `reprise subscribe` names only a voter, and the voters restart in turn. With `control`, it has the owner's token."""
from scene import *

nodes = cluster()
must(nodes, "publish", GAME, "--world", "game")
reader = Reader("r")
reader.start()
assert until(lambda: reader.status("game").get("serving"), 30)
token = TOKEN if "control" in sys.argv else issue(nodes[0])
for _ in range(12):
    watcher = subprocess.Popen([REPRISE, "subscribe", "SELECT * FROM t", "--world", "game", "--url", nodes[0].url],
                               env={**os.environ, "REPRISE_TOKEN": token}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(watcher.kill)
time.sleep(2)
for node in nodes:
    restart(node)
shown = reader.relay.shown(token)
verdict(shown, f"`reprise subscribe` showed the confined reader a token that writes to every world {len(shown)} times")
