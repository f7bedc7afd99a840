#!/usr/bin/env python3
"""Checks a record of storm.py against a model of ledger.rs. `check.py RECORD` also spoils the record, to show that each check can fail."""
import bisect, collections, itertools, pickle, sys

QUERIES = ["SELECT * FROM head", "SELECT * FROM purse WHERE zone = 1", "SELECT * FROM purse ORDER BY gold DESC LIMIT 4",
           "SELECT COUNT(*) AS a FROM purse WHERE zone = 2 AND gold <> 0", "SELECT p.* FROM purse p JOIN pet t ON t.purse = p.id WHERE t.id < 8",
           "SELECT id, gold FROM purse WHERE zone < 2", "SELECT * FROM item", "SELECT * FROM sheet",
           "SELECT * FROM pet WHERE purse IN (SELECT id FROM purse WHERE zone = 0)", "SELECT * FROM deed",
           "SELECT * FROM deed WHERE a < 10", "SELECT * FROM deed WHERE a >= 6", "SELECT * FROM toll"]


def matches(query, row):
    """Whether a query has the event of a row of the journal. Queries 10 to 12 have every event between them."""
    return query == 12 if row["id"] % 3 == 0 else {9: True, 10: row["a"] < 10, 11: row["a"] >= 6}.get(query, False)


def answer(state, query, who):
    n, purses, items, pets = state
    rows = [(gold, id, zone) for id, (zone, gold) in enumerate(purses)]
    match query:
        case 0: return {(0, n)}
        case 1: return {it for it in rows if it[2] == 1}
        case 2: return set(sorted(rows)[-4:])
        case 3: return {(sum(it[2] == 2 and it[0] > 0 for it in rows),)}
        case 4: return {rows[purse] for id, purse in pets.items() if id < 8}
        case 5: return {it[:2] for it in rows if it[2] < 2}
        case 6: return {it for it in items.items() if it[1] == who}
        case 8: return {it for it in pets.items() if purses[it[1]][0] == 0}
        case 9 | 10 | 11 | 12: return set()


def sheet(op):
    return frozenset((id, op) for id in range(6 + op % 3) if op)


