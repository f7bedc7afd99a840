#!/usr/bin/env python3
"""B2106. While three matches expire each second, no node is ever ready. In the control they are made as fast, and do not expire."""
import sys
sys.dont_write_bytecode = True
from rig import *


def story(rig):
    nodes = played(rig)
    rig.must("world", "template", "bank", "--expire-after", 600 if CONTROL else 3, "--max-matches", 500)
    done = threading.Event()

    def make():
        while not done.wait(0.3):
            nodes[0].ask("PUT", f"/v1/worlds/bank/matches/m{next(rig.numbers)}")

    threading.Thread(target=make, daemon=True).start()
    time.sleep(6)
    answers = []
    for _ in range(200):
        answers += [it.ask("GET", "/v1/ready") for it in nodes]
        time.sleep(0.1)
    done.set()
    ready = sum(code == 200 for code, _ in answers)
    return ready < len(answers) / 2, f"with no fault, {ready} of {len(answers)} probes of /v1/ready got 200; the last got {answers[-1]}"


isolate()
run(story)
