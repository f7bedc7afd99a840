#!/usr/bin/env python3
"""B2104. An empty match's timer reports to a hub, which answers. The match never expires. In the control it accepts no answer."""
import sys
sys.dont_write_bytecode = True
from rig import *


def story(rig):
    a, _, _ = played(rig)
    rig.publish("hub")
    for world in ["hub"] if CONTROL else ["hub", "bank"]:
        rig.must("messages", "accept", "*", "--world", world)
    rig.must("world", "template", "bank", "--expire-after", 5, "--max-matches", 1)
    rig.must("world", "match", "bank", "one")
    need(a.call("bank--one", "begin", hub="hub")[0] == 200, "no timer")
    took = until(lambda: "bank--one" not in rig.voters(), 40, 0.5)
    rig.show("world", "match", "bank", "two")
    return not took, f"the match expired after {took} s" if took else "a match that expires after 5 s has had no player or request for 40 s"


isolate()
run(story)
