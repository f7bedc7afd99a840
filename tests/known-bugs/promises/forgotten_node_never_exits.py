#!/usr/bin/env python3
"""K20. Node d joins while c is off, and an accepted loss then gives that up. While d is off, three new nodes replace the founders."""
from nodes import *

a, b, c = founders = cluster(3, ["--survey-interval-ms", "300"])
c.kill()
d = Node("d", a.flags)
d.start()
assert until(d.is_ready, 60), d.log()
[it.pause() for it in (a, b, d)]
d.kill(), a.wipe(), b.wipe()
[it.start() for it in founders]
assert until(lambda: reprise(founders, "recover", "--accept-loss") and all(it.is_ready() for it in founders), 90, pause=1)

new = [Node(it, a.flags) for it in "efg"]
[it.start() for it in new]
assert until(lambda: all(it.is_ready() for it in new), 60)
for old in founders:
    must(new, "node", "drain", old.name), must(new, "node", "retire", old.name)
assert until(lambda: all(it.process.poll() is not None for it in founders), 60)

d.start()
took = until(lambda: d.process.poll() is not None, 30)
print(must(new, "node", "list"), d.log()[-500:])
verdict(not took, "d exited" if took else "a node that is no longer listed is still running after 30 s, within reach of every node of the cluster")
