#!/usr/bin/env python3
"""A publish moves a repeating job to another table while it is part way through the first. It never runs again, and the first cannot be dropped.

The period is 15 s. In the control it is 30 s, and the publish comes between two sweeps. With `--drop` the script also waits for the later publish, which takes five minutes to fail.
"""
from payday import *

SECOND = paying_by_name("Wallet") + WALLET


def story(rig):
    third = "--drop" in sys.argv and build(rig, SECOND)
    publish_amid_a_sweep(rig, SECOND + PURSE, 15 + 15 * CONTROL)
    before = sweeps(rig)
    goes_on = until(lambda: sweeps(rig) > before, 70, 1)
    rig.show("logs", "--world", "w")
    if third:
        rig.show("publish", third, "--world", "w", "--destroy", seconds=400)
    return not goes_on, f"{sweeps(rig) - before} sweeps have ended since the publish, {count(rig, 'times > 0')} of {HEROES} heroes have been paid, and {len(failed_timers(rig))} timers are listed as failed"


run(story)
