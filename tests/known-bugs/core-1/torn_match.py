#!/usr/bin/env python3
"""FLT-17: nodes are killed while a match is filled from a template that keeps changing. Each match must be one state of it."""
import random, threading
from rig import *

ROWS = 120_000


def story(rig):
    nodes, wrong, end = rig.found(), [], time.monotonic() + 90
    rig.publish()
    for first in range(100, 100 + ROWS, 20_000):
        need(nodes[0].ask("POST", "/v1/worlds/w/import/pet", "".join(json.dumps(dict(id=it, purse=0)) for it in range(first, first + 20_000)), 20)[0] == 200, "rows")
    rig.must("world", "template", "w", "--expire-after", 15)

    def slide():
        while time.monotonic() < end:
            node = random.choice(nodes)
            for it in node.sql("SELECT n FROM head")[1].get("rows", []):
                n = it["n"]
                node.sql(f"INSERT INTO pet VALUES ({100 + ROWS + n}, 0); DELETE FROM pet WHERE id = {100 + n}; UPDATE head SET n = n + 1")
            time.sleep(0.01)
    threading.Thread(target=slide, daemon=True).start()
    while time.monotonic() < end:
        key, victims = next(rig.numbers), random.sample(nodes, 0 if CONTROL else random.choice([1, 2, 3]))
        ask = lambda: random.choice(nodes).ask("PUT", f"/v1/worlds/w/matches/m{key}", seconds=8)[0] == 200
        threading.Thread(target=ask, daemon=True).start()
        time.sleep(random.uniform(0.01, 0.25))
        [it.kill() for it in victims], [it.start() for it in victims], rig.await_ready()
        rows = []
        read = lambda sql: until(lambda: rows.extend(got := nodes[0].sql(sql, f"w--m{key}")[1].get("rows", [])) or got, 10)
        if not (until(ask, 20) and read("SELECT n FROM head") and read("SELECT COUNT(*) AS n, MIN(id) AS first FROM pet")) or rows[1] != {"n": ROWS, "first": 100 + rows[0]["n"]}:
            wrong.append((key, rows, nodes[0].state(f"w--m{key}")))
    return wrong, f"of {key} matches, these were wrong or never filled: {wrong}"


run(story)
