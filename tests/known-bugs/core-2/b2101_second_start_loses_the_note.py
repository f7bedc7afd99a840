#!/usr/bin/env python3
"""B2101. Beside a dead process, b is stopped cleanly and its next process ends early. b and c then never serve.

With `port`, that process finds its port in use. With `twice`, it is stopped before c is back. The control leaves it out.
"""
import sys
sys.dont_write_bytecode = True
from rig import *


def story(rig):
    a, b, c = played(rig)
    a.kill()
    time.sleep(6)
    b.stop()
    if "twice" in WORDS:
        c.stop()
        if not CONTROL:
            b.start()
            need(until(lambda: b.ask("GET", "/v1/alive")[0] == 200, 30), "b did not start")
            b.stop()
        c.start()
    elif not CONTROL:
        with socket.create_server(("127.0.0.1", b.port)):
            need(b.start().process.wait(60), "b did not fail")
    return must_serve(b.start(), c)


isolate()
run(story)
