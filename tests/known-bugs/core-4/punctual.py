#!/usr/bin/env python3
"""punctual.py [ROUNDS]: prints how late timers fire (TIME-16), and how long a frozen primary holds calls up (LIVE-4), on nodes that batch.

It judges only that each timer fired once and not early, and that each call ran once. The figures depend on the machine.
"""
from machines import *
import collections, datetime, random, threading

isolate()
ROUNDS, ALARM, RING, now = int(WORDS[0]) if WORDS else 5, 3, 12, time.monotonic
os.environ["REPRISE_BATCHING_WORLDS"] = "0"


def micros(time):
    return time if isinstance(time, int) else round(datetime.datetime.fromisoformat(time).timestamp() * 1e6)


def settle(rig, node, kind, b=0):
    op = next(rig.numbers)
    body = {"op": op, "kind": kind, "a": 0, "b": b, "pad": ""}
    need(until(lambda: node.ask("POST", "/v1/worlds/w/call/act", body, 10, f"key-{op}")[0] == 200, 60, 0.005), "a call is not settled")
    return op


def gap_of_a_freeze(rig, acknowledged, is_after_a_queue):
    need(until(lambda: any(it.status().get("role") == "primary" for it in rig.nodes), 30), "no primary")
    primary = next(it for it in rig.nodes if it.status().get("role") == "primary")
    other = next(it for it in rig.nodes if it is not primary)
    if is_after_a_queue:
        subprocess.run("tc qdisc replace dev lo root tbf rate 500kbps burst 16kb latency 300ms mpu 1000".split(), check=True)
        end = now() + 4
        crowd = [threading.Thread(target=until, args=(lambda: acknowledged.append(settle(rig, other, 16)) or now() > end, 60, 0)) for _ in range(16)]
        [it.start() for it in crowd], [it.join() for it in crowd]
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
    for _ in range(10):
        acknowledged.append(settle(rig, other, 16))
    primary.pause()
    began = now()
    acknowledged.append(settle(rig, other, 16))
    gap = now() - began
    primary.resume(), rig.await_ready(), time.sleep(4)
    return round(gap * 1000)


def story(rig):
    nodes, acknowledged, delays = rig.found(), [], {}
    rig.publish(), time.sleep(2)
    for tenths in 15, 3, 1:
        for _ in range(50):
            delays[settle(rig, random.choice(nodes), ALARM, tenths)] = tenths * 100_000
            time.sleep(random.random() * 0.2)
        time.sleep(2)
    for is_after_a_queue in False, True:
        say("ms without a primary,", "after a full network:" if is_after_a_queue else "when calm:", [gap_of_a_freeze(rig, acknowledged, is_after_a_queue) for _ in range(ROUNDS)])

    rows = nodes[0].sql("SELECT op, kind, time FROM journal WHERE op > 0 ORDER BY id", seconds=20)[1]["rows"]
    runs, set_at, late = collections.Counter((it["op"], it["kind"]) for it in rows), {}, collections.defaultdict(list)
    for row in rows:
        if row["kind"] == ALARM:
            set_at[row["op"]] = micros(row["time"])
        elif row["kind"] == RING:
            late[delays[row["op"]]].append(micros(row["time"]) - set_at[row["op"]] - delays[row["op"]])
    for delay, them in late.items():
        them.sort()
        say(f"timers of {delay // 1000} ms are late by: least, median, 90%, most", [them[round(it * (len(them) - 1))] / 1000 for it in (0, 0.5, 0.9, 1)])
    owed = collections.Counter([(op, 16) for op in acknowledged] + [(op, kind) for op in delays for kind in (ALARM, RING)])
    wrong = [*(runs - owed), *(owed - runs), *(("early", it) for them in late.values() for it in them if it < 0)]
    return bool(wrong), f"{len(delays)} timers and {len(acknowledged)} calls; wrong: {wrong[:10]}"


run(story)
