#!/usr/bin/env python3
"""N35. Node c is declared lost, and gives up its seats. Worlds are being made while node a reboots."""
import threading
from nodes import *

a, b, c = cluster()
c.kill()
assert until(lambda: reprise([a, b], "node", "lost", "c")[0] == 0, 60)
assert until(lambda: [it["directory"] for it in a.ask("GET", "/v1/nodes")[1].get("nodes", [])] == [True, True, False], 60)

for trial in range(16):
    worlds = [f"w{trial}-{it}" for it in range(20)]
    makers = [threading.Timer(0.02 * it, b.ask, ("PUT", f"/v1/worlds/{world}")) for it, world in enumerate(worlds)]
    a.power_off()
    [it.start() for it in makers]
    a.start()
    [it.join() for it in makers]
    time.sleep(3)
    waiting = lambda: [it for it in worlds if "node lost c" in str(b.status(it).get("refusal"))]
    if not until(lambda: not waiting(), 15):
        verdict(True, f"c was declared lost before {waiting()[0]} was made, and yet: {b.status(waiting()[0])['refusal']}")
verdict(False, "each world started")
