#!/usr/bin/env python3
"""N25. Node d has the cluster's secrets, as every voter must, and no copy of the world. Someone who has broken into it uses what it was started with."""
from rig import *

cluster = Cluster(archive=None)
cluster.publish("vale")
cluster.flags = ["--reader"]
cluster.nodes.append(d := Node(cluster, "d"))
cluster.start()
need(d.ask("GET", "/v1/worlds/vale/status")[0] == 307, "d has a copy")

words = d.process.args
stolen = [it for it in json.load(open(words[words.index("--secrets") + 1])).values() if isinstance(it, str)]
has_deleted = any(cluster.run("world", "delete", "vale", "--yes", f"--token={it}")[0] == 0 for it in stolen)
verdict(has_deleted, "what a node with no copy holds deleted the world")