def check(record):
    counts, broken = collections.Counter(), collections.defaultdict(list)

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    calls, journal = record["calls"], record["w"]
    if "archived" in record:
        owe("BAK-1, BAK-3 the archive has the whole journal", record["archived"][:len(journal)] == journal, len(record["archived"]), len(journal))
    ran = {op: it for op, call in calls.items() for it in reversed(call["answers"]) if it[0] == "ran"}
    purses, items, pets = [(id % 4, 21) for id in range(16)], {}, {}
    states, rows, present, ended, sequences, last = [(0, purses, items, pets)], collections.defaultdict(list), {}, set(), {}, (0, 0)
    for n, row in enumerate(journal, 1):
        kind, a, b, op, session, who = row["kind"], row["a"], row["b"], row["op"], row["session"], int(row["who"] or "0", 16)
        owe("ORD-14 numbers have no gap", row["id"] == n, row)
        owe("ORD-5 a failure leaves no row", kind not in (4, 5, 6), row)
        rows[op, kind if kind in (12, 15, 19) else None].append(row)
        if kind == 13:
            row["at"] = ran[op][1] if op in ran else None
        else:
            owe("TIME-1 time and position rise", row["at"] >= last[0] and row["time"] >= last[1], row, last)
            last = row["at"], row["time"]
        purses = list(purses)
        if kind == 0:
            owe("ORD-1 no purse is overdrawn", purses[a][1] >= 7, row)
            purses[a] = purses[a][0], purses[a][1] - 7
            purses[b] = purses[b][0], purses[b][1] + 7
        elif kind in (1, 13):
            purses[a] = b % 4, purses[a][1]
        elif kind == 2:
            items, pets = items | {a: who}, pets | {a: b}
        elif kind == 8:
            items, pets = ({id: x for id, x in it.items() if id != a} for it in (items, pets))
        if kind in (10, 11):
            owe("TIME-9 arrivals and leavings alternate", (session in present) == (kind == 11) and (kind == 11 or session not in ended), row)
            present.update({session: who}) if kind == 10 else present.pop(session, None)
        elif kind not in (12, 15, 19):
            call = calls.get(op, {})
            owe("ORD-1 what ran was sent", (kind, a, b, session, who) == (call.get("kind"), call.get("a"), call.get("b"), call.get("session", 0), call.get("who", who)), row, call)
            if session:
                owe("TIME-9, TIME-12 no call of an absent or ended session", session in present and session not in ended, row)
                owe("RUN-4 a session's order", call.get("sequence", 0) > sequences.get(session, 0), row)
                sequences[session] = call.get("sequence", 0)
        if kind == 7:
            ended |= {it for it, owner in present.items() if owner == who}
        states.append((n, purses, items, pets))

    # An SQL write that had no answer lies anywhere between its neighbours.
    earliest = list(itertools.accumulate((it["at"] or 0 for it in journal), max))
    latest = list(itertools.accumulate((it["at"] or 1 << 64 for it in reversed(journal)), min))[::-1]
    heads = lambda position: range(bisect.bisect(latest, position), bisect.bisect(earliest, position) + 1)
    imports = sorted([(0, 0)] + [(it[1], op) for op, it in ran.items() if calls[op]["kind"] == 17])
    doubtful = {op for op, it in calls.items() if it["kind"] == 17 and op not in ran and any(x[0] == "unknown" for x in it["answers"])}
    rounds, seen_rounds = {hash(sheet(op)): op for op in [*doubtful, *(it[1] for it in imports)]}, set()

    def owe_sheet(position, op, *evidence):
        seen_rounds.add((position, op or 0))
        owe("RUN-15 an import is whole, and is where it said", op in doubtful or op == imports[bisect.bisect(imports, (position, 1 << 64)) - 1][1], position, op, *evidence)

    seen = sorted([(it[3], it[1]) for it in ran.values()] + [(it[1], it[3]) for it in record["reads"]] + [(it[8], it[2]) for it in record["views"]])
    highest = [0, *itertools.accumulate((it[1] for it in seen), max)]
    known = lambda moment: highest[bisect.bisect(seen, (moment, 0))]

    for op, call in calls.items():
        mine, verdicts = rows.get((op, None), []), {it[0] for it in call["answers"]}
        owe("RUN-1 at most once", len(mine) < 2, call, mine)
        owe("RUN-8 one outcome", len({it[:3] for it in call["answers"] if it[0] in ("ran", "failed")}) < 2, call)
        names = call.get("names") or [None] * len(call["answers"])
        named = list(zip(names, call["answers"]))
        owners = {name for name, it in named if it[0] in ("ran", "failed")}
        # An attempt with no answer may reach the world after later ones.
        claimants = owners or {name for name, it in named if it[0] == "unknown"}
        owe("RUN-8 an honest key is taken", not any(it[4] == 410 or it[4] == 409 and not claimants - {name} for name, it in named), call)
        if len(set(names)) > 1:
            owe("RUN-16 only one name gets a key's outcome", len(owners) < 2, call)
        if call.get("borrows_key"):
            owe("RUN-16 another name may use a key for another request", not any(it[4] == 409 for it in call["answers"]), call)
        owe("WIRE-12 confirmed parts are there", call.get("is_partial") or not any(it[4] == 400 for it in call["answers"]), call)
        if op in ran:
            owe("ORD-6 after all that was seen", ran[op][1] > known(call["sent"]), call)
            if call["kind"] != 17:
                owe("DUR-2 acknowledged calls last", mine and mine[0]["at"] == ran[op][1] and ran[op][2] in (None, mine[0]["id"]), call, mine)
            if "view" in call:
                owe("VIEW-1 effects before the reply", call["view"] >= ran[op][2], call)
        elif "failed" in verdicts or verdicts and "unknown" not in verdicts:
            owe("RUN-6, RUN-7 refused or failed calls leave nothing", not mine, call, mine)
            for it in call["answers"]:
                if it[0] == "failed" and it[1] and call["kind"] not in (4, 5, 6):
                    owe("ORD-1 a failure is the model's", call["kind"] == 0 and any(states[n][1][call["a"]][1] < 7 for n in heads(it[1])), call)
        if call["kind"] in (3, 4, 5, 6):
            rung = rows.get((op, 12), [])
            owe("TIME-4 a timer fires once, and not early", len(rung) == len(mine) and all(it["time"] >= mine[0]["time"] + call["b"] * 100_000 for it in rung), call, rung)
        if call["kind"] == 18:
            fired, every = rows.get((op, 19), []), (call["b"] + 1) * 50_000
            owe("TIME-4 a saved row fires four times", [it["a"] for it in fired] == [0, 1, 2, 3] * len(mine), call, fired)
            for earlier, it in zip([None, *fired], fired if mine else []):
                owe("TIME-4 a saved row keeps its advance", it["b"] > (earlier["b"] if earlier else 0) and it["time"] >= mine[0]["time"] + it["b"], call, fired)
                owe("TIME-4 a saved row does not drift", it["b"] % every == 0, call, fired)
                if earlier and earlier["time"] - mine[0]["time"] - earlier["b"] < 1_000_000:
                    owe("TIME-5 a saved row misses no period", it["b"] == earlier["b"] + every, call, fired)
        if call["kind"] == 9:
            owe("OUT-1 one outcome", len(rows.get((op, 15), [])) == len(mine), call)
    delivered = {it["op"] for it in journal if it["kind"] == 15 and it["a"]}
    sent = [it["op"] for it in journal if it["kind"] == 9]
    owe("OUT-1, OUT-2 messages run once, in order", [it["op"] for it in record["far"]] == [it for it in sent if it in delivered])
    [owe("B402, B407 an accepted sender is not refused", it in delivered, it) for it in sent]
    [owe_sheet(it["at"], it["sheet"], it) for it in journal if it["kind"] != 13]

    for read in record["reads"]:
        began, _, is_fresh, position, query, who, got = read
        is_fresh and owe("ORD-8 reads are fresh", position >= known(began), read)
        if query == 7:
            owe_sheet(position, rounds.get(hash(frozenset(got))), read)
        else:
            owe("ORD-7 reads are the model's", any(answer(states[n], query, who) == got for n in heads(position)), read)
    for began, position, floor in record["welcomes"]:
        owe("ORD-3, ORD-8 welcomes and sockets' queries", position >= max(floor, known(began)), began, position, floor)
    before = {}
    for name, position, what in record["positions"]:
        owe("ORD-3 positions rise", position >= before.get(name, 0), name, position, what, before.get(name))
        before[name] = position
    before, held = {}, {}
    for view in record["views"]:
        name, who, position, n, state, events, is_gap, _, _, minor = view
        owe("VIEW-1 a view is at its position", n in heads(position), view)
        for query, got in state.items():
            if query == 7:
                owe_sheet(position, rounds.get(got), view)
            else:
                owe("VIEW-1 views are the model's", n < len(states) and got == hash(frozenset(answer(states[n], query, who))), query, view)
        due = [] if is_gap else [it for it in journal[before[name]:n] if it["kind"] != 13]
        if not is_gap and minor >= 3:
            owe("VIEW-4, VIEW-6 a view has every event, once and in order", [id for _, id in events] == [it["id"] for it in due], before[name], view)
            for query, id in events:
                owe("VIEW-6 an event comes under a query that matches it", id <= len(journal) and matches(query, journal[id - 1]), query, id)
        elif not is_gap:
            for query in {9, 10, 11, 12} & set(state) & set(held[name]):
                got = [id for it, id in events if it == query]
                owe("VIEW-4, VIEW-6 at minor 2 a query has every event, once", got == [it["id"] for it in due if matches(query, it)], query, before[name], view)
        before[name], held[name] = n, state
    runs = [op for op, _ in itertools.groupby(it[1] for it in sorted(seen_rounds))]
    owe("RUN-15 no import runs twice", len(runs) == len(set(runs)))
    lines = [(it["at"], it["op"]) for it in journal if it["kind"] == 16]
    for _, position, got in record["logs"]:
        got and owe("DUR-1 log lines are those of commits", got == [it for it in lines if got[0][0] <= it[0] <= position], position, got[-3:])
    for position, got in record["pasts"]:
        owe("BAK-4, BAK-13 the archive has each position", got in heads(position), position, got)
    hashes, primaries = {}, {}
    for it in record["statuses"]:
        owe("LIVE-14 no copy stops", it["role"] != "stopped", it)
        pair = it["hash"], it["receipts_hash"]
        it["hash"] and owe("ORD-2 one hash at a position", hashes.setdefault(it["position"], pair) == pair, it)
        it["role"] == "primary" and owe("ORD-4 one primary in an epoch", primaries.setdefault(it["epoch"], it["node"]) == it["node"], it)
    [owe("LIVE-2 ready within 30 s", took and took < 30, fault, took) for fault, took in record["faults"]]
    [owe("LIVE-2, VIEW-18 all is settled and current", not it[1] and it[2] == len(journal), it, len(journal)) for it in record["ends"]]
    owe("TIME-9 only those connected are present", set(present) == {it[3] for it in record["ends"]}, present)
    owe("LIVE-14 no node exits, and every message can be read", not record["unreadable"], *record["unreadable"][:2])
    return counts, broken


