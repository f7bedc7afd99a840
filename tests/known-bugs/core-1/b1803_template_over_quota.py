#!/usr/bin/env python3
"""A match is asked for while its template is over its quota, which is then lifted. The control's quota is large enough."""
from rig import *


def story(rig):
    node = rig.found()[0]
    rig.publish(), rig.await_ready()
    [node.act(op) for op in range(200)]
    quota = node.status()["used_bytes"] + (1000 if CONTROL else -1000)
    need(node.ask("PUT", f"/v1/worlds/w/quota?bytes={quota}")[0] == 200, "a quota")
    rig.must("world", "template", "w", "--expire-after", 600)
    match = lambda key: node.ask("PUT", f"/v1/worlds/w/matches/{key}", seconds=30)
    say(match("party"))
    need(node.ask("DELETE", "/v1/worlds/w/quota")[0] == 200, "no quota")
    need(match("another")[0] == 200, "a match under a new key")
    took = until(lambda: match("party")[0] == 200, 60, 1)
    say(match("party"), sorted(rig.voters()), [line for it in rig.nodes for line in it.log().splitlines() if "quota" in line][:2])
    return not took, f"once the quota was lifted, the first match {'could be entered' if took else 'was still not filled after a minute'}"


run(story)
