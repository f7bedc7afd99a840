#!/usr/bin/env python3
"""B3903. One voter's clock is an hour slow. A sleeping world's nodes restart one at a time, and a call then runs in the past.

A timer that it sets fires early, once the world's time steps. In the control every clock is right. With `steady` no node restarts, and with
`together` all do at once. With `awake` the world does not sleep, and with `long` it sleeps by the default settings.
"""
from machines import *

IDLE, TIMER = (330, 300) if "long" in WORDS else (40, 90)


def story(rig):
    a, _, c = nodes = rig.found(flags=["--sleep-after-ms", "2000"] * (not {"awake", "long"} & set(WORDS)), prepare=give_clock)
    rig.must("publish", rig.module(1, "./camp"), "--world", "w")
    act = lambda op, kind: until(lambda: a.ask("POST", "/v1/worlds/w/call/act", dict(op=op, kind=kind, to="w", ms=TIMER * 1000), 10, f"key-{op}")[0] == 200, 30)
    notes = lambda what: a.sql(f"SELECT time FROM note WHERE op = 2 AND what = '{what}'")[1].get("rows")
    need(act(1, "write"), "no write")
    set_clock(c, 0 if CONTROL else -3600), time.sleep(IDLE)
    for group in [] if "steady" in WORDS else [nodes] if "together" in WORDS else [[it] for it in nodes]:
        [it.stop() for it in group], [it.start() for it in group], rig.await_ready(), time.sleep(5)
    need(act(2, "plan"), "no timer")
    behind = time.time() - notes("act")[0]["time"] / 1e6
    say(f"{behind:.1f} s behind, led by", a.status().get("primary"))
    took = need(until(lambda: notes("rang"), TIMER + 30, 0.5), "it never fired")
    return took < TIMER - 5, f"the call ran {behind:.0f} s in the past, and its timer for {TIMER} s fired after {took:.0f} s"


isolate()
run(story)
