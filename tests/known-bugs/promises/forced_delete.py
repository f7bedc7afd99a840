#!/usr/bin/env python3
"""N10. Two of a world's nodes are down while it is deleted with `--force`, and its name is taken over by a restore.
They are then started again while the directory's voters are paused, and a client keeps calling them."""
import threading, time
from nodes import *

archive = ["--archive", f"{FOLDER}/archive"]
nodes = cluster(6, [*archive, "--archive-interval", "1s", "--repair-grace-ms", "600000"])
named = {it.name: it for it in nodes}
for trial in range(1, 7):
    world = f"w{trial}"
    bank(nodes, world); time.sleep(2.5)
    voters = next(it["voters"] for it in nodes[0].ask("GET", "/v1/worlds")[1]["worlds"] if it["name"] == world)
    away = [named[it] for it in voters if it not in "abc"][:2]
    rest = [it for it in nodes if it not in away]
    if len(away) == 2:
        [it.kill() for it in away]; time.sleep(2)
        must(rest, "world", "delete", world, "--yes", "--force")
        opened = json.loads(must(rest, "restore", "--world", world, "--json", *archive).splitlines()[-1])["opened_at"]
        acknowledged, end = [], time.monotonic() + 6

        def pay(node):
            while time.monotonic() < end:
                status, reply = node.ask("POST", f"/v1/worlds/{world}/call/transfer", {"from": 1, "to": 2, "amount": 1})
                acknowledged.extend([reply["position"]] if status == 200 else []); time.sleep(0.002)
        threads = [threading.Thread(target=pay, args=(it,)) for it in away * 2]
        [it.pause() for it in nodes[:3]]
        [it.start() for it in threads + away]; [it.join() for it in threads]
        [it.wake() for it in nodes[:3]]; until(lambda: all(it.is_ready() for it in nodes), 30); time.sleep(1)
        kept = json.loads(must(rest, "sql", "--world", world, "SELECT balance FROM account WHERE id = 2", "--json").splitlines()[-1])["rows"][0]["balance"] - 1_000_000
        print(f"{world} reopened at position {opened}. Then {len(acknowledged)} transfers were acknowledged, from position {min(acknowledged, default=None)}, and it has {kept}", flush=True)
        if kept < len(acknowledged):
            verdict(True, f"{len(acknowledged) - kept} transfers that were acknowledged after the restore are gone")
    must(nodes, "world", "delete", world, "--yes")
verdict(False, "nothing was lost")
