#!/usr/bin/env python3
"""A part of an import is sent to a world that has had one module. The control sends a whole import."""
from rig import *


def story(rig):
    node = rig.found()[0]
    rig.publish(), rig.await_ready()
    code, answer = node.ask("POST", "/v1/worlds/w/import/sheet" + "/part?id=1&after=0" * (not CONTROL), {"id": 1, "round": 1})
    need(code == 200, answer)
    return "earlier module" in answer.get("omitted", ""), f"the answer is {answer}"


run(story)
