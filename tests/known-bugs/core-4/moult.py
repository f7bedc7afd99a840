#!/usr/bin/env python3
"""moult.py SEED SECONDS NODES [large] [WORDS OF sleepers.py]: records worlds whose keys, timers, jobs and reducers are converted again and again, through faults.

Quotas come and go, timers and outcomes fail and are put back, and matches are made meanwhile. `reprise subscribe` is the watcher.
`large` has so many rows that most faults strike during a conversion.
Each run ends by spoiling its record, to show that the checks can fail.
"""
from machines import *
import bisect, collections, copy, pickle, random, re, threading, uuid
import sleepers
from sleepers import OVER, RECORD, now, rest

WORLDS, LASTING, HOT = ["w0", "w1", "w2"], 6000, [*range(0, 6000, 251), *range(6000, 6008)]
RECORD.update(views=[], stocks={}, publishes=[], stranded={}, copies=[])
DROPPED = "stock.id stock.gold stock.code stock.grams stock.label stock.slot stock.shelf stock.debt alarm.worth alarm.cents job.sum job.twice"
FORMS = {1: lambda id, gold: dict(id=id, gold=gold), 2: lambda id, gold: dict(code=10**6 - id, grams=gold * 1000, label=f"s{id}"),
         3: lambda id, gold: dict(slot=id % 7, shelf=id // 7, debt=-gold)}
WATCHED = ["SELECT * FROM stock WHERE zone IN (1, 3)", "SELECT COUNT(*) AS n FROM stock WHERE zone > 1 AND zone < 4", "SELECT * FROM deed"]


def plain(row):
    """Its edition, id, zone and gold."""
    return (1, row["id"], row["zone"], row["gold"]) if "id" in row else (2, 10**6 - row["code"], row["zone"], row["grams"] / 1000) if "code" in row \
        else (3, row["shelf"] * 7 + row["slot"], row["zone"], -row["debt"])


def first_stock():
    return {id: (id % 4 if id in HOT else 9, 100) for id in [*range(LASTING), *range(10_000, 120_000 * ("large" in WORDS))]}


def settle(rig, world, method, path, body=None, seconds=20):
    for _ in range(100):
        code, it = random.choice(rig.nodes).ask(method, f"/v1/worlds/{world}/{path}", body, seconds)
        if code not in (0, 307, 429, 503, 504) or time.sleep(0.2):
            return it


def send(rig, it, again=1):
    for _ in range(400):
        code, answer = random.choice(rig.nodes).ask("POST", f"/v1/worlds/{it['world']}/{it['path']}", it["body"], random.choice([0.01, 1, 10, 10]), it["key"], it["token"])
        it["answers"].append((code, answer.get("position"), answer.get("value") or answer.get("affected"), now(), answer.get("error")))
        if code not in (0, 307, 429, 503, 504):
            return
        time.sleep(0.2)


def call(rig, world, what, **more):
    op, edition = next(rig.numbers), random.choice([1, 2, 3])
    body = dict(op=op, what=what, id=random.choice(HOT[-8:] if what == "toggle" else HOT), by=random.randrange(1, 100), to=random.choice(WORLDS)) | more
    it = RECORD["calls"][op] = dict(body, world=world, sent=now(), answers=[], key=str(uuid.uuid4()), path="call/act", body=body, token=random.choice(rig.tokens))
    row = FORMS[edition](it["id"], it["by"])
    if what == "sql":
        column = next(name for name in row if name in ("gold", "grams", "debt"))
        where = " AND ".join(f"{name} = {value!r}" for name, value in row.items() if name != column)
        it.update(path="sql", token=None, body=f"UPDATE stock SET {column} = {column} + ({row[column]}) WHERE {where}", edition=edition)
    elif what == "import":
        it.update(path="import/stock?overwrite=true", token=None, body=row | dict(zone=it["by"] % 4, visits=0), edition=edition)
    send(rig, it)


def player(rig, world):
    while rest(0.05):
        roll, began = random.random(), now()
        if roll < 0.25:
            is_local = roll < 0.08
            code, it = random.choice(rig.nodes).ask("POST", f"/v1/worlds/{world}/sql" + "?freshness=local" * is_local, "SELECT * FROM stock WHERE zone < 4", 8)
            code == 200 and RECORD["reads"].append(dict(world=world, sent=began, ended=now(), is_local=is_local, position=it["position"], rows=set(map(plain, it["rows"]))))
        elif roll < 0.35:
            old = RECORD["calls"].get(random.randrange(len(RECORD["calls"]) + 1))
            old and old["sent"] > now() - 400 and send(rig, old)
        else:
            call(rig, world, "job" if roll > 0.996 else random.choice("add add move toggle plan plan beat post post sql sql import import jam".split()))


def publisher(rig, world):
    unused = "stock12,stock13,stock21,stock23,stock31,stock32,alarm,job,alarm21,job21"
    while rest(1):
        path = f"/v1/worlds/{world}/publish?destroy={DROPPED.replace(' ', ',')}&allow_unused={unused}&reuse=*"
        code, it = random.choice(rig.nodes).ask("POST", path, open(rig.module(edition := random.choice([1, 2, 3]), "./moult"), "rb").read(), random.choice([0.2, 15, 15]))
        RECORD["publishes"].append((world, edition, code, it.get("position"), it.get("error", {}).get("message")))


def put_back(rig, world):
    failed = settle(rig, world, "GET", "failed-timers")
    ids = [it["id"] for it in failed["timers"] if not it["obstacle"]]
    ids and settle(rig, world, "POST", "failed-timers/retry", dict(ids=ids))
    outside = settle(rig, world, "GET", "outside")
    outcomes = [it["id"] for it in outside["failed"]][:64]
    outcomes and settle(rig, world, "POST", "outbox/retry", dict(ids=outcomes))
    RECORD["stranded"][world] = [it for it in failed["timers"] if it["obstacle"]]
    return not ids and not outcomes and not outside["requests"]


def operator(rig, world):
    while rest(0.7):
        put_back(rig, world)
        if random.random() < 0.15:
            random.choice(rig.nodes).ask("PUT", f"/v1/worlds/{world}/quota?bytes=100000"), time.sleep(random.random()), settle(rig, world, "DELETE", "quota")


def read_notes(rig, world):
    return settle(rig, world, "POST", "sql", "SELECT * FROM note ORDER BY n")["rows"]


def host(rig):
    """A match is asked for all in one query, since its timers go on."""
    while rest(2):
        key, began = f"m{random.getrandbits(32)}", now()
        if "name" in (settle(rig, "w0", "PUT", f"matches/{key}") or {}):
            it = settle(rig, f"w0--{key}", "POST", "sql", "SELECT * FROM stock WHERE zone < 4")
            notes = settle(rig, f"w0--{key}", "POST", "sql", "SELECT MAX(at) AS at FROM note WHERE here = 'w0'")
            "rows" in it and "rows" in notes and RECORD["copies"].append(dict(world="w0", sent=began, at=notes["rows"][0]["at"] or 0, rows=len(it["rows"])))


def watch(rig, world, token):
    path, urls = f"{rig.folder}/watch{len(RECORD['views'])}.log", [it.url for it in rig.nodes]
    RECORD["views"].append(dict(world=world, is_guest=token != rig.token, path=path))
    random.shuffle(urls)
    return subprocess.Popen([rig.program, "--json", "subscribe", *WATCHED, "--world", world, "--url", ",".join(urls)],
                            env={**os.environ, "REPRISE_TOKEN": token}, stdout=open(path, "w"), stderr=subprocess.STDOUT)


def check(record):
    counts, broken, notes = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    calls = record["calls"]
    [notes[it["op"], it["what"]].append(it) for rows in record["notes"].values() for it in rows]
    done = {op: x for op, it in calls.items() for x in it["answers"] if x[0] == 200}
    for world, rows in record["notes"].items():
        steps = rows + [dict(it, at=done[op][1], affected=done[op][2]) for op, it in calls.items() if it["world"] == world and op in done and it["what"] in ("sql", "import")]
        steps.sort(key=lambda it: it["at"])
        stock, edition = {id: it for id, it in first_stock().items() if id in HOT}, 1
        states, positions = [(1, dict(stock))], [it["at"] for it in steps]
        owe("ORD-14 numbers have no gap", [it["n"] for it in rows] == list(range(1, len(rows) + 1)), world)
        for it in steps:
            what, id, by, old = it["what"], it["id"], it["by"], stock.get(it["id"])
            edition = it["edition"] if what == "switch" else edition
            owe("UPG-1 all runs under the module of its position", it["edition"] == edition, it)
            "seen" in it and owe("ORD-1 a reducer sees the model's rows", it["seen"] == (old and old[1]), it, old)
            what == "sql" and owe("ORD-1 a write counts the model's rows", it["affected"] == [int(bool(old))], it)
            if what == "toggle":
                stock.pop(id) if old else stock.update({id: (id % 4, by)})
            elif what == "import":
                stock[id] = by % 4, by
            elif old and what not in ("plan", "beat", "job", "swept", "switch", "jam", "delivered"):
                stock[id] = (by % 4, old[1]) if what == "move" else (old[0], old[1] + by)
            states.append((edition, dict(stock)))

        def at(position, zones=range(4), is_guest=False):
            edition, stock = states[bisect.bisect(positions, position)]
            return {(edition, id, *it) for id, it in stock.items() if it[0] in zones and not (is_guest and (edition, it[0]) == (2, 3))}
        owe("UPG-3 every row is kept", {it[1]: it[2:] for it in record["stocks"][world]} == first_stock() | stock, world)
        seen = sorted([(x[3], x[1]) for it in calls.values() if it["world"] == world for x in it["answers"] if x[0] == 200])
        highest = [0, *itertools.accumulate((it[1] for it in seen), max)]
        known = lambda it: highest[bisect.bisect(seen, (it["sent"], 0))]
        for it in (it for it in record["reads"] if it["world"] == world):
            owe("ORD-7 reads are the model's", it["rows"] == at(it["position"]), world, it["position"], it["rows"] ^ at(it["position"]))
            it["is_local"] or owe("ORD-8 reads are fresh", it["position"] >= known(it), it)
        for it in (it for it in record["copies"] if it["world"] == world):
            owe("FLT-17 a match has its template's writes", not any(it["at"] < x["at"] <= known(it) for x in rows), it)
        [owe("PUB-AT a publish is live where it said", states[bisect.bisect(positions, it[3])][0] == it[1], it) for it in record["publishes"] if it[0] == world and it[2] == 200]
        for view in (it for it in record["views"] if it["world"] == world):
            held, count, event, last, updates = set(), None, None, 0, []
            for line in view["lines"]:
                it = json.loads(line) if line.startswith('{"position') or '"change"' in line else None
                "reloaded" in line and updates.append(None)
                it and (updates[-1].append(it) if updates and updates[-1] and updates[-1][0]["position"] == it["position"] else updates.append([it]))
            for update in updates:
                if not update:
                    event = None
                    continue
                owe("ORD-3 a view's position rises", update[0]["position"] >= last, view["path"], last)
                last = update[0]["position"]
                for it in update:
                    if it["change"] == "event":
                        event and owe("VIEW-6 every event, once", it["row"]["n"] == event + 1, view["path"], it, event)
                        event = it["row"]["n"]
                    elif it["change"] == "result":
                        count = it["rows"][0]["n"] if it["rows"] else None
                    else:
                        row = plain(it["row"])
                        held = {x for x in held if x[:2] != row[:2]} | ({row} if it["change"] != "delete" else set())
                expected = at(last, (1, 3), view["is_guest"])
                owe("VIEW-1 views are the model's", (held, count) == (expected, len(at(last, (2, 3), view["is_guest"]))), view["path"], last, count, held ^ expected)
            owe("VIEW-18 every view catches up", event == len(rows), view["path"], event, len(rows), view["lines"][-1:])
    stranded = {it["row"]["op"] for timers in record["stranded"].values() for it in timers if it["table"] == "job" and "changed the keys" in it["obstacle"]}
    for op, it in calls.items():
        what, ran, codes = it["what"], notes[op, it["what"]], [x[0] for x in it["answers"]]
        final = {(x[0], x[1], str(x[2])) for x in it["answers"] if x[0] not in (0, 307, 429, 503, 504)}
        # Before revision 7 a request that does not fit leaves no receipt.
        final -= {x for x in final if x[0] == 400 and len(final) > 1 and it["sent"] < record["began"]}
        owe("RUN-8 one outcome for a key", len(final) == 1 and 409 not in codes, it)
        if what in ("sql", "import"):
            continue
        owe("RUN-1, DUR-2 a call ran once if it said so", [(x["at"], str(x["n"]), x["id"], x["by"]) for x in ran] == [(x[1], str(x[2]), it["id"], it["by"]) for x in [done.get(op)] if x], it, ran)
        effects = {name: [(x["here"], x["id"], x["by"]) for x in notes[op, name]] for name in ("rang", "swept", "got", "delivered", "refused", "unknown")}
        own = [(it["world"], it["id"], it["by"])] * len(ran)
        owe("TIME-4, TIME-13 a timer takes effect as often as it should", effects["rang"] == own * dict(plan=1, beat=3).get(what, 0), it, effects)
        what == "job" and owe("TIME-7 a job visits each row once", effects["swept"] == [(it["world"], 0, LASTING * (LASTING + 1) // 2)] * (len(ran) - (op in stranded)), it, effects)
        what == "post" and owe("OUT-1, OUT-2 a message has one true outcome", effects["delivered"] + effects["refused"] == own and not effects["unknown"]
                               and effects["got"] == [(it["to"], *x[1:]) for x in effects["delivered"]], it, effects)
    [owe("LIVE-2 ready within 30 s", took and took < 30, fault, took) for fault, took in record["faults"]]
    owe("LIVE-14 no node exits or panics", not record["troubles"], record["troubles"][:3])
    return counts, broken


def spoil(honest):
    row = lambda r, what: next(it for it in r["notes"]["w0"] if it["what"] == what)
    spoilers = {
        "ORD-1": lambda r: row(r, "add").update(seen=-1),
        "ORD-7": lambda r: r["reads"][-1]["rows"].pop(),
        "UPG-1": lambda r: row(r, "add").update(edition=4),
        "UPG-3": lambda r: r["stocks"]["w0"].pop(),
        "RUN-1": lambda r: row(r, "add").update(op=0),
        "RUN-8": lambda r: r["calls"][row(r, "add")["op"]]["answers"].append((422, 1, None, 0, None)),
        "TIME-4": lambda r: row(r, "rang").update(op=0),
        "OUT-1": lambda r: row(r, "got").update(op=0),
        "VIEW-1": lambda r: r["views"][0].update(lines=[it for it in r["views"][0]["lines"] if '"delete"' not in it]),
        "VIEW-6": lambda r: r["views"][0]["lines"].extend([it for it in r["views"][0]["lines"] if '"event"' in it][-1:]),
    }
    cases = lambda broken, promise: sum(len(it) for name, it in broken.items() if name.split()[0].strip(",") == promise)
    for promise, spoiler in spoilers.items():
        spoiler(record := copy.deepcopy(RECORD))
        need(cases(check(record)[1], promise) > cases(honest, promise), f"the check of {promise} cannot fail")
    say("caught all", len(spoilers), "spoilt records")


def story(rig):
    [rig.module(it, "./moult") for it in (1, 2, 3)]
    new, rig.program = rig.program, os.environ["REPRISE_OLD"] if "rolling" in WORDS else rig.program
    flags = ["--repair-grace-ms", "6000", "--sleep-after-ms", "100", "--snapshot-log-bytes", "100000"]
    node = rig.found(flags=flags, prepare=lambda it: it.flags.extend(["--zone", f"z{ord(it.name) % 3}"]))[0]
    [rig.join(it, "--zone", f"z{ord(it) % 3}") for it in "defgh"[:sleepers.COUNT - 3]]
    rig.tokens = [rig.token, node.ask("POST", "/v1/guest")[1]["token"]]
    for world in WORLDS:
        rig.must("publish", rig.module(1, "./moult"), "--world", world), settle(rig, world, "PUT", "senders/w1"), settle(rig, world, "PUT", "senders/w0")
        rows = [json.dumps(dict(id=id, zone=it[0], gold=it[1], visits=0)) for id, it in first_stock().items()]
        [need("position" in settle(rig, world, "POST", "import/stock", "".join(rows[it:it + 20_000])), "the rows") for it in range(0, len(rows), 20_000)]
    rig.must("world", "template", "w0", "--expire-after", 8), settle(rig, "w0", "DELETE", "senders/w1"), rig.await_ready()
    rig.program = new
    watchers = [watch(rig, world, token) for world in WORLDS[:2] for token in rig.tokens]
    jobs = [(job, it) for it in WORLDS for job in (player, player, player, publisher, operator)] + [(host,)]
    threads = [threading.Thread(target=job, args=(rig, *more), daemon=True) for job, *more in jobs]
    [it.start() for it in threads]
    sleepers.burst = lambda *_: None
    try:
        sleepers.faults(rig)
        OVER.set(), sleepers.LULL.clear(), [it.join() for it in threads]
        [(settle(rig, it, "DELETE", "quota"), call(rig, it, "jam", by=99)) for it in WORLDS]
        is_idle = lambda world: put_back(rig, world) and not any(settle(rig, world, "POST", "sql", f"SELECT * FROM {it}")["rows"] for it in ("alarm", "job"))
        say("idle after", until(lambda: all(map(is_idle, WORLDS * 2)), 60, 0.5))
        time.sleep(3), [call(rig, it, "add") for it in WORLDS], time.sleep(3)
    finally:
        OVER.set(), [mend(it) for it in rig.nodes], [it.kill() for it in watchers]
    for world in WORLDS:
        RECORD["notes"][world] = read_notes(rig, world)
        RECORD["stocks"][world] = list(map(plain, settle(rig, world, "POST", "sql", "SELECT * FROM stock")["rows"]))
    [it.update(lines=open(it["path"]).read().splitlines()) for it in RECORD["views"]]
    lines = [line for it in rig.nodes for line in it.log().splitlines()]
    RECORD["troubles"] += [it for it in lines if "panicked" in it or "differs" in it]
    pickle.dump(RECORD, open(f"{rig.folder}/record", "wb"))
    tally = lambda items: collections.Counter(re.sub(r"\d{4,}", "N", str(it))[:150] for it in items).most_common(25)
    say(tally(it[28:] for it in lines if "ERROR" in it)[:6]), say("publishes", tally(it[2::2] for it in RECORD["publishes"]))
    say(len(RECORD["calls"]), "calls", tally((x[0], x[4] and x[4]["message"][:70]) for it in RECORD["calls"].values() for x in it["answers"]))
    say("notes", tally(it["what"] for rows in RECORD["notes"].values() for it in rows), "stranded", tally(x["obstacle"] for it in RECORD["stranded"].values() for x in it))
    counts, broken = check(RECORD)
    for promise, count in sorted(counts.items()):
        print(f"{count:9} {promise}", *([f"BROKEN {len(broken[promise])}: {str(broken[promise][:2])[:1800]}"] if promise in broken else []))
    spoil(broken)
    return broken, f"broken: {sorted(broken)}"


if __name__ == "__main__":
    isolate()
    Node.__init__ = equip if {"disks", "clocks"} & set(WORDS) else Node.__init__
    run(story)
