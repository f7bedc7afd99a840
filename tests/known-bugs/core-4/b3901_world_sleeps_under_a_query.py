#!/usr/bin/env python3
"""B3901. A report that takes longer than --sleep-after-ms is never answered, since its world falls asleep under it.

In the control, small queries keep the world awake meanwhile.
"""
from machines import *
import threading

REPORT = "SELECT COUNT(*) AS n FROM purse WHERE " + " AND ".join(f"(gold <> {1000 + it} OR zone <> {it})" for it in range(125))


def story(rig):
    a = rig.found(flags=["--sleep-after-ms", "1000"])[0]
    rig.publish()

    def report(is_watched):
        over, began = threading.Event(), time.monotonic()
        is_watched and threading.Thread(target=until, args=(lambda: a.sql("SELECT * FROM head") and over.is_set(), 60, 0.2)).start()
        code, it = a.sql(REPORT, seconds=40)
        over.set(), say("watched" if is_watched else "alone", code, it, f"after {time.monotonic() - began:.1f} s")
        return code, time.monotonic() - began

    for first in range(100, 4_000_000, 50_000):
        need(a.ask("POST", "/v1/worlds/w/import/purse", "".join(json.dumps(dict(id=first + it, zone=2, gold=0)) for it in range(50_000)), 30)[0] == 200, "no import")
        code, seconds = report(True)
        if need(code == 200, "no report") and seconds > 4:
            break
    codes = [report(CONTROL)[0] for _ in range(3)]
    return 200 not in codes, f"a report of {seconds:.1f} s was answered {codes}"


isolate()
run(story)
