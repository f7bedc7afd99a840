#!/usr/bin/env python3
"""sleepers.py SEED SECONDS NODES [rolling] [wild] [disks] [clocks] [brisk]: records worlds that sleep, and matches that expire, through faults.

It covers timers of every kind, messages, webhooks, read copies that come and go, and every kind of read that names a position.
`rolling` begins on $REPRISE_OLD, `wild` overlaps faults, `disks` cuts power to real disks, and `brisk` has worlds sleep at once.
`clocks` has one clock or all leap before each fault.
Each run ends by spoiling its record, to show that the checks can fail.
"""
from machines import *
import bisect, collections, copy, hmac, pickle, random, re, threading, uuid

SEED, SECONDS, COUNT = map(int, WORDS[:3] or (1, 60, 3))
RECORD = dict(calls={}, reads=[], notes={}, plots={}, failed={}, matches={}, faults=[], calm=[], troubles=[], voters={}, slow=[], began=0)
WORLDS, EXPIRY, OVER, LULL, now = [f"w{it}" for it in range(16)], 5, threading.Event(), threading.Event(), time.time
COUNTING, ANSWERED = "SELECT COUNT(*) AS n FROM note", (0, 200, 307, 429, 503, 504)


def rest(seconds):
    OVER.wait(random.choice([0.01, seconds * random.random(), seconds * random.random() * 3]))
    until(lambda: not LULL.is_set(), 60)
    return not OVER.is_set()


def call(rig, world, kind):
    op, key = next(rig.numbers), str(uuid.uuid4())
    body = dict(op=op, kind=kind, to=random.choice(WORLDS), ms=random.randrange(100, 3000) if kind == "beat" or "--" in world else random.randrange(12_000))
    RECORD["calls"][op] = it = dict(body, world=world, sent=now(), answers=[])
    for _ in range(12):
        node, seconds = random.choice(rig.nodes), random.choice([0.3, 8, 8])
        if kind == "hook":
            code, answer = node.ask("POST", f"/v1/worlds/{world}/webhooks/hook", str(op), seconds, headers={"Seal": hmac.new(b"secret", b"%d" % op, "sha256").hexdigest()})
        else:
            code, answer = node.ask("POST", f"/v1/worlds/{world}/call/act", body, seconds, key)
        it["answers"].append((code, answer.get("position"), answer.get("value"), now(), answer.get("error")))
        if code == 404 or code == 200 and random.random() < 0.8:
            return code
        time.sleep(0.2)


def read(rig, world, kind=None, node=None):
    kind, node, began = kind or random.choice("latest latest local local logs failed-timers outside".split()), node or random.choice(rig.nodes), now()
    if kind in ("latest", "local"):
        code, it = node.ask("POST", f"/v1/worlds/{world}/sql" + "?freshness=local" * (kind == "local"), COUNTING, 8)
    else:
        code, it = node.ask("GET", f"/v1/worlds/{world}/{kind}", seconds=8)
    RECORD["reads"].append(dict(world=world, kind=kind, sent=began, ended=now(), code=code, position=it.get("position"), node=node.name,
                                n=it["rows"][0]["n"] if it.get("rows") else None, error=it.get("error")))
    return code


def player(rig, world):
    while rest(0.8 if "brisk" in WORDS else 2):
        kinds = ["write"] * 8 + ["post", "post", "hook", "hook"] + ["plan", "doom", "beat", "job"] * (world < "w3")
        read(rig, world) if random.random() < 0.55 else call(rig, world, random.choice(kinds))
        [read(rig, world) for _ in range(random.choice([0, 1, 3]))]


def host(rig):
    while rest(1):
        key = f"m{next(rig.numbers)}"
        call(rig, "t", "write")
        began = now()
        for _ in range(20):
            asked, (code, _) = now(), random.choice(rig.nodes).ask("PUT", f"/v1/worlds/t/matches/{key}", seconds=8)
            if code == 200 or time.sleep(0.3):
                break
        else:
            continue
        RECORD["matches"][world := f"t--{key}"] = dict(began=began, asked=asked)
        # Some requests come just as it expires.
        for pause in (0, 0, random.uniform(0, EXPIRY), random.uniform(EXPIRY - 1, EXPIRY + 1), 0):
            OVER.wait(pause)
            if (read(rig, world, random.choice(["latest", "local"])) if random.random() < 0.5 else call(rig, world, random.choice(["write", "post"]))) == 404:
                break


