#!/usr/bin/env python3
"""A world keeps a failed timer, and a message in a held outbox. Once it sleeps, no node has the series by which their alerts ring.

With `long` it sleeps by the default settings, before `OutboxStalled` could first ring. In the control it never sleeps.
"""
from machines import *

SERIES = "reprise_world_failed_timers", "reprise_world_outbox_oldest_timestamp_seconds"


def story(rig):
    nodes = rig.found(flags=[] if "long" in WORDS else ["--sleep-after-ms", "0" if CONTROL else "4000"])
    node = nodes[0]
    rig.must("publish", rig.module(1, "./camp"), "--world", "w"), rig.must("outbox", "hold", "--world", "w")
    for op, kind in enumerate(["doom", "post"]):
        need(until(lambda: node.ask("POST", "/v1/worlds/w/call/act", dict(op=op, kind=kind, to="w", ms=0), 10, kind)[0] == 200, 30), kind)
    raised = lambda: {name for it in nodes for line in it.metrics() for name in SERIES if line.startswith(name + '{world="w"}') and float(line.split()[-1])}
    need(until(lambda: len(raised()) == 2, 3), "the series were never there")
    took = until(lambda: not raised(), 400 if "long" in WORDS else 20, 1)
    kept = node.ask("GET", "/v1/worlds/w/failed-timers")[1]["count"], node.ask("GET", "/v1/worlds/w/outside")[1]["outbox"]["waiting"]
    need(kept == (1, 1), kept)
    return took, f"both series were gone after {took} s, with the timer and the message still kept" if took else "the series stay"


run(story)
