#!/usr/bin/env python3
"""B2402. Five sleeping worlds of 40 MB each get one call, which sends a message to a sleeping hub of 150 MB. No client stays.

Each node has --memory-mb 300. The senders stay awake until they have delivered, and leave the hub no room to wake.
With --restart every node is then restarted. In the control the calls send nothing.
"""
from rig import *

ZONES = [f"zone{it}" for it in range(5)]
a, b, c = cluster("--memory-mb", 300, "--sleep-after-ms", 1000, "--gateways", 1)


def awake(node):
    """Unlike a request to a world, a scrape does not wake it."""
    page = node.ask("GET", "/metrics", raw=True)[1]
    return [it for it in ZONES + ["hub"] if f'reprise_world_asleep{{world="{it}"}} 1'.encode() not in page]


def post(at):
    time.sleep(0 if at < 2 else 2)
    for _ in range(30):
        code, _ = a.call("post", ZONES[at], to="hub", letters=1 - CONTROL, size=10)
        if code != 503:
            return code


[publish(it) for it in ZONES + ["hub"]]
code, text = reprise("messages", "accept", "*", "--world", "hub")
assert code == 0, text
for world in ZONES + ["hub"]:
    [a.must("fill", world, rows=200, size=5000, bag=1) for _ in range(150 if world == "hub" else 40)]
    assert until(lambda: not any(map(awake, NODES)), 60, 0.2), "the worlds did not fall asleep"
time.sleep(3)

print("the calls:", together(len(ZONES), post))
until(lambda: not any(map(awake, NODES)), 45, 1)
print("awake:", [awake(it) for it in NODES])
if "--restart" in sys.argv:
    [it.kill() for it in NODES]
    [it.start() for it in NODES]
    time.sleep(15)
    print("awake after a restart of every node:", [awake(it) for it in NODES])
serves = until(lambda: a.call("count", "hub", id=1)[0] == 200, 30, 1)
print("ready:", [it.is_ready() for it in NODES], "counters:", serves and a.sql("SELECT * FROM counter", "hub")[1].get("rows"))
verdict(not serves and f"75 s after the last call to a sender, the hub answers {brief(a.call('count', 'hub', id=1))}")