def monitor(rig):
    """A status must not keep a match."""
    while not rig.is_done:
        for world in list(RECORD["matches"])[-6:]:
            random.choice(rig.nodes).ask("GET", f"/v1/worlds/{world}/status", seconds=1)
        time.sleep(1)


def copier(rig):
    while rest(0.3):
        random.choice(rig.nodes).ask(random.choice(["PUT", "DELETE"]), f"/v1/worlds/{random.choice(WORLDS[3:6])}/copies/{random.choice(rig.nodes)}")


def burst(rig, nodes, act):
    threads = [threading.Thread(target=lambda *it: (time.sleep(random.random() * 2), act(*it)), args=(world, node), daemon=True) for world in WORLDS for node in nodes]
    [it.start() for it in threads]


def recover(rig, fault):
    rig.cut()
    for node in rig.nodes:
        mend(node)
        node.process and not node.is_running() and RECORD["troubles"].append(f"{node} exited: {node.log()[-400:]}")
        node.resume() if node.is_running() else node.start()
    is_ready = lambda node: (it := node.ask("GET", "/v1/ready"))[0] == 200 or node.program != rig.program and "being deleted" in str(it)
    RECORD["faults"].append((fault, took := until(lambda: all(map(is_ready, rig.nodes)), 60)))
    return took or say([(it, it.ask("GET", "/v1/ready")) for it in rig.nodes])


def faults(rig):
    dice, end = random.Random(SEED), now() + SECONDS
    old = [it for it in rig.nodes if it.program != rig.program]
    while (now() < end or old) and not CONTROL:
        began = now()
        time.sleep(dice.uniform(1, 7))
        if is_lull := dice.random() < 0.5:
            LULL.set(), time.sleep(3)
        RECORD["calm"].append((began, now()))
        x, y, z = dice.sample(rig.nodes, 3)
        fault = dice.choice("kill stop reboot wipe old pause cut bridge kill-all blackout lone lone".split() + ["drain", "zone"] * (COUNT > 3) + ["stall", "power"] * ("disks" in WORDS) + ["kill-all", "blackout"] * 3 * ("clocks" in WORDS))
        fault = "upgrade" if old else "wild" if "wild" in WORDS else fault
        say(fault, x, y, "after a lull" * is_lull, "asleep:", sum(int(line.split()[-1]) for it in rig.nodes for line in it.metrics() if line.startswith("reprise_world_asleep")))
        if "clocks" in WORDS:
            # Clocks that are all ahead at a reboot are KN-6.
            are_all = fault in ("kill", "stop", "kill-all", "pause", "cut", "bridge") and dice.random() < 0.7
            error = dice.choice([3600, 10**6] if are_all else [-10**6, -3600, 3600, 10**6])
            [set_clock(it, error) for it in (rig.nodes if are_all else [x])], say("  clocks", error, "all" * are_all), time.sleep(dice.choice([0, 1]))
        match fault:
            case "upgrade":
                old.pop().stop().program = rig.program
                RECORD["began"] = now() + 15
            case "kill" | "stop" | "wipe" | "pause": getattr(x, fault)()
            case "reboot": x.power_off()
            case "old":
                x.pause(), time.sleep(0.1), shutil.copytree(x.data, f"{x.disk}/image"), x.resume(), LULL.clear(), time.sleep(3)
                x.wipe(), os.rename(f"{x.disk}/image", x.data)
            case "cut": rig.cut([x])
            case "bridge": rig.cut([x], [y])
            case "kill-all": [it.kill() for it in rig.nodes]
            case "blackout": cut_power(*rig.nodes) if "disks" in WORDS else [it.power_off() for it in rig.nodes]
            case "zone": [it.power_off() for it in rig.nodes if it.flags == x.flags]
            case "stall": stall(x)
            case "power": cut_power(x)
            case "drain":
                say(rig.command("node", "drain", x.name, seconds=60)[0], until(lambda: y.ask("DELETE", f"/v1/nodes/{x}/drain")[0] == 200, 30))
            case "lone":
                # Local reads wake copies that have no quorum, which returns while they wait.
                getattr(y, dice.choice(["pause", "kill"]))(), z.power_off().start(), time.sleep(4)
                burst(rig, [x] * 3, lambda world, node: read(rig, world, "local", node))
            case "wild":
                for node, step in zip(dice.choices(rig.nodes, k=10), dice.choices(["kill", "stop", "power_off", "cut"], k=10)):
                    rig.cut([node]) if step == "cut" else getattr(node, step)() if node.process else node.start()
                    dice.random() < 0.3 and LULL.clear()
                    time.sleep(dice.choice([0, 0.1, 0.5, 2]))
        dice.random() < 0.5 and LULL.clear()
        time.sleep(0 if fault == "upgrade" else dice.choice([0.1, 1, 4, 9][:2 if fault == "lone" else 4]))
        burst(rig, [z], lambda world, _: call(rig, world, "write"))
        LULL.clear()
        if not recover(rig, fault):
            return
        if "clocks" in WORDS:
            time.sleep(4), [set_clock(it, 0) for it in rig.nodes]
            error < 0 and RECORD["slow"].append((RECORD["calm"][-1][1], now() + 1))
    time.sleep(max(0, end - now()))


