#!/usr/bin/env python3
"""A node's `aborts` file gives EIO, as the start of /proc/self/mem does, and the node is restarted."""
from rig import *

c = Cluster()
c.kill("c")
path = c.data("c") + "/aborts"
if os.path.exists(path):
    os.remove(path)
os.symlink("/proc/self/mem", path)
c.start("c")
has_exited = lambda: c.running["c"].poll() is not None
until("c to start or to exit", lambda: has_exited() or c.http("c", "GET", "health")[0] == 200)
print("\n".join(c.log("c").strip().splitlines()[-2:]))
verdict(has_exited(), "one small file that cannot be read keeps the node from starting", "the node started")
