#!/usr/bin/env python3
"""One match that was refused as too large stops every publish to its template's pattern, and each attempt keeps it from expiring.

The match is asked for once, and expires after five seconds. The control tries only when that time and the grace have passed.
"""
from machines import *


def story(rig):
    node, path = rig.found()[0], rig.module(1, "./camp")
    rig.must("publish", path, "--world", "vale"), rig.must("world", "template", "vale", "--expire-after", 5)
    for op in range(160):
        code, it = node.ask("POST", "/v1/worlds/vale/import/note", dict(id=op + 1, op=0, what="x" * 10_000, here="", at=0, time=0), 10)
        need(code == 200, it)
    issued = json.loads(rig.must("--json", "token", "issue", "lobby", "--worlds", "vale*", "--write", "--quota-mb", 1, "--max-worlds", 10))
    say(answer := node.ask("PUT", "/v1/worlds/vale/matches/1", seconds=20, token=issued["token"]))
    need(answer[0] == 413, "the match was not refused")
    CONTROL and until(lambda: len(rig.voters()) == 1, 40, 1)
    began = time.monotonic()
    while code := rig.show("publish", path, "--world", "vale*", "--soak", 0)[0]:
        if time.monotonic() - began > 50:
            break
        time.sleep(8)
    return code, f"the last publish ended with {code}, after {time.monotonic() - began:.0f} s of trying"


run(story)