def check(record):
    counts, broken, notes, seen = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    calls, reads = record["calls"], record["reads"]
    for world, rows in record["notes"].items():
        own = [it for it in rows if it["here"] == world]
        [notes[it["op"], it["what"]].append(it) for it in own]
        [owe("TIME-1 time rises", x["time"] <= y["time"] and x["at"] < y["at"], x, y) for x, y in itertools.pairwise(own)]
    [seen[it["world"]].append((x[3], x[1])) for it in calls.values() for x in it["answers"] if x[1]]
    [seen[it["world"]].append((it["ended"], it["position"])) for it in reads if it["position"]]
    highest = {world: [0, *itertools.accumulate((x[1] for x in it), max)] for world, it in seen.items() if not it.sort()}
    known = lambda it: highest.get(it["world"], [0])[bisect.bisect(seen[it["world"]], (it["sent"], 0))]
    for op, it in calls.items():
        ran, rang, done, codes = notes[op, "act"], notes[op, "rang"], [x for x in it["answers"] if x[0] == 200], {x[0] for x in it["answers"]}
        owe("OUT-6 a webhook runs once" if it["kind"] == "hook" else "RUN-1 at most once", len(ran) < 2, it, ran)
        owe("FLT-19 sleep changes no answer", codes <= {*ANSWERED, 404 * ("--" in it["world"])}, it)
        codes & {0, 200, 504} or owe("RUN-7 a refused call did not run", not ran, it)
        if done:
            owe("DUR-2 acknowledged calls last", ran and (it["kind"] == "hook" or all(x[1:3] == (ran[0]["at"], ran[0]["id"]) for x in done)), it, ran)
        if not ran:
            owe("ORD-5 what did not run has no effects", not rang and not notes[op, "got"], it)
            continue
        owe("ORD-6 after all that was seen", ran[0]["at"] > known(it), it, ran)
        # The last release has B3503, and one slow clock brings about B3903.
        is_slowed = any(x < it["answers"][-1][3] and it["sent"] < y for x, y in record["slow"])
        is_slowed or it["sent"] < record["began"] or owe("TIME-CALENDAR a call runs at the present time", it["sent"] - 1.5 < ran[0]["time"] / 1e6 < (done[0][3] if done else 1e12) + 1.5, it, ran)
        owe("TIME-4 a timer fires as often as it should", len(rang) == dict(plan=1, job=1, beat=3).get(it["kind"], 0), it, rang)
        for turn, ring in enumerate(rang, 1):
            due = ran[0]["time"] + it["ms"] * 1000 * turn
            owe("TIME-EARLY no timer is early", ring["time"] >= due, it, ran, rang)
            turn == 1 and not is_slowed and owe("TIME-LATE a timer wakes its world", all(min(y, ring["time"] / 1e6) - max(x, due / 1e6) < 4 for x, y in record["calm"]), it, ran, rang)
        if it["kind"] in ("post", "plan"):
            owe("OUT-1 a message runs once, and is confirmed", ([x["here"] for x in notes[op, "got"]], len(notes[op, "delivered"])) == ([it["to"]], 1), it, notes[op, "got"])
    for world, rows in record["notes"].items():
        sources = [(notes[it["op"], "rang"] or notes[it["op"], "act"]) for it in rows if it["what"] == "got"]
        for sender, sent in itertools.groupby(sorted((it[0] for it in sources if it), key=lambda it: it["here"]), lambda it: it["here"]):
            owe("OUT-ORDER messages run in order", (ids := [it["id"] for it in sent]) == sorted(ids), world, sender)
        count = lambda kind: sum(it["what"] == "act" and calls.get(it["op"], {}).get("kind") == kind for it in rows)
        world in record["plots"] and owe("TIME-7 a job visits each row once", record["plots"][world] == {count("job")}, world, record["plots"][world], count("job"))
        world in record["failed"] and owe("TIME-13 failed timers are kept", record["failed"][world] == count("doom"), world, record["failed"][world], count("doom"))
    for it in reads:
        owe("FLT-19 sleep changes no answer", it["code"] in (*ANSWERED, 404 * ("--" in it["world"])), it)
        if it["code"] == 200 and it["kind"] != "local" and (it["kind"] == "latest" or it["sent"] > record["began"]):
            owe(f"ORD-8 reads are fresh: {it['kind']}", it["position"] >= known(it), it, known(it))
        if it["n"] is not None:
            owe("ORD-7 a read is of its position", it["n"] == sum(x["at"] <= it["position"] or x["here"] != it["world"] for x in record["notes"].get(it["world"], [])), it)
    for world, it in record["matches"].items():
        held = {x["op"] for x in record["notes"].get(world, [])}
        owe("FLT-17 a match has its template's writes", all(op in held for op, x in calls.items() if x["world"] == "t" and any(y[0] == 200 and y[3] < it["began"] for y in x["answers"])), world)
        uses = [(x["sent"], y[3], y[0]) for x in calls.values() if x["world"] == world for y in x["answers"]]
        uses += [(x["sent"], x["ended"], x["code"]) for x in reads if x["world"] == world and (x["kind"] != "local" or x["code"] == 404)]
        last = max([it["asked"]] + [x[0] for x in uses if x[2] == 200])
        for _, ended, code in uses:
            code == 404 and it["began"] > record["began"] and owe("FLT-18 no match expires early", ended - last >= EXPIRY, world, ended - last, uses)
        owe("FLT-EXPIRY every match expires", world not in record["voters"], world)
    [owe("FLT-15, FLT-9 three voters in three zones", len(it) == 3, world, it) for world, it in record["voters"].items()]
    [owe("LIVE-2 ready within 30 s", took and took < 30, fault, took) for fault, took in record["faults"]]
    owe("LIVE-14 no node exits or panics", not record["troubles"], record["troubles"][:3])
    return counts, broken


