#!/usr/bin/env python3
"""B2102. At revision 6, beside a dead process, b and c are stopped and started. They never serve. The control is at the newest revision."""
import sys
sys.dont_write_bytecode = True
from rig import *


def story(rig):
    a, b, c = played(rig, [] if CONTROL else ["--max-revision", "6"])
    a.kill()
    time.sleep(6)
    b.stop(), c.stop()
    return must_serve(b.start(), c.start())


isolate()
run(story)
