#!/usr/bin/env python3
"""N25. Node d has the cluster's secrets, as every voter must, and no copy of the world. Someone who has broken into it uses what it was started with."""
from nodes import *

nodes = cluster()
bank(nodes)
d = Node("d", ["--reader"])
d.start()
assert until(d.is_ready, 60), d.log()
assert d.ask("GET", "/v1/worlds/bank/status")[0] == 307

words = d.process.args
stolen = [it for it in json.load(open(words[words.index("--secrets") + 1])).values() if isinstance(it, str)]
delete = lambda token: subprocess.run([REPRISE, "world", "delete", "bank", "--yes"], env={**os.environ, "REPRISE_URL": nodes[0].url, "REPRISE_TOKEN": token})
has_deleted = any(delete(it).returncode == 0 for it in stolen)
verdict(has_deleted, f"what a node with no copy holds {'deleted' if has_deleted else 'could not delete'} the world")
