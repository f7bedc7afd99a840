#!/usr/bin/env python3
"""waiting_copies.py [WORLDS] [reboot]: only a node that has just started has the last writes of many worlds. It is expected to show no bug.

One node is cut off while the others take a write in each world. One of those is killed, and the other restarts, so its copies must
lead before their turns to load. With `reboot` all three restart without their marks, and the two that have the writes come last.
"""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../core-1")
from rig import *
from concurrent.futures import ThreadPoolExecutor

WORLDS = [f"w{it}" for it in range(int(WORDS[0]) if WORDS else 200)]


def story(rig):
    a, b, c = rig.found()
    module, each = open(rig.module(), "rb").read(), lambda act: list(ThreadPoolExecutor(32).map(act, WORLDS))

    def insist(ask):
        answers = []
        need(until(lambda: answers.append(ask()) or answers[-1][0] == 200, 90), f"no answer: {answers[-1]}")
        return answers[-1][1]

    def write(node, world):
        op = next(rig.numbers)
        return insist(lambda: node.act(op, world=world, key=f"k{op}"))["position"]

    each(lambda it: insist(lambda: a.ask("POST", f"/v1/worlds/{it}/publish", module, 20, f"p{it}")))
    wrong = []
    for x, y, z in (a, b, c), (b, c, a):
        each(lambda it: [write(x, it) for _ in range(10)]), rig.cut([z])
        head = lambda node, it: insist(lambda: node.sql("SELECT * FROM head", it))
        before = dict(zip(WORLDS, each(lambda it: (write(x, it), head(x, it)))))
        [it.power_off() for it in (x, y, z)] if "reboot" in WORDS else (x.kill(), y.kill())
        rig.cut(), "reboot" in WORDS and (z.start(), time.sleep(1), y.start())
        began, _ = time.monotonic(), x.start()
        after = dict(zip(WORLDS, each(lambda it: (head(z, it), write(z, it)))))
        say(len(WORLDS), "worlds took a write after", round(time.monotonic() - began, 1), "s")
        wrong += [(it, before[it], after[it]) for it in WORLDS if after[it][0]["rows"] != before[it][1]["rows"] or after[it][1] <= before[it][0]]
        y.is_running() or y.start(), rig.await_ready()
    return wrong, f"{len(wrong)} worlds went back: {wrong[:2]}"


isolate()
run(story)