def spoil(honest):
    rows = lambda r, what: [it for world in WORLDS for it in r["notes"][world] if it["what"] == what]
    reads = lambda r, kind: [it for it in r["reads"] if it["kind"] == kind and it["code"] == 200]
    twice = lambda r, kind: r["notes"][(it := next(x for x in rows(r, "act") if r["calls"][x["op"]]["kind"] == kind))["here"]].append(it)
    spoilers = {
        "TIME-1": lambda r: rows(r, "act")[3].update(time=0),
        "RUN-1": lambda r: twice(r, "write"),
        "OUT-6": lambda r: twice(r, "hook"),
        "RUN-7": lambda r: r["calls"][rows(r, "act")[0]["op"]].update(answers=[(503, None, None, 0, None)]),
        "DUR-2": lambda r: [it.update(op=0) for it in rows(r, "act")[:5]],
        "ORD-5": lambda r: [it.update(op=0) for it in rows(r, "act")],
        "ORD-6": lambda r: r["calls"][rows(r, "act")[0]["op"]].update(sent=now()),
        "ORD-7": lambda r: reads(r, "local")[0].update(n=10**6),
        "ORD-8": lambda r: [it.update(position=1) for it in reads(r, "logs")[-9:]],
        "TIME-CALENDAR": lambda r: [it.update(time=it["time"] - 10**8) for it in rows(r, "act")],
        "TIME-4": lambda r: rows(r, "rang")[0].update(op=0),
        "TIME-EARLY": lambda r: rows(r, "rang")[0].update(time=0),
        "TIME-LATE": lambda r: [it.update(time=1 << 60) for it in rows(r, "rang")],
        "TIME-7": lambda r: r["plots"]["w0"].add(-1),
        "TIME-13": lambda r: r["failed"].update(w0=-1),
        "OUT-1": lambda r: rows(r, "got")[0].update(op=0),
        "OUT-ORDER": lambda r: [it.reverse() for it in r["notes"].values()],
        "FLT-17": lambda r: r["notes"][next(iter(r["matches"]))].clear(),
        "FLT-18": lambda r: (r.update(began=0), r["reads"].append(dict(r["reads"][0], world=next(iter(r["matches"])), code=404, n=None, position=None))),
        "FLT-EXPIRY": lambda r: r["voters"].update({next(iter(r["matches"])): "abc"}),
    }
    cases = lambda broken, promise: sum(len(it) for name, it in broken.items() if name.split()[0] == promise)
    for promise, spoiler in spoilers.items():
        spoiler(record := copy.deepcopy(RECORD))
        need(cases(check(record)[1], promise) > cases(honest, promise), f"the check of {promise} cannot fail")
    say("caught all", len(spoilers), "spoilt records")


