#!/usr/bin/env python3
"""births.py SEED SECONDS NODES [rolling] [large] [disks]: records worlds and matches that are made, used, published to and deleted amid brief faults.

It is expected to show no bug. One template is published to all the time, and another is deleted and made again. Every publish has a
module of its own, so the nodes keep forgetting some. `rolling` begins on $REPRISE_OLD, `large` pads modules to 3 MiB, and `disks`
also stalls and cuts the power of real disks. Each run ends by spoiling its record, to show that the checks can fail.
"""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../core-4")
from machines import *
import collections, copy, pickle, random, re, threading, uuid

SEED, SECONDS, COUNT = map(int, WORDS[:3])
RECORD = dict(calls=[], reads=[], publishes=[], births=[], terms=[], primaries=set(), rows={}, troubles=[], faults=[])
WORLDS, OVER, now = [f"w{it}" for it in range(8)], threading.Event(), time.monotonic
DID_NOT_RUN = (400, 403, 404, 409, 412, 413, 428, 429, 503)


def edition(rig, number):
    padding = random.Random(number).randbytes(3 << 20 if "large" in WORDS and number % 3 == 0 else 40_000)
    size = bytes((len(padding) + 2) >> it & 127 | 128 * (it < 21) for it in (0, 7, 14, 21))
    return rig.stamp.replace(b"EDITION-000000", b"EDITION-%06d" % number) + b"\0" + size + b"\1p" + padding


def ask(rig, method, path, body=None, tries=1, nonce=None, **more):
    """The last answer, and whether every try was said not to have run."""
    is_refused = True
    for _ in range(tries):
        code, answer = random.choice(rig.nodes).ask(method, f"/v1/worlds{path}", body, 12, headers={"Reprise-Nonce": nonce} if nonce else {}, **more)
        is_refused &= code in DID_NOT_RUN or "Refused" in str(answer)
        if code not in (0, 307, 429, 503, 504):
            break
        time.sleep(0.1)
    return code, answer, is_refused


def call(rig, world, tries=4):
    op, sent = next(rig.numbers), now()
    code, it, is_refused = ask(rig, "POST", f"/{world}/call/act", {"op": op}, tries, key=str(uuid.uuid4()))
    RECORD["calls"].append(dict(world=world, op=op, sent=sent, ended=now(), code=code, position=it.get("position"), edition=it.get("value"), is_refused=is_refused, error=it.get("error")))


def read(rig, world):
    sent, (code, it, _) = now(), ask(rig, "POST", f"/{world}/sql", "SELECT COUNT(*) AS n FROM note")
    RECORD["reads"].append(dict(world=world, sent=sent, ended=now(), code=code, position=it.get("position"), n=code == 200 and it["rows"][0]["n"], error=it.get("error")))


def keep_rows(rig, world):
    code, it, _ = ask(rig, "POST", f"/{world}/sql", "SELECT * FROM note ORDER BY id", 300)
    RECORD["rows"].update({world: it["rows"]}) if code == 200 else RECORD["troubles"].append((world, "cannot be read", code, it))


def publish(rig, world, number):
    RECORD["publishes"].append(it := dict(world=world, edition=f"EDITION-{number:06}", sent=now(), ended=1e18))
    code, answer, _ = ask(rig, "POST", f"/{world}/publish", edition(rig, number), 300, key=str(uuid.uuid4()))
    it.update(ended=now()) if code == 200 else RECORD["troubles"].append((world, "publish", code, answer))


def player(rig, world):
    while not OVER.wait(random.random() * (0.4 if world == "t" else 0.1)):
        random.choice([call, read, read])(rig, world)


def publisher(rig, world):
    while not OVER.wait(random.random()):
        publish(rig, world, next(rig.editions))


def rollouts(rig):
    while not OVER.wait(1):
        number, path = next(rig.editions), f"{rig.folder}/rollout.wasm"
        open(path, "wb").write(edition(rig, number))
        RECORD["publishes"] += (all := [dict(world=it, edition=f"EDITION-{number:06}", sent=now(), ended=1e18) for it in WORLDS])
        for _ in range(8):
            code, text = rig.command("publish", path, "--world", "w*", "--soak", 0, at=random.sample(rig.nodes, COUNT))
            if code == 0:
                [it.update(ended=now()) for it in all]
                break
            say("rollout:", text[-250:])
        else:
            return RECORD["troubles"].append(("rollout", text))


def use(rig, world, nonce=None):
    [random.choice([call, call, read])(rig, world) for _ in range(random.choice([2, 6]))]
    keep_rows(rig, world)
    random.random() < 0.8 and ask(rig, "DELETE", f"/{world}", tries=3, nonce=nonce)


def host(rig, template):
    while not OVER.wait(random.random() * 0.2):
        key, answers = f"m{next(rig.numbers)}", []
        RECORD["births"].append(it := dict(world=f"{template}--{key}", template=template, sent=now(), answers=answers))
        party = [threading.Thread(target=lambda: answers.append((*ask(rig, "PUT", f"/{template}/matches/{key}", tries=random.choice([1, 1, 2])), now()))) for _ in range(random.choice([1, 1, 3]))]
        [x.start() for x in party], [x.join() for x in party]
        for _, answer, *_ in [x for x in answers if x[0] == 200][:1]:
            use(rig, it["world"], answer["nonce"])


