#!/usr/bin/env python3
"""K20. Node d joins while c is off, and an accepted loss then gives that up. While d is off, three new nodes replace the founders."""
from rig import *

cluster = Cluster(flags=["--survey-interval-ms", "300"], archive=None)
a, b, c = founders = list(cluster.nodes)
c.kill()
cluster.nodes.append(d := Node(cluster, "d"))
d.start()
need(until(d.is_ready), "d has not joined")
cluster.lose()
a.wipe(), b.wipe()
[it.start() for it in founders]
need(until(lambda: cluster.run("recover", "--accept-loss") and all(it.is_ready() for it in founders), 90, pause=1), "no loss is accepted")

new = [Node(cluster, it) for it in "efg"]
cluster.nodes += new
[it.start() for it in new]
cluster.ready()
for old in founders:
    cluster.must("node", "drain", old.name), cluster.must("node", "retire", old.name)
    need(until(lambda: old.process.poll() is not None), f"{old.name} has not exited")
    old.kill()

d.start()
verdict(not until(lambda: d.process.poll() is not None, 30), "a node that is no longer listed is still running after 30 s, within reach of every node of the cluster")
