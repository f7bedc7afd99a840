#!/usr/bin/env python3
"""flicker.py SECONDS [lone] [behind]: reads while copies drop their states and load them again, which B1110 and B1113 are about.

Worlds sleep at once, and a fourth node's read copies come and go. With `lone`, one voter pauses and another reboots, so local reads
wake copies whose syncs are answered late. With `behind`, a node keeps falling so far behind that it fetches snapshots
while its reads wait. No read may be stale or wrong, and no node may panic.
"""
from machines import *
import collections, random, threading

WORLDS, ROWS, OVER = [f"w{it}" for it in range(10)], 30_000, threading.Event()
COSTLY = "SELECT COUNT(*) AS n FROM purse WHERE gold <> 1 AND zone <> 9 AND id <> 99" + "".join(f" AND (gold <> {1000 + it} OR zone <> {it})" for it in range(10 * ("lone" in WORDS)))


def story(rig):
    nodes = rig.found(flags=["--sleep-after-ms", "300" if WORDS[1:] else "1", "--gateways", "3", "--view-actors", "2", "--snapshot-log-bytes", "4096"])
    for world in WORLDS:
        rig.publish(world)
        need(nodes[0].ask("POST", f"/v1/worlds/{world}/import/purse", "".join(json.dumps(dict(id=it, zone=2, gold=0)) for it in range(100, 84 + ROWS)), 30)[0] == 200, "no import")
    reader, counts, wrong, known = rig.join("d", "--reader"), collections.Counter(), [], dict.fromkeys(WORLDS, 0)
    guest = nodes[0].ask("POST", "/v1/guest")[1]["token"]

    def ask(world, node, kind):
        floor, path = known[world], f"/v1/worlds/{world}"
        code, it = {
            "write": lambda: node.act(next(rig.numbers), world=world, seconds=12),
            "latest": lambda: node.sql(COSTLY, world, 12, token=random.choice([guest, None])),
            "local": lambda: node.ask("POST", f"{path}/sql?freshness=local", COSTLY, 12, token=random.choice([guest, None])),
            "mistaken": lambda: node.ask("POST", f"{path}/sql?freshness=local", "SELECT * FROM nothing", 12),
        }.get(kind, lambda: node.ask("GET", f"{path}/{kind}", seconds=12))()
        counts[kind, code] += 1
        if code == 200 and (kind != "local" and it["position"] < floor or it.get("rows", [{"n": ROWS}]) != [{"n": ROWS}]) or code not in (0, 200, 307, 429, 503, 504, 400 * (kind == "mistaken")):
            wrong.append((kind, node, world, floor, code, str(it)[:200]))
        if code in (0, 503):
            counts[kind, it["error"]["message"][:90]] += 1
        known[world] = max(known[world], it.get("position") or 0)

    def volley(world, at, kinds, span):
        threads = [threading.Thread(target=lambda *it: (time.sleep(random.random() * span), ask(world, *it)), args=(random.choice(at), it)) for it in kinds]
        [it.start() for it in threads], [it.join() for it in threads]

    def play(world):
        while not OVER.wait(random.choice([0, 0.002, 0.01, 0.05, 0.2, 0.6, 2.5])):
            random.random() < 0.5 and ask(world, random.choice(nodes), "write")
            random.random() < 0.1 and nodes[0].ask(random.choice(["PUT", "DELETE"]), f"/v1/worlds/{world}/copies/{reader}")
            volley(world, rig.nodes, random.choices("latest latest local logs outside failed-timers mistaken".split(), k=4), 0.01)

    end = time.monotonic() + int(WORDS[0])
    threads = [threading.Thread(target=play, args=(it,)) for it in WORLDS * ("lone" not in WORDS)]
    [it.start() for it in threads]
    while time.monotonic() < end and all(it.is_running() for it in rig.nodes):
        time.sleep(1.5)
        if "behind" in WORDS:
            x, y = random.sample(nodes, 2)
            x = random.choice([x, reader])
            x.pause() if random.random() < 0.5 else rig.cut([x])
            for world in WORLDS[:3] * 12:
                known[world] = max(known[world], y.act(next(rig.numbers), world=world, pad="x" * 300_000)[1].get("position") or 0)
            time.sleep(1)
            volleys = [threading.Thread(target=volley, args=(it, [x], "latest logs outside failed-timers".split() * 12, 0.8)) for it in WORLDS[:3]]
            [it.start() for it in volleys], time.sleep(0.1), rig.cut(), x.resume(), [it.join() for it in volleys]
        if "lone" in WORDS:
            x, y, z = random.sample(nodes, 3)
            time.sleep(1.5), y.pause(), z.power_off().start(), time.sleep(4)
            volleys = [threading.Thread(target=volley, args=(it, [x], ["local"] * 6 + ["mistaken", "latest"], 0.05)) for it in WORLDS]
            [it.start() for it in volleys], time.sleep(random.uniform(0, 0.7)), y.resume(), [it.join() for it in volleys]
            rig.await_ready(), [ask(it, x, "write") for it in WORLDS]
    OVER.set(), [it.join() for it in threads]
    say(sorted(counts.items(), key=str))
    wrong += [line for it in rig.nodes for line in it.log().splitlines() if "panicked" in line]
    return wrong, f"{len(wrong)} wrong: {wrong[:5]}"


isolate()
run(story)
