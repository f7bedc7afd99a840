#!/usr/bin/env python3
"""A follower of the module's log is away for 5,000 lines. The control is away for 3,000."""
from rig import *


def story(rig):
    node = rig.found()[0]
    rig.must("publish", rig.module(name="solo"), "--world", "w")
    rig.await_ready()
    after, count = node.ask("GET", "/v1/worlds/w/logs")[1]["position"], 3000 if CONTROL else 5000
    for first in range(0, count, 10):
        need(node.ask("POST", "/v1/worlds/w/call/speak", {"first": first, "count": 10})[0] == 200, "a call")
    page = node.ask("GET", f"/v1/worlds/w/logs?after={after}")[1]
    lines = page.pop("lines")
    say(f"after={after}: {page}, {len(lines)} lines from {lines[0]}")
    missing = count - sum(it["message"].isdigit() for it in lines)
    return missing and page["since"] <= after, f"{missing} of {count} lines are missing; `since` is {page['since']}, and the follower was at {after}"


run(story)
