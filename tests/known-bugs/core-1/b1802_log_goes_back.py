#!/usr/bin/env python3
"""A follower of the module's log is sent to each node in turn, as by a proxy. The control stays with one node."""
import threading
from rig import *


def story(rig):
    nodes = rig.found()
    rig.publish(), rig.await_ready()
    end, after, falls, lines = time.monotonic() + 15, 0, 0, []

    def play():
        while time.monotonic() < end:
            nodes[0].act(next(rig.numbers))
    [threading.Thread(target=play, daemon=True).start() for _ in range(2)]
    for node in itertools.cycle(nodes[:1] if CONTROL else nodes):
        if time.monotonic() > end:
            break
        code, page = node.ask("GET", f"/v1/worlds/w/logs?after={after}")
        if code == 200:
            falls, after = falls + (page["position"] < after), page["position"]
            lines += [it["position"] for it in page["lines"]]
    return falls, f"the position went back {falls} times, and {len(lines) - len(set(lines))} of {len(set(lines))} lines came twice"


run(story)