def story(rig):
    new, module, archive, rig.is_done = rig.program, rig.module(1, "./camp"), f"{rig.folder}/archive", False
    rig.program = os.environ["REPRISE_OLD"] if "rolling" in WORDS else new
    zone = lambda name: ["--zone", f"z{ord(name) % 3}"]
    flags = ["--archive", archive, "--archive-interval", "1s", "--repair-grace-ms", "6000", "--sleep-after-ms", "50" if "brisk" in WORDS else "500"]
    node = rig.found(flags=flags, prepare=lambda it: it.flags.extend(zone(it.name)))[0]
    [rig.join(it, *zone(it)) for it in "defgh"[:COUNT - 3]]
    for world in (*WORLDS, "t"):
        rig.must("world", "create", world), rig.must("publish", module, "--world", world)
        for path, body in ("senders/*", ""), ("secrets/seal", "secret"), ("webhooks/hook", dict(scheme="hmac-sha256:seal", secret="seal")):
            need(until(lambda: any(it.ask("PUT", f"/v1/worlds/{world}/{path}", body, 10)[0] == 200 for it in rig.nodes), 30), path)
    rig.must("world", "template", "t", "--expire-after", EXPIRY), rig.await_ready()
    rig.program = new
    jobs = [(player, it) for it in WORLDS] + [(host,)] * 4 + [(copier,)] * (COUNT > 3)
    threads = [threading.Thread(target=job, args=(rig, *more), daemon=True) for job, *more in [*jobs, (monitor,)]]
    [it.start() for it in threads]
    try:
        faults(rig)
    finally:
        OVER.set(), LULL.clear(), [mend(it) for it in rig.nodes]
    began = now()
    [it.join() for it in threads[:-1]], time.sleep(20)
    until(lambda: not any("--" in it for it in rig.voters()), 40, 1)
    RECORD["calm"].append((began, now()))
    # A world that was repaired while a zone was away stays where it is for two minutes.
    zones = lambda: {world: {zone(x)[1] for x in it} for world, it in rig.voters().items()}
    say("zones apart after", until(lambda: all(len(it) == 3 for it in zones().values()), 180, 2))
    RECORD["voters"], rig.is_done = zones(), True
    for world in (*WORLDS, "t", *RECORD["matches"]):
        if "--" in world:
            text = rig.command("--json", "sql", "SELECT * FROM note ORDER BY id", "--world", world, "--at", "latest", "--archive", archive)[1]
            lines = [json.loads(it) for it in text.splitlines() if it.startswith("{")]
            RECORD["notes"][world] = [row for it in lines for row in it.get("rows", [it]) if "op" in row]
            RECORD["notes"][world] or say(world, text)
            continue
        node = next(it for it in rig.nodes if it.status(world).get("votes"))
        RECORD["notes"][world] = node.sql("SELECT * FROM note ORDER BY id", world, 20)[1]["rows"]
        RECORD["plots"][world] = {it["visits"] for it in node.sql("SELECT * FROM plot", world, 20)[1]["rows"]}
        RECORD["failed"][world] = node.ask("GET", f"/v1/worlds/{world}/failed-timers", seconds=20)[1]["count"]
    lines = [line for it in rig.nodes for line in it.log().splitlines()]
    RECORD["troubles"] += [it for it in lines if "panicked" in it or "differs" in it]
    pickle.dump(RECORD, open(f"{rig.folder}/record", "wb"))
    say(collections.Counter(re.sub(r"\d+", "N", it[28:150]) for it in lines if "ERROR" in it).most_common(6))
    say(len(RECORD["calls"]), "calls,", len(RECORD["matches"]), "matches;", dict(collections.Counter((it["kind"], it["code"]) for it in RECORD["reads"])))
    counts, broken = check(RECORD)
    for promise, count in sorted(counts.items()):
        print(f"{count:9} {promise}", *([f"BROKEN {len(broken[promise])}: {str(broken[promise][:2])[:1500]}"] if promise in broken else []))
    spoil(broken)
    return broken, f"broken: {sorted(broken)}"


if __name__ == "__main__":
    isolate()
    Node.__init__ = equip if {"disks", "clocks"} & set(WORDS) else Node.__init__
    run(story)
