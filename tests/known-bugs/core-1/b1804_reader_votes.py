#!/usr/bin/env python3
"""A node that joined as a voter is wiped, and joins again with --reader. In the control it joins with that flag both times."""
from rig import *


def story(rig):
    rig.found()
    node = rig.join("d", *["--reader"] * CONTROL)
    node.stop().wipe().flags = ["--reader"]
    rig.await_ready(node.start())
    [rig.must("world", "create", f"w{it}") for it in range(8)]
    worlds = [name for name, voters in rig.voters().items() if "d" in voters]
    warnings = [it for it in node.log().splitlines() if "reader" in it or "duty" in it]
    return worlds and not warnings, f"a node that runs with --reader votes in {len(worlds)} worlds, and its log has {len(warnings)} lines on that"


run(story)
