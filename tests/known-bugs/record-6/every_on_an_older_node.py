#!/usr/bin/env python3
"""B9601. Halfway through a rolling upgrade, four clients watch a table, its events and one query with EVERY on the
upgraded node, which is then restarted. With --control their views lack that one query."""
from puppets import *

KINDS = ["typescript", "rust", "csharp", "cpp"]


def story(rig):
    need(OLD, "this needs $REPRISE_OLD")
    for kind in KINDS:
        build(rig, kind)
    a, b, c = found(rig, old="abc")
    a.stop().program = rig.program
    rig.await_ready(a.start())
    puppets = [Puppet(rig, kind) for kind in KINDS]
    for it in puppets:
        it.tell("p", "open", "w", a.url, 1)
        it.awaits("connected")
        it.tell("p", "view", 1, "SELECT * FROM purse", "SELECT * FROM moved", *[] if CONTROL else [SAMPLED])
        it.awaits("viewed")
    rig.await_ready(a.stop().start())
    for node in b, c:
        node.stop().program = rig.program
        rig.await_ready(node.start())
    say("every node is upgraded; a lost query would be back within 30 s")
    time.sleep(3 if CONTROL else 35)

    empty, since = [], time.monotonic()
    for op, it in enumerate(puppets):
        it.tell("p", "call", 1, op, 0, 0, 1, 1, 0)
        need(it.awaits("verdict")[1] == "committed", "a call did not commit")
        rows, events = it.said("update")[-1][2].count(":") // 2, it.said("event", since)
        say(f"{it.kind}: {rows} purses, {len(events)} events, lost: {it.said('lost')}")
        empty += [it.kind] * (rows < 12 or not events)
    return empty, f"the whole view is gone for good in {empty}" if empty else "every view has its rows and events"


run(story)
