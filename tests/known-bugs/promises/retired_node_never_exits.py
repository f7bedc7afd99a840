#!/usr/bin/env python3
"""K20. While d is off, it is retired, and three new nodes replace the founders. Then d is started."""
from nodes import *

a, b, c, d = cluster(4, ["--survey-interval-ms", "300"])
d.kill()
new = [Node(it, d.flags) for it in "efg"]
[it.start() for it in new]
assert until(lambda: all(it.is_ready() for it in new), 60)
for old in (d, a, b, c):
    must(new, "node", "drain", old.name), must(new, "node", "retire", old.name)
for old in (a, b, c):
    assert until(lambda: old.process.poll() is not None, 60), f"{old} has not exited"

d.start()
took = until(lambda: d.process.poll() is not None, 45)
print(d.log()[-500:])
verdict(not took, "d exited" if took else "a retired node is still running after 45 s, within reach of every node of the cluster")
