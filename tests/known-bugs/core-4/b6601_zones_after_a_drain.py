#!/usr/bin/env python3
"""A zone's only node is drained and resumed, and the directory's primary changes while a world rests after its move.

The world should go back to that zone when its rest ends. In the control, the primary stays.
"""
from machines import *

REST = 24  # At a fifth of the usual interval between surveys.


def story(rig):
    zone = lambda name: ["--zone", f"z{ord(name) % 3}"]
    rig.found(flags=["--survey-interval-ms", "200"], prepare=lambda it: it.flags.extend(zone(it.name)))
    rig.join("d", *zone("d"))
    rig.publish(), rig.must("node", "drain", "b"), rig.must("node", "resume", "b")
    began = time.monotonic()
    time.sleep(REST * 0.75)
    need("b" not in rig.voters()["w"], "the world has not rested")
    is_leading = lambda node: "primary" in [it for it in node.log().splitlines() if "world 0" in it and 'event="role"' in it][-1]
    CONTROL or next(filter(is_leading, rig.nodes)).stop().start()
    until(lambda: "b" in rig.voters().get("w", ""), REST * 3, 0.5)
    took = time.monotonic() - began
    return took > REST * 1.5, f"the world was in two zones for {took:.0f} s"


isolate()
run(story)
