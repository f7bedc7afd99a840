#!/usr/bin/env python3
"""B3902. While a world waits for an absent voter, a copy that kept its seat refuses a local read if it is asleep.

In the control the worlds are awake.
"""
from machines import *

WORLDS = [f"w{it}" for it in range(5)]


def story(rig):
    a, b, c = rig.found(flags=["--sleep-after-ms", "0" if CONTROL else "2000"])
    [rig.publish(it) for it in WORLDS], rig.await_ready()
    need(CONTROL or until(lambda: sum(it.startswith("reprise_world_asleep") and it.endswith(" 1") for it in a.metrics()) == len(WORLDS), 30), "no sleep")
    c.kill(), b.power_off().start(), time.sleep(6)
    read = lambda world: a.ask("POST", f"/v1/worlds/{world}/sql?freshness=local", "SELECT * FROM head", 10)
    first, _, second = [read(it) for it in WORLDS], time.sleep(2), [read(it) for it in WORLDS]
    say(first[0], second[0])
    codes = [[it[0] for it in answers] for answers in (first, second)]
    return set(codes[0]) != {200}, f"the first local reads got {codes[0]}, and the second {codes[1]}"


isolate()
run(story)
