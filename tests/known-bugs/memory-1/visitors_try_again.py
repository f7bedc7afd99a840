#!/usr/bin/env python3
"""B2403. Sleeping worlds that do not fit together are each called for 25 s, by a client that tries again on 503.

Each node has --memory-mb 1500. The worlds have 200 MB each, and do not grow. Rows have 60 bytes, or with --large-rows 5,000.
In the control only three of them are called.
"""
from rig import *

MEMORY, WORLDS = 1500, [f"w{it}" for it in range(8)]
SIZE, ROWS, CALLS = (5000, 200, 100) if "--large-rows" in sys.argv else (20, 3000, 550)
a, b, c = cluster("--memory-mb", MEMORY, "--sleep-after-ms", 1000, "--gateways", 1)
[publish(it) for it in WORLDS]
for world in WORLDS:
    together(2, lambda _: [a.must("fill", world, rows=ROWS, size=SIZE, bag=random.randrange(1000)) for _ in range(CALLS)])
    until(lambda: max(it.megabytes() for it in NODES) < 500, 30)
assert until(lambda: max(it.megabytes() for it in NODES) < 200, 60), "the worlds did not fall asleep"
time.sleep(3)
assert max(it.peak for it in NODES) < MEMORY
end = time.monotonic() + 25


def visit(at):
    while time.monotonic() < end:
        code, _ = a.call("polish", WORLDS[at], first=1, rows=1, step=1)
        time.sleep(0.3)
    return code


threading.Timer(24, lambda: print("after 24 s the nodes use", [it.megabytes() for it in NODES], "MB")).start()
print("the last answers:", together(3 if CONTROL else len(WORLDS), visit))
peaks = [it.peak for it in NODES]
print("peaks:", peaks)
verdict(max(peaks) > MEMORY and f"nodes of {MEMORY} MB reached {peaks} MB")