def report(record):
    counts, broken = check(record)
    tally = lambda items: dict(collections.Counter(items).most_common(40))
    print(len(record["calls"]), "calls;", tally((it["via"], x[0], x[4]) for it in record["calls"].values() for x in it["answers"]))
    print("views", tally(it[7] for it in record["views"]), "publishes", tally(record["publishes"]), "closings", tally(it[:2] for it in record["closings"]))
    for promise, count in sorted(counts.items()):
        print(f"{count:9} {promise}", *([f"BROKEN {len(broken[promise])}: {str(broken[promise][:2])[:900]}"] if promise in broken else []))
    return broken


def spoilers():
    def put(items, field, change, test=lambda it: True):
        place = next(place for place in range(len(items) // 2, len(items)) if test(items[place]))
        it = items[place]
        items[place] = {**it, field: change(it[field])} if isinstance(it, dict) else (*it[:field], change(it[field]), *it[field + 1:])

    def call(record, via):
        return [it for it in record["calls"].values() if it["via"] == via and [x[0] for x in it["answers"]] == ["ran"]][-20]

    def shared(record):
        return next(it for it in record["calls"].values() if [x[4] for x in it["answers"]] == [200, 409])["answers"]

    def is_varied(view):
        return view[9] == 3 and not view[6] and len({it[0] for it in view[5]}) > 1
    return {
        "DUR-2": lambda r: r["w"].__delitem__(slice(-300, None)),
        "RUN-1": lambda r: r["w"].append({**next(it for it in r["w"] if it["kind"] == 1), "id": len(r["w"]) + 1}),
        "RUN-4": lambda r: call(r, "socket").update(sequence=0),
        "RUN-6": lambda r: put(call(r, "http")["answers"], 0, lambda _: "refused"),
        "RUN-8": lambda r: call(r, "http")["answers"].append(("ran", 1, 1, 1e12, 200, None)),
        "RUN-15": lambda r: put(r["reads"], 6, lambda it: set(list(it)[1:]), lambda it: it[4] == 7 and it[6]),
        "ORD-2": lambda r: r["statuses"].extend([{**it, "hash": "0"} for it in r["statuses"][-9:]]),
        "ORD-3": lambda r: put(r["positions"], 1, lambda it: it // 2),
        "ORD-4": lambda r: r["statuses"].extend([{**it, "node": "z"} for it in r["statuses"][-50:]]),
        "ORD-5": lambda r: put(r["w"], "kind", lambda _: 4),
        "ORD-6": lambda r: call(r, "http").update(sent=1e12),
        "ORD-7": lambda r: put(r["reads"], 6, lambda it: it | {(1,) * 4}, lambda it: it[4] != 7),
        "ORD-8": lambda r: put(r["reads"], 0, lambda it: it + 30, lambda it: it[2]),
        "VIEW-1": lambda r: put(r["views"], 4, lambda it: {**it, 2: 0}),
        "VIEW-6": lambda r: put(r["views"], 5, lambda it: it[1:], lambda it: it[5] and it[7] == "resumed"),
        "VIEW-6 in the queries' order": lambda r: put(r["views"], 5, sorted, lambda it: is_varied(it) and it[5] != sorted(it[5])),
        "VIEW-6 twice": lambda r: put(r["views"], 5, lambda it: it[:1] + it, is_varied),
        "RUN-16": lambda r: shared(r).__setitem__(1, shared(r)[0]),
        "TIME-4 at once": lambda r: put(r["w"], "b", lambda _: 0, lambda it: it["kind"] == 19),
        "BAK-4": lambda r: r["pasts"].append((r["views"][-1][2], 1)),
        "BAK-3": lambda r: r.update(archived=r["w"][:-1]),
        "TIME-1": lambda r: put(r["w"], "time", lambda _: 1, lambda it: it["time"]),
        "TIME-4": lambda r: put(r["w"], "op", lambda _: 0, lambda it: it["kind"] == 12),
        "TIME-9": lambda r: put(r["w"], "kind", lambda _: 10, lambda it: it["kind"] == 11),
        "OUT-1": lambda r: r["far"].reverse(),
        "DUR-1": lambda r: put(r["logs"], 2, lambda it: it + [(1, 1)], lambda it: it[2]),
    }


if __name__ == "__main__":
    load = lambda: pickle.load(open(sys.argv[1], "rb"))
    honest = report(load())
    caught = {}
    for promise, spoil in spoilers().items():
        spoil(record := load())
        caught[promise] = any(promise.split()[0] in it.replace(",", "").split() and it not in honest for it in check(record)[1])
    print("caught:", caught)
    sys.exit(0 if all(caught.values()) else 2)
