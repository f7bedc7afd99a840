#!/usr/bin/env python3
"""`reprise publish --world 'vale*'` makes an empty, lasting world of each match that expires between its listing and its plan.

There is no fault. Ten matches a second are made, and expire after five. In the control none expires until the publish is over.
"""
from machines import *
import threading

OVER = threading.Event()


def host(rig, node):
    while not OVER.wait(0.1):
        node.ask("PUT", f"/v1/worlds/vale/matches/{next(rig.numbers):04}", seconds=10)


def story(rig):
    node, path = rig.found()[0], f"{rig.folder}/next.wasm"
    rig.must("publish", rig.module(1, "./camp"), "--world", "vale"), rig.must("world", "template", "vale", "--expire-after", 40 if CONTROL else 5)
    need(until(lambda: node.ask("POST", "/v1/worlds/vale/call/act", dict(op=1, kind="write", to="", ms=0), 10, "key")[0] == 200, 30), "the write")
    with open(path, "wb") as file:
        # An empty section makes it a module that the nodes have yet to compile.
        file.write(open(rig.module(1, "./camp"), "rb").read() + b"\0\2\1x")
    threading.Thread(target=host, args=(rig, node), daemon=True).start(), time.sleep(7), OVER.set(), time.sleep(0.3)
    code, text = rig.command("publish", path, "--world", "vale*", "--soak", 0)
    say(code, "\n".join(it[:300] for it in text.splitlines() if not it.startswith("published")))
    until(lambda: len(rig.voters()) == 1, 70 if CONTROL else 25, 1)
    if not (left := sorted(set(rig.voters()) - {"vale"})):
        return False, "every match has expired"
    say(left[0], "has", node.sql("SELECT COUNT(*) AS n FROM note", left[0])[1], "and its key gets", answer := node.ask("PUT", f"/v1/worlds/vale/matches/{left[0][6:]}"))
    return answer[0] == 403, f"the command ended with {code}, and left {len(left)} empty worlds in place of expired matches"


run(story)
