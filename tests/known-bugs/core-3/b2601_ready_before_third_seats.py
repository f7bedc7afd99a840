#!/usr/bin/env python3
"""A lost node's replacement is ready while the worlds that were made meanwhile have two seats.

The next node is stopped once all have been ready for two seconds. The control also waits for every third seat.
"""
import sys
sys.dont_write_bytecode = True
from rig import *
isolate()


def story(rig):
    a, b, c = rig.found()
    rig.publish("arena"), rig.must("world", "template", "arena", "--expire-after", 600)
    c.wipe(), time.sleep(1), rig.must("node", "lost", "c")
    for it in range(60):
        need(a.ask("PUT", f"/v1/worlds/arena/matches/m{it}", seconds=20)[0] == 200, "no match")
    time.sleep(3)
    c.start(), rig.await_ready(), time.sleep(2), rig.await_ready()
    short = lambda: [name for name, voters in rig.voters().items() if len(voters) < 3]
    say("all are ready; worlds with two seats:", len(short()))
    if CONTROL:
        say("none after", need(until(lambda: not short(), 100, 0.3), f"{len(short())} worlds stay short"))
        rig.await_ready()
    a.stop(), time.sleep(8)
    down = [it for it in rig.voters() if not b.status(it).get("serving")]
    down and say(b.state(down[0]))
    return bool(down) and not b.write(down[0], 10), f"{len(down)} of 61 worlds do not serve with one node stopped"


run(story)