def founder(rig):
    while not OVER.wait(random.random() * 0.5):
        publish(rig, world := f"n{next(rig.numbers)}", max(1, RECORD["publishes"] and int(RECORD["publishes"][-1]["edition"][8:])))
        use(rig, world)


def reviver(rig):
    """`u` has one row, which is that of its present life. No match can be made between two lives."""
    while not OVER.is_set():
        publish(rig, "u", 1)
        op, key = next(rig.numbers), str(uuid.uuid4())
        ask(rig, "POST", "/u/call/act", {"op": op}, 300, key=key)
        RECORD["terms"].append(it := dict(op=op, began=now(), ended=1e18))
        code, row, _ = ask(rig, "PUT", "/u/template?expire_after_s=0", tries=300)
        OVER.wait(random.random() * 3)
        if code != 200 or ask(rig, "DELETE", "/u", tries=300, nonce=row["nonce"])[0] not in (200, 404):
            return say("the second template is given up", row)
        it.update(ended=now()), OVER.wait(random.random())


def monitor(rig, node):
    while not OVER.wait(0.02):
        it = node.status(random.choice([*WORLDS, *(it["world"] for it in RECORD["births"][-8:])]))
        it.get("role") == "primary" and RECORD["primaries"].add((it["nonce"], it["epoch"], it["node"]))


def faults(rig):
    dice, end, old = random.Random(SEED), now() + SECONDS, [it for it in rig.nodes if it.program != rig.program]
    while now() < end or old:
        time.sleep(dice.uniform(0.2, 2))
        x, y = dice.sample(rig.nodes, 2)
        fault = dice.choice("kill stop reboot reboot wipe pause pause cut cut pair bridge two kill-all blackout".split() + ["drain"] * 2 * (COUNT > 3) + ["stall", "power"] * 3 * ("disks" in WORDS))
        fault = "upgrade" if old and dice.random() < 0.6 else "none" if CONTROL else fault
        match fault:
            case "upgrade": old.pop().stop().program = rig.program
            case "kill" | "stop" | "wipe" | "pause": getattr(x, fault)()
            case "reboot": x.power_off()
            case "two": x.pause(), y.power_off()
            case "cut": rig.cut([x])
            case "pair": rig.cut([x, y])
            case "bridge": rig.cut([x], [y])
            case "kill-all": [it.kill() for it in rig.nodes]
            case "blackout": cut_power(*rig.nodes) if "disks" in WORDS else [it.power_off() for it in rig.nodes]
            case "stall": stall(x)
            case "power": cut_power(x)
            case "drain": y.ask("PUT", f"/v1/nodes/{x}/drain"), time.sleep(4), until(lambda: y.ask("DELETE", f"/v1/nodes/{x}/drain")[0] == 200, 30)
        time.sleep(dice.choice([0, 0.2, 1, 3]))
        rig.cut()
        for node in rig.nodes:
            mend(node)
            node.process and not node.is_running() and RECORD["troubles"].append(f"{node} exited: {node.log()[-400:]}")
            node.resume() if node.is_running() else node.start()
        waiting = set(rig.nodes)
        RECORD["faults"].append((fault, took := until(lambda: not waiting.difference_update([it for it in waiting if it.is_ready()]) and not waiting, 45)))
        say(fault, x, y, took, *(it.ask("GET", "/v1/ready") for it in waiting))
        if not took:
            return


def check(record):
    counts, broken, seen, published = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    rows, notes = record["rows"], collections.defaultdict(list)
    [notes[it["op"]].append(it) for world in rows for it in rows[world] if it["here"] == world]
    [seen[it["world"]].append(it) for it in record["calls"] + record["reads"] if it["code"] == 200]
    [published[it["world"]].append(it) for it in record["publishes"]]
    known = lambda it: max((x["position"] for x in seen[it["world"]] if x["ended"] < it["sent"]), default=0)
    editions = lambda world, sent, ended: (max((x["edition"] for x in published[world] if x["ended"] < sent), default=""), max(x["edition"] for x in published[world] if x["sent"] < ended))
    births = {it["world"]: it for it in record["births"]}
    for it in record["calls"] + record["reads"]:
        owe("an announced world exists", it["code"] in (0, 200, 307, 429, 503, 504), it)
        if it["world"] not in rows:
            continue
        if "op" in it:
            ran = notes[it["op"]]
            owe("a call runs at most once", len(ran) < 2, it, ran)
            it["is_refused"] and owe("a refused call did not run", not ran, it)
        if it["code"] != 200:
            continue
        owe("positions only rise", it["position"] >= known(it) + ("op" in it), it, known(it))
        if "op" not in it:
            owe("a read is of its position", it["n"] == sum(x["at"] <= it["position"] or x["here"] != it["world"] for x in rows[it["world"]]), it)
            continue
        owe("an acknowledged call lasts", [(x["at"], x["edition"]) for x in ran] == [(it["position"], it["edition"])], it, ran)
        birth = births.get(it["world"])
        least, most = editions(birth["template"], birth["sent"], it["ended"]) if birth else editions(it["world"], it["sent"], it["ended"])
        owe("the edition is the published one", least <= it["edition"] <= most, it, least, most)
    for world, it in births.items():
        owe("a party gets one match", len({x[1]["nonce"] for x in it["answers"] if x[0] == 200}) < 2, it)
        it["answers"] and all(x[2] for x in it["answers"]) and owe("a refused match is not made", world not in record["listed"], it)
        if world not in rows:
            continue
        inherited, ended = [x for x in rows[world] if x["here"] != world], min(x[3] for x in it["answers"] if x[0] == 200)
        if it["template"] == "u":
            lives = [[x["op"]] for x in record["terms"] if x["began"] < ended and x["ended"] > it["sent"]]
            owe("a match is of a template that lived then", [x["op"] for x in inherited] in lives, it, inherited, lives)
        else:
            owed = {x["op"] for x in seen["t"] if "op" in x and x["ended"] < it["sent"]}
            owe("a match has its template's writes", inherited == rows["t"][:len(inherited)] and owed <= {x["op"] for x in inherited}, it)
    [owe("one primary in an epoch", count == 1, it) for it, count in collections.Counter(it[:2] for it in record["primaries"]).items()]
    [owe("ready within 45 s", took, fault) for fault, took in record["faults"]]
    owe("no node exits, and every world serves", not record["troubles"], record["troubles"][:4])
    return counts, broken


