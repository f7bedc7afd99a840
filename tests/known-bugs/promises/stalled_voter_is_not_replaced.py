#!/usr/bin/env python3
"""K29. A voter's disk stalls for good. Its node is within reach, and a fourth is sound and has no copy."""
from nodes import *

nodes = cluster(4, ["--repair-grace-ms", "3000"], faulty_disks())
bank(nodes); time.sleep(3)
voters = lambda asked: json.loads(must(asked, "world", "list", "--json").splitlines()[-1])["worlds"][0]["voters"]
stalled = next(it for it in nodes if it.name in voters(nodes) and it.status("bank").get("role") != "primary")
others = [it for it in nodes if it is not stalled]
open(f"{FOLDER}/{stalled}.stalled", "w").close()


def is_replaced():
    reprise(others, "call", "--world", "bank", "transfer", '{"from": 1, "to": 2, "amount": 1}')
    return stalled.name not in voters(others)


took = until(is_replaced, 60, pause=1)
verdict(not took, f"it was replaced after {took} s" if took else "60 s on, with a grace of 3 s, the stalled disk still has the world's third seat")
