#!/usr/bin/env python3
"""N36. All links share 16 Mbit/s, with a queue of 300 ms. Node c gets a new disk, and needs some 10 MB. It needs `tc`, and a network of its own."""
from nodes import *

assert not subprocess.check_output(["ip", "route"]), "this is the machine's own network"
a, b, c = nodes = cluster(3, ["--snapshot-log-bytes=100000"])
worlds = [f"w{it}" for it in range(4)]
with open(f"{FOLDER}/rows.jsonl", "w") as file:
    file.writelines(json.dumps({"id": it, "balance": it * 7919}) + "\n" for it in range(200_000))
for world in worlds:
    bank(nodes, world)
    must(nodes, "import", "account", f"{FOLDER}/rows.jsonl", "--world", world)
subprocess.run("tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 300ms".split(), check=True)
c.wipe()
time.sleep(2)

deaths = lambda: a.log().count("node b is out of reach") + b.log().count("node a is out of reach")
before = deaths()
c.start()
took = until(c.is_ready, 60, pause=0.5)
state = f"caught up in {took} s" if took else "has not caught up after 60 s"
verdict(not took or deaths() > before, f"c {state}, and a and b took each other for dead {deaths() - before} times")
