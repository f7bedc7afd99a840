"""Founders a and b each get a new peer address in their own --member, one at a time. Later each gets a new disk, one at a time. Then c stops.

A word such as `b` names those that get one. In the control they only restart.
"""
from rig import *

it = Cluster(archive=None); it.publish("w")
a, b, c = it.nodes
moved = {a: free_port(), b: free_port()}


def start(node):
    listed, node.peer = node.peer, moved[node]
    node.start(); node.peer = listed
    if not until(lambda: all(other.is_ready() for other in it.nodes), 45):
        say(node.log()[-2000:])
        verdict(True, f"45 s after {node.name} starts, the nodes say {[other.ask('GET', '/v1/ready') for other in it.nodes]}")
    time.sleep(5)


for node in a, b:
    node.stop(); start(node)
for node in a, b:
    node.stop()
    if not CONTROL and node.name in (WORDS or ["ab"])[0]:
        node.wipe()
    start(node)
time.sleep(20); it.call("w", "write", text="with three")
c.stop()
write = lambda: a.ask("POST", "/v1/worlds/w/call/write", {"text": "with two"})
verdict(not until(lambda: write()[0] == 200, 30), f"all three were ready, but a and b take no write for 30 s after c stops: {write()}")
