#!/usr/bin/env python3
"""weather.py SEED SECONDS NODES [clocks] [disks] [usual] [WORDS OF storm.py]: core-1's storm, with more faults and more requests.

`clocks` and `disks` choose among its own faults, and `usual` takes the storm's. It adds writes and reads by PostgreSQL's protocol,
and a world whose publishes are checked against the edition that then answers.
"""
from machines import *
import bisect, pickle, random, uuid
from unittest import mock
import check
with mock.patch("rig.isolate"), mock.patch("rig.run"):  # The storm starts as it is imported.
    import storm
from storm import RECORD, Play, ask, new_call, now, rest


def dated():
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


async def postgres(rig):
    link = None
    while await rest(0.05):
        call = None
        try:
            async with asyncio.timeout(random.choice([2, 45])):
                link = link or await Postgres.open(random.choice(rig.nodes), "w", rig.token)
                if random.random() < 0.4:
                    began, (error, _, rows) = now(), await link.run(["SELECT n FROM head"], random.random() < 0.5)
                    error or RECORD["heads"].append((began, int(rows[0])))
                    continue
                call = new_call(rig, "postgres", 13)
                error, tags, _ = await link.run(["UPDATE head SET n = n + 1", f"UPDATE purse SET zone = {call['b'] % 4} WHERE id = {call['a']}",
                    f"INSERT INTO journal (op, kind, a, b, session, at, sheet) VALUES ({call['op']}, 13, {call['a']}, {call['b']}, 0, 0, 0)"]
                    + ["INSERT INTO head VALUES (0, 0)"] * (call["op"] % 10 == 0), random.random() < 0.5)
                # The answer has no position, so a success is checked here.
                call["answers"].append(("refused" if error and error[0] != "08007" else "unknown", None, None, now(), error and error[0], error))
                error or RECORD["written"].append((now(), call["op"], tags))
                if random.random() < 0.02:
                    link = link.writer.close()
        except (OSError, EOFError):
            call and call["answers"].append(("unknown", None, None, now(), 0, None))
            link = link and link.writer.close()


def edition(rig, number):
    """Each edition differs in the text that it answers with."""
    return open(rig.module(1, "../core-4/edition"), "rb").read().replace(b"EDITION-000000", b"EDITION-%06d" % number)


async def editor(rig):
    while await rest(0.6):
        it = dict(number=len(RECORD["editions"]) + 1, sent=now(), answers=[])
        RECORD["editions"].append(it)
        it["key"] = key = random.choice([None, dated(), dated()])
        for _ in range(8 if key else 1):
            code, answer = await ask(random.choice(rig.nodes), "POST", "worlds/press/publish", edition(rig, it["number"]), rig.token, key, random.choice([0.05, 1, 30, 30]))
            it["answers"].append((code, answer.get("position"), answer.get("error")))
            if code not in (0, 503, 504) and random.random() < 0.6:
                break
            await asyncio.sleep(random.random())


async def subscriber(rig):
    while await rest(0.03):
        code, it = await ask(random.choice(rig.nodes), "POST", "worlds/press/call/which", {}, rig.token, seconds=1)
        code == 200 and RECORD["which"].append((it["position"], int(it["value"][8:])))


def check_more(record):
    counts, broken = check_usual(record)

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    # A nearly full disk fails calls that the model would run, and a failed call keeps its log lines (WEAK-10).
    cramped = {(it[1], op) for op, call in record["calls"].items() for it in call["answers"] if it[0] == "failed" and "nearly full" in str(it[5])}
    ops = {op for _, op in cramped}
    for evidence in broken.pop("ORD-1 a failure is the model's", []):
        evidence[0]["op"] in ops or broken["ORD-1 a failure is the model's"].append(evidence)
    lines, name = [(it["at"], it["op"]) for it in record["w"] if it["kind"] == 16], "DUR-1 log lines are those of commits"
    broken.pop(name, None), counts.pop(name, None)
    ops |= {op for op, call in record["calls"].items() if cramped and any(it[0] == "unknown" for it in call["answers"]) or cramped and not call["answers"]} - {it[1] for it in lines}
    for _, position, got in record["logs"]:
        if got := [it for it in got if it[1] not in ops]:
            owe(name, got == [it for it in lines if got[0][0] <= it[0] <= position], position, got[-3:])
    ids = {it["op"]: it["id"] for it in record["w"] if it["kind"] == 13}
    for _, op, tags in record["written"]:
        owe("PG-WRITE confirmed writes last", op in ids and tags == ["UPDATE 1", "UPDATE 1", "INSERT 0 1"], op, tags)
    seen = sorted([(at, ids.get(op, 0)) for at, op, _ in record["written"]] + [(it[8], it[3]) for it in record["views"]])
    highest = [0, *itertools.accumulate((it[1] for it in seen), max)]
    for began, n in record["heads"]:
        owe("PG-READ reads are fresh", highest[bisect.bisect(seen, (began, 0))] <= n <= len(record["w"]), began, n)
    switches = [(0, 0)] + sorted((it["at"], int(it["edition"][8:])) for it in record["switches"])
    for it in record["editions"]:
        mine, codes = [at for at, number in switches if number == it["number"]], [x[0] for x in it["answers"]]
        owe("PUB-ONCE a publish runs at most once", len(mine) < 2, it, mine)
        for code, position, _ in it["answers"]:
            code == 200 and owe("PUB-AT a publish is live where it said", mine[:1] == [position], it, mine)
        {0, 200, 504} & set(codes) or owe("PUB-REFUSED a refused publish is never live", not mine, it, mine)
        mine and owe("PUB-FIRST a retry gets the first outcome", not {400, 409, 422} & set(codes), it, mine)
    for position, number in record["which"]:
        owe("UPG-1 a call runs the module of its position", switches[bisect.bisect(switches, (position, 0)) - 1][1] == number, position, number)
    return counts, broken


