#!/usr/bin/env python3
"""A template's time is an hour ahead, since the clocks were wrong after a power cut. Once they are right, a new match begins an hour before its own rows.

A timer that it has from the template is an hour late. In the control the clocks are never wrong.
"""
from machines import *
import pathlib


def story(rig):
    nodes = rig.found(prepare=give_clock)
    node = nodes[0]
    act = lambda world, op, kind: need(until(lambda: node.ask("POST", f"/v1/worlds/{world}/call/act", dict(op=op, kind=kind, to="t", ms=6000), 10, f"key-{op}")[0] == 200, 30), kind)
    notes = lambda world: node.sql("SELECT op, what, time FROM note ORDER BY id", world)[1]["rows"]
    has_rung = lambda world: any(it["what"] == "rang" for it in notes(world))
    rig.must("publish", rig.module(1, "./camp"), "--world", "t"), rig.must("world", "template", "t"), time.sleep(5)
    [it.power_off() for it in nodes], [(pathlib.Path(it.data, "leads").unlink(missing_ok=True), set_clock(it, 0 if CONTROL else 3600), it.start()) for it in nodes]
    rig.await_ready(), time.sleep(6), act("t", 1, "write")
    [set_clock(it, 0) for it in nodes], time.sleep(8)
    act("t", 2, "plan"), rig.must("world", "match", "t", "m"), act("t--m", 3, "write")
    need(until(lambda: has_rung("t"), 20), "the template's timer never fired")
    took, times = until(lambda: has_rung("t--m"), 20), [it["time"] / 1e6 for it in notes("t--m")]
    return times != sorted(times), f"the match's first call ran {times[2] - times[1]:.1f} s after the template's last, and its timer {'fired' if took else 'has not fired'}"


run(story)
