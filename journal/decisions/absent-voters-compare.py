#!/usr/bin/env python3
"""absent-voters-compare.py RULE FIRST SECOND: one cell of the table in absent-voters.md, on real nodes.

It needs root, $REPRISE and $PROJECT, as the scripts in tests/known-bugs do.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/known-bugs/core-3"))
import rig as rigs  # noqa: E402

RULES = {
    "always": ["--drop-stopped-after-ms=0"],
    "never": ["--drop-absent-after-ms=3600000"],
    "if-silent": [],
}


def story(rig: rigs.Rig) -> tuple[bool, str]:
    rule, first, second = rigs.WORDS
    a, b, c = rigs.played(rig, RULES[rule])
    if first in ("cut", "power_off"):
        rig.cut([a])
    if first != "cut":
        getattr(a, first)()
    time.sleep(10)

    if second == "c-dies":
        c.power_off()
        rig.cut([c])
        if first == "pause":
            a.resume()
        elif first != "cut":
            a.start()
    else:
        if second == "b-stops-and-reboots":
            b.stop()
        b.power_off().start()
    took = rigs.until(b.write, 25, 0.2)
    missing = took and b.missing()
    return bool(
        missing
    ), f"serves after {took} s, and lacks {missing}" if took else "waits"


rigs.isolate()
rigs.run(story)
