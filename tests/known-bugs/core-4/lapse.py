#!/usr/bin/env python3
"""lapse.py SEED SECONDS NODES [WORDS OF sleepers.py]: repeats keyed calls of every age, in worlds that sleep, through faults. Give it over 700 seconds.

Each world also has an import whose first part waits for almost seven minutes.
"""
from machines import *
import collections, random, threading, uuid
import sleepers
from sleepers import OVER, RECORD, now, rest

WORLDS, CALLS, IMPORTS = ["w0", "w1", "w2", "w3"], [], []


def player(rig, world, tokens):
    mine = []
    while rest(0.15 if world < "w2" else 1):
        if not mine or random.random() < 0.4:
            is_dated, lead = random.random() < 0.6, random.choice([0, 0, -20, 200])
            key = uuid.UUID(int=int((now() + lead) * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)) if is_dated else uuid.uuid4()
            mine.append(dict(op=next(rig.numbers), world=world, who=random.choice(list(tokens)), key=str(key), is_dated=is_dated, sent=now(), answers=[]))
            CALLS.append(it := mine[-1])
        else:
            it = random.choice([x for x in mine if 570 < now() - x["sent"] < 700 and random.random() < 0.5] or mine)
        code, answer = random.choice(rig.nodes).ask("POST", f"/v1/worlds/{world}/call/act", dict(op=it["op"], kind="write", to="", ms=0), 5, it["key"], tokens[it["who"]])
        it["answers"].append((code, answer.get("position"), now() - it["sent"]))


def importer(rig, world):
    def step(path, id):
        key = str(uuid.uuid4())
        return until(lambda: random.choice(rig.nodes).ask("POST", f"/v1/worlds/{world}/import/plot/{path}", dict(id=id, visits=0), 5, key)[0] == 200, 25, 0.2)
    if step("part?id=1&after=0", 1000) and not OVER.wait(380):
        IMPORTS.append(step("apply?id=1&after=1", 1001))


def story(rig):
    node = rig.found(flags=["--sleep-after-ms", "500", "--repair-grace-ms", "6000"], prepare=lambda it: it.flags.extend(["--zone", it.name]))[0]
    [rig.join(it, "--zone", it) for it in "defgh"[:sleepers.COUNT - 3]]
    [rig.must("publish", rig.module(1, "./camp"), "--world", it) for it in WORLDS]
    tokens = dict(owner=rig.token, guest=node.ask("POST", "/v1/guest")[1]["token"], issued=node.ask("POST", "/v1/tokens/backend", dict(worlds=["w*"], write=True))[1]["token"])
    threads = [threading.Thread(target=job, args=(rig, it, *more), daemon=True) for it in WORLDS for job, *more in [(player, tokens), (importer,)]]
    [it.start() for it in threads]
    sleepers.burst = lambda *_: None
    sleepers.faults(rig), OVER.set(), [it.join() for it in threads]
    runs, counts, broken = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    [runs[it["op"]].append(it["at"]) for world in WORLDS for it in node.sql("SELECT * FROM note", world, 20)[1]["rows"]]

    def owe(promise, fact, it):
        counts[promise] += 1
        fact or broken[promise].append(it)

    for it in CALLS:
        lasts = it["is_dated"] or it["who"] != "guest"
        lasts and owe("RUN-16 a dated key, or an administrator's, runs once", len(runs[it["op"]]) < 2, it)
        owe("RUN-2 a receipt lasts ten minutes", len({x[1] for x in it["answers"] if x[0] == 200 and x[2] < 600}) < 2, it)
        owe("DUR-2 acknowledged calls last", {x[1] for x in it["answers"] if x[0] == 200} <= set(runs[it["op"]]), it)
        [owe("RUN-16 only a guest's old dated key expires", x[2] > 580 and it["is_dated"] and it["who"] == "guest", it) for x in it["answers"] if x[0] == 410]
        owe("RUN-8 an honest key is taken", all(x[0] in (0, 200, 307, 410, 429, 503, 504) for x in it["answers"]), it)
    [owe("WIRE-12 parts wait for seven minutes", it, it) for it in IMPORTS]
    [owe("LIVE-2 ready within 30 s", took and took < 30, fault) for fault, took in RECORD["faults"]]
    say(len(CALLS), "keys; retries after ten minutes:", collections.Counter((it["who"], it["is_dated"], x[0]) for it in CALLS for x in it["answers"] if x[2] > 600))
    say("plain keys that ran again:", sum(len(it) > 1 for it in runs.values()))
    [print(f"{count:9} {promise}", *broken.get(promise, [])[:3]) for promise, count in sorted(counts.items())]
    return broken, f"broken: {sorted(broken)}"


isolate()
run(story)
