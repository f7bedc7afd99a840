#!/usr/bin/env python3
"""Just after a first publish, or a match's announcement, a node takes the world to be of the first revision.

A write by SQL is refused. An import has no `counts`, and one with two rows of one key keeps the second.
Every node has the newest revision, and there is no fault. The control waits half a second.
"""
from machines import *
import collections


def write(node, world):
    return "needs revision" in str(node.sql("UPDATE plot SET visits = 1 WHERE id = 1", world))


def counts(node, world):
    code, it = node.ask("POST", f"/v1/worlds/{world}/import/plot", dict(id=500, visits=1), 10)
    return code == 200 and not it.get("counts")


def duplicate(node, world):
    code, _ = node.ask("POST", f"/v1/worlds/{world}/import/plot", '{"id": 500, "visits": 1}{"id": 500, "visits": 2}', 10)
    return code == 200 and node.sql("SELECT visits FROM plot WHERE id = 500", world)[1]["rows"] == [{"visits": 2}]


def story(rig):
    nodes, module, wrong = rig.found(), open(rig.module(1, "./camp"), "rb").read(), collections.Counter()
    rig.must("publish", rig.module(1, "./camp"), "--world", "t"), rig.must("world", "template", "t"), time.sleep(3)
    turns = 3 if CONTROL else 18
    for number, (kind, request, _) in enumerate(itertools.product(("publish", "match"), (write, counts, duplicate), range(turns))):
        node, world = nodes[number % 3], f"w{number}" if kind == "publish" else f"t--{number}"
        need((node.ask("POST", f"/v1/worlds/{world}/publish", module, 30) if kind == "publish" else node.ask("PUT", f"/v1/worlds/t/matches/{number}", seconds=30))[0] == 200, kind)
        time.sleep(0.5 * CONTROL)
        wrong[f"{request.__name__} after a {kind}"] += request(node, world)
    return wrong.total(), f"wrong answers, of {turns} each: {dict(wrong)}"


run(story)
