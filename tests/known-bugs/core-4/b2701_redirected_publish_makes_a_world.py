#!/usr/bin/env python3
"""A first publish over HTTP creates its world, and is then answered 307, "did not run", if the world is placed on other nodes.

The control creates each world first, and the same node passes the publish on.
"""
from machines import *


def story(rig):
    a = rig.found()[0]
    [rig.join(it) for it in "def"]
    module, refused = open(rig.module(), "rb").read(), []
    for world in (f"w{it}" for it in range(6)):
        CONTROL and rig.must("world", "create", world)
        code, answer = a.ask("POST", f"/v1/worlds/{world}/publish", module, 60)
        say(world, code, answer)
        code == 200 or refused.append(world)
    left = [it for it in refused if it in rig.voters()]
    return left, f"{len(refused)} of 6 publishes were answered as not run, and left these worlds with no module: {left}"


run(story)
