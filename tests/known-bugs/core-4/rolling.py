#!/usr/bin/env python3
"""rolling.py SEED SECONDS NODES [usual] [WORDS OF storm.py]: weather.py, which begins on $REPRISE_OLD and replaces each binary under load.

The first node goes back once. No call on a socket may be refused or left unsettled meanwhile. The faults follow.
"""
from machines import *
import check, weather
from weather import RECORD, now, storm

NEW, OLD, SPAN = os.environ["REPRISE"], os.environ["REPRISE_OLD"], []


def faults(rig):
    time.sleep(4), SPAN.append(now())
    for node, program in [(rig.nodes[0], NEW), (rig.nodes[0], OLD)] + [(it, NEW) for it in reversed(rig.nodes)]:
        node.stop().program = program
        RECORD["faults"].append(("upgrade", until(node.start().is_ready, 45)))
        rig.await_ready(), time.sleep(3)
        say(node, "is", "new" if program == NEW else "old", [it.status().get("revision") for it in rig.nodes])
    rig.program = NEW
    is_risen = lambda it: it.get("revision") == it.get("newest_revision")
    RECORD["faults"].append(("the revision rises", until(lambda: all(is_risen(it.status()) for it in rig.nodes), 45)))
    SPAN.append(now())
    storm.Play.is_mixed = False
    usual_faults(rig)


async def postgres(rig):
    """The last release runs a batch of the extended protocol as several transactions."""
    while len(SPAN) < 2:
        await asyncio.sleep(0.1)
    await usual_postgres(rig)


def check_more(record):
    counts, broken = weather.check_more(record)
    for it in record["calls"].values():
        if it["via"] == "socket" and SPAN[0] < it["sent"] < SPAN[1] - 2 and not it.get("withdrawn"):
            counts[name := "UPG-8 no call on a socket is refused"] += 1
            any(x[0] == "refused" for x in it["answers"]) and broken[name].append(it)
    return counts, broken


isolate()
usual_faults, usual_postgres = storm.faults if "usual" in WORDS else weather.faults, weather.postgres
check.check, storm.storm, storm.faults, weather.postgres, Node.__init__ = check_more, weather.play, faults, postgres, equip
os.environ["REPRISE"], storm.Play.is_mixed = OLD, True
run(storm.story)