def faults(rig):
    dice, end = random.Random(storm.SEED), now() + storm.SECONDS
    nap = lambda: time.sleep(dice.choice([0.3, 1, 2.5, 4, 7, 12]))
    kinds = "stall stall-two stall-kill full full-two full-restart full-power power blackout".split() * ("clocks" not in WORDS)
    kinds += "clock clock-start clock-all clock-back".split() * ("disks" not in WORDS)
    dice.shuffle(kinds)
    for fault in itertools.cycle(kinds):
        if now() > end or CONTROL:
            return time.sleep(max(0, end - now()))
        name = next((it for node in rig.nodes if (it := node.status().get("primary"))), "a")
        voters = rig.voters().get("w", "abc")
        x, y, z = dice.sample(sorted(rig.nodes, key=lambda it: it.name not in voters)[:3], 3)
        if dice.random() < 0.6:
            x, y, z = sorted([x, y, z], key=lambda it: it.name != name)
        error = dice.choice([-400_000, -3600, -45, 3600, 400_000])
        say(fault, x, y, "primary", name, error)
        match fault:
            case "stall": stall(x)
            case "stall-two": stall(x), stall(y)
            case "stall-kill": stall(x), nap(), y.kill().start()
            case "full": fill(x), time.sleep(4)
            case "full-two": fill(x), fill(y), time.sleep(6)
            case "full-restart": fill(x), nap(), x.kill().start()
            case "full-power": fill(x), fill(y), nap(), cut_power(x), x.start()
            case "power": cut_power(x)
            case "blackout": cut_power(*rig.nodes)
            case "clock": set_clock(x, error), nap(), y.ask("POST", "/v1/worlds/w/failover")
            case "clock-start": x.kill(), set_clock(x, error), x.start(), time.sleep(2), [y.ask("POST", "/v1/worlds/w/failover") for _ in range(3)]
            case "clock-all": [set_clock(it, error) for it in rig.nodes], nap(), y.ask("POST", "/v1/worlds/w/failover")
            case "clock-back": cut_power(*rig.nodes), [(set_clock(it, -abs(error)), it.start()) for it in rig.nodes]
        nap()
        if fault.startswith("clock"):
            say("  ahead by", [it["time"] // 10**6 - int(time.time()) for it in z.sql("SELECT time FROM journal WHERE kind = 0 ORDER BY id DESC LIMIT 1")[1].get("rows", [])],
                [line for line in x.metrics() if "clock" in line and line[0] != "#"][:3])
        for node in rig.nodes:
            mend(node), set_clock(node, 0)
            node.process and not node.is_running() and RECORD["unreadable"].append(f"{fault}: {node} exited: {node.log()[-400:]}")
            node.is_running() or node.start()
        took = until(lambda: all(it.is_ready() for it in rig.nodes), 45)
        RECORD["faults"].append((fault, took))
        if not took:
            return say([(it.state(), it.ask("GET", "/v1/ready")) for it in rig.nodes])
        time.sleep(dice.random() * 2)


async def play(rig):
    node = rig.nodes[0]
    rig.must("world", "create", "press")
    answer = node.ask("POST", "/v1/worlds/press/publish", edition(rig, 0), 30)
    need(answer[0] == 200, answer)

    async def more():
        await asyncio.gather(*[job(rig) for job in (postgres, postgres, postgres, postgres, editor, editor, subscriber)])
        await asyncio.sleep(3)
        RECORD["switches"] = node.sql("SELECT * FROM switch", "press", 20)[1]["rows"]
    try:
        await asyncio.gather(play_usual(rig), more())
    finally:
        Play.is_on = False
        [mend(it) for it in rig.nodes]


def spoil(path):
    load = lambda: pickle.load(open(path, "rb"))
    live = lambda r: next(it for it in r["editions"] if [x[0] for x in it["answers"]] == [200])
    spoilers = check.spoilers() | {
        "PG-WRITE": lambda r: r["written"].append((0, -1, [])),
        "PG-READ": lambda r: r["heads"].append((r["heads"][-1][0], r["heads"][-99][1])),
        "PUB-ONCE": lambda r: r["switches"].append({**r["switches"][0], "at": 1 << 60}),
        "PUB-AT": lambda r: live(r)["answers"].append((200, 1, None)),
        "PUB-REFUSED": lambda r: live(r).update(answers=[(503, None, None)]),
        "PUB-FIRST": lambda r: live(r)["answers"].append((409, None, None)),
        "UPG-1": lambda r: r["which"].append((r["which"][-1][0], 0)),
    }
    honest, caught = check_more(load())[1], {}
    print("broken as recorded:", {name: str(it[:2])[:400] for name, it in honest.items()}, flush=True)
    for promise, spoiler in spoilers.items():
        spoiler(record := load())
        caught[promise] = any(promise.split()[0] in it.replace(",", "").split() and len(cases) > len(honest[it]) for it, cases in check_more(record)[1].items())
    print("caught:", caught)
    sys.exit(0 if all(caught.values()) else 2)


check_usual, play_usual = check.check, storm.storm
if __name__ == "__main__":
    # With $SPOIL, it spoils that record, which $KEEP keeps, to show that each check can fail.
    "SPOIL" in os.environ and spoil(os.environ["SPOIL"])
    isolate()
    check.check, storm.storm, Node.__init__ = check_more, play, equip
    storm.faults = storm.faults if "usual" in WORDS else faults
    run(storm.story)