def spoil(honest):
    done = lambda r, kind: [it for it in r[kind] if it["code"] == 200 and it["world"] == "w0"]
    spoilers = {
        "an acknowledged call lasts": lambda r: r["rows"]["w0"].clear(),
        "a call runs at most once": lambda r: r["rows"]["w0"].extend(r["rows"]["w0"]),
        "positions only rise": lambda r: done(r, "reads")[-1].update(position=1),
        "a read is of its position": lambda r: done(r, "reads")[0].update(n=-1),
        "the edition is the published one": lambda r: done(r, "calls")[-1].update(edition=""),
        "a match has its template's writes": lambda r: r["rows"]["t"].pop(0),
    }
    for promise, spoiler in spoilers.items():
        spoiler(record := copy.deepcopy(RECORD))
        need(len(check(record)[1][promise]) > len(honest.get(promise, [])), f"the check that {promise} cannot fail")


def story(rig):
    sys.modules["rig"].__file__, home = __file__, sys.modules["rig"].__file__
    rig.stamp, sys.modules["rig"].__file__ = open(rig.module(1, "stamp"), "rb").read(), home
    new, rig.editions = rig.program, itertools.count(2)
    rig.program = os.environ["REPRISE_OLD"] if "rolling" in WORDS else new
    rig.found(flags=["--repair-grace-ms", "4000", "--sleep-after-ms", "1000"])
    [rig.join(it) for it in "defgh"[:COUNT - 3]]
    rig.program = new
    [publish(rig, it, 1) for it in (*WORLDS, "t")], call(rig, "t"), rig.must("world", "template", "t", "--expire-after", 0)
    jobs = [(player, it) for it in (*WORLDS, "t")] + [(host, it) for it in "ttttuu"] + [(monitor, it) for it in rig.nodes]
    jobs += [(publisher, "t"), (rollouts,), (founder,), (founder,), (reviver,)]
    threads = [threading.Thread(target=job, args=(rig, *more), daemon=True) for job, *more in jobs]
    [it.start() for it in threads]
    faults(rig), OVER.set()
    [it.join() for it in threads], [keep_rows(rig, it) for it in (*WORLDS, "t")]
    RECORD["listed"] = rig.voters()
    stuck = [it for it in RECORD["listed"] if it != "u" and ask(rig, "POST", f"/{it}/sql", "SELECT COUNT(*) AS n FROM note", 3)[0] not in (200, 404)]
    say(len(RECORD["listed"]), "worlds are left, and these do not answer:", stuck)
    # A match cannot be filled once its template has gone.
    RECORD["troubles"] += [(it, [node.state(it) for node in rig.nodes]) for it in stuck if not it.startswith("u--")]
    lines = [line for it in rig.nodes for line in it.log().splitlines()]
    RECORD["troubles"] += [it for it in lines if "panicked" in it or "differs" in it]
    pickle.dump(RECORD, open(f"{rig.folder}/record", "wb"))
    say(collections.Counter(re.sub(r"\d+", "N", it[28:170]) for it in lines if "ERROR" in it).most_common(6))
    say({it: len(RECORD[it]) for it in RECORD}, collections.Counter((it["template"], x[0]) for it in RECORD["births"] for x in it["answers"]))
    counts, broken = check(RECORD)
    for promise, count in sorted(counts.items()):
        print(f"{count:9} {promise}", *([f"BROKEN {len(broken[promise])}: {str(broken[promise][:2])[:1500]}"] if promise in broken else []))
    spoil(broken)
    return broken, f"broken: {sorted(broken)}"


isolate()
Node.__init__ = equip if "disks" in WORDS else Node.__init__
run(story)
