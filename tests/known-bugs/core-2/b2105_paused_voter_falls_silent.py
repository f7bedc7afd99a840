#!/usr/bin/env python3
"""B2105. A paused voter's peers fill its queue of connections, so it loses its seat before ten minutes. Then c dies, and a is resumed.

With `readers` there are eight read nodes and the kernel's own limit, which takes six minutes. Otherwise the limit is 128, as on
macOS and on Linux before 5.4. The control has three nodes and the kernel's limit.
"""
import sys
sys.dont_write_bytecode = True
from rig import *


def story(rig):
    has_readers = "readers" in WORDS and not CONTROL
    if not has_readers and not CONTROL:
        with open("/proc/sys/net/core/somaxconn", "w") as limit:  # of this scene's own network
            limit.write("128")
    a, b, c = played(rig)
    for number in range(8 * has_readers):
        rig.join(f"r{number}", "--reader")
    a.pause()
    took = until(lambda: rig.voters([b, c]).get("bank") == ["b", "c"], 420 if "readers" in WORDS else 80, 2)
    say(f"a lost its seat after {took} s" if took else "a has kept its seat")
    c.kill(), a.resume()
    return must_serve(a, b)


isolate()
run(story)
