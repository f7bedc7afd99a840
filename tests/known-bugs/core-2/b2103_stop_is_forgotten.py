#!/usr/bin/env python3
"""B2103. a, b and c are stopped in turn, and a and b never serve. The control does not restart b after a's stop."""
import sys
sys.dont_write_bytecode = True
from rig import *


def story(rig):
    a, b, c = played(rig)
    a.stop()
    if not CONTROL:
        rig.await_ready(b.stop().start())
    need(until(b.write, 30), "no write")
    time.sleep(1)
    b.stop(), c.stop()
    return must_serve(a.start(), b.start())


isolate()
run(story)
