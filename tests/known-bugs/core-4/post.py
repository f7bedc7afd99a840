#!/usr/bin/env python3
"""post.py SEED SECONDS NODES [loss] [long] [expiry]: records messages, HTTP calls, deletions, forks and matches through faults, and checks the record.

`loss` has no deletions, forks or matches. It wipes two of a world's voters, and accepts the loss.
With `long`, each fault outlasts the grace period. With `expiry`, many matches are sent messages just as they expire.
Each run ends by spoiling its record, to show that the checks can fail.
"""
from machines import *
import collections, copy, http.server, pickle, random, threading, uuid

SEED, SECONDS, COUNT = map(int, WORDS[:3] or (1, 60, 3))
RECORD, now, OVER = dict(calls={}, worlds={}, copies=[], requests=[], forced=set(), harmed={}, faults=[], exits=[], guests=[]), time.monotonic, threading.Event()
SENDERS, TARGETS = ["s0", "s1", "s2"], ["s0", "s1", "s2", "r0", "r1"]


class Shop(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        RECORD["requests"].append((int(self.rfile.read(int(self.headers["Content-Length"]))), self.headers["Idempotency-Key"]))
        self.send_response(random.choice([200, 200, 200, 503])), self.send_header("Content-Length", "0"), self.end_headers()

    def log_message(self, *_):
        pass


def insist(rig, *words, enough="\0"):
    for _ in range(60):
        code, text = rig.command(*words, at=random.sample(rig.nodes, COUNT), seconds=60)
        if code == 0 or enough in text:
            return text
        say("   ", *words[:5], "->", text[-220:])
        time.sleep(1)
    raise NoScene(f"{words}: {text}")


def send(rig, world, to):
    op, key = next(rig.numbers), str(uuid.uuid4())
    RECORD["calls"][op] = call = dict(op=op, world=world, to=to, sent=now(), answers=[])
    # A key means nothing to a later world of the name.
    for _ in range(1 if world[0] == "r" else 4):
        code, it = random.choice(rig.nodes).ask("POST", f"/v1/worlds/{world}/call/send", dict(op=op, to=to), random.choice([0.3, 2]), key)
        call["answers"].append((code, it.get("position"), it.get("value"), now()))
        if code in (200, 422):
            break


def sender(rig):
    while not OVER.wait(0.03):
        send(rig, random.choice(SENDERS[:3] * 6 + SENDERS[-2:] * 3 + ["r0", "r1"]), random.choice(TARGETS[:6] + TARGETS[-2:]))


def read(rig, world):
    rows = []
    for _ in range(100):
        code, it = random.choice(rig.nodes).sql(f"SELECT * FROM note WHERE id > {len(rows)} ORDER BY id LIMIT 5000", world)
        if code == 200 and not it["rows"]:
            return rows
        rows += it.get("rows") or time.sleep(0.3) or []
    raise NoScene(f"{world}: {it}")


def create(rig, world):
    insist(rig, "publish", rig.module(1, "./post"), "--world", world), insist(rig, "messages", "accept", "*", "--world", world)


def bury(rig, world, is_forced=False):
    def is_gone():
        code, text = rig.command("--json", "world", "delete", world, "--yes", *["--force"] * is_forced, at=random.sample(rig.nodes, COUNT))
        code and say("    delete", world, text[-200:])
        return code == 0 or (listed := rig.voters()) and world not in listed
    need(until(is_gone, 120, 0.3), f"{world} stays")
    is_forced and RECORD["forced"].add(world)
    exhume(rig, world)


def exhume(rig, world):
    code, text = rig.command("--json", "sql", "SELECT * FROM note ORDER BY id", "--world", world, "--at", "latest", "--archive", rig.archive)
    code and say("    archive", world, text)
    lines = [json.loads(it) for it in text.splitlines() if it.startswith("{")]
    RECORD["worlds"][world, now()] = [row for it in lines for row in it.get("rows", [it]) if "op" in row]


def deleter(rig, world):
    while not OVER.wait(random.uniform(1, 5)):
        bury(rig, world, world == "r1" and random.random() < 0.5), time.sleep(random.choice([0, 0, 4])), create(rig, world)


def forker(rig):
    while not OVER.wait(random.uniform(4, 12)):
        source, name, began = random.choice(SENDERS), f"f{next(rig.numbers)}", now()
        insist(rig, "fork", "--world", source, "--as", name, "--archive", rig.archive, enough="already")
        RECORD["copies"].append((source, name, began))
        if guest := rig.nodes[0].ask("POST", "/v1/guest")[1].get("token"):
            RECORD["guests"].append(random.choice(rig.nodes).sql("SELECT * FROM note LIMIT 1", name, token=guest)[0])
        insist(rig, "outbox", "release", "--world", name), SENDERS.append(name), TARGETS.append(name)


def matcher(rig):
    while not OVER.wait(1):
        send(rig, "t", "")
        key, began = f"m{next(rig.numbers)}", now()
        insist(rig, "world", "match", "t", key), RECORD["copies"].append(("t", f"t--{key}", began))
        [send(rig, "s0", f"t--{key}") for _ in range(5)], send(rig, f"t--{key}", "s1")
        TARGETS.append(f"t--{key}"), time.sleep(1), bury(rig, f"t--{key}")


def latecomer(rig):
    while not OVER.is_set():
        key = f"m{next(rig.numbers)}"
        insist(rig, "world", "match", "t", key)
        for pause in (0, 0, *(random.uniform(1.7, 2.6) for _ in range(3)), 0.02, 0.05, 0.2):
            time.sleep(pause), send(rig, random.choice(SENDERS[:3]), f"t--{key}")
        need(until(lambda: (listed := rig.voters()) and f"t--{key}" not in listed, 120, 2), f"t--{key} stays"), exhume(rig, f"t--{key}")


def faults(rig):
    dice, end = random.Random(SEED), now() + SECONDS
    while now() < end and not CONTROL:
        x, y, z = dice.sample(rig.nodes, 3)
        fault = dice.choice("kill stop pause cut bridge wipe stall stall-two full full-two power blackout clock clock-start".split())
        fault = dice.choice(["loss", "late-loss", "old-loss"]) if "loss" in WORDS else fault
        fault = dice.choice("stall full pause cut power".split()) if "long" in WORDS else fault
        if "loss" in WORDS:
            voters = rig.voters()[dice.choice(TARGETS[:5])]
            x, y, z = dice.sample([it for it in rig.nodes if it.name in voters], 3)
        say(fault, x, y)
        match fault:
            case "kill" | "stop" | "pause" | "wipe": getattr(x, fault)()
            case "cut": rig.cut([x])
            case "bridge": rig.cut([x], [y])
            case "stall": stall(x)
            case "stall-two": stall(x), stall(y)
            case "full": fill(x)
            case "full-two": fill(x), fill(y)
            case "power": cut_power(x)
            case "blackout": cut_power(*rig.nodes)
            case "clock": set_clock(x, dice.choice([-10**6, 10**6]))
            case "clock-start": x.kill(), set_clock(x, dice.choice([-10**6, 10**6])), x.start(), time.sleep(4)
            case _:
                time.sleep(3)
                began, before = now(), rig.voters()
                if fault == "old-loss":
                    x.pause(), time.sleep(0.1), shutil.copytree(x.data, f"{x.disk}/image"), x.resume(), time.sleep(2)
                fault == "late-loss" and (z.kill(), time.sleep(1.5))
                x.pause(), y.pause(), x.wipe(), y.wipe()
                fault == "old-loss" and os.rename(f"{x.disk}/image", x.data)
                [it.is_running() or it.start() for it in rig.nodes], time.sleep(5)
                for _ in range(4):
                    rig.show("recover", "--accept-loss")
                    if until(lambda: all(it.is_ready() for it in rig.nodes), 8):
                        break
                for world in (it for it in before if {x.name, y.name} <= set(before[it])):
                    RECORD["harmed"].setdefault(world, []).append((began - 0.5, now()))
        time.sleep(dice.choice([0.2, 1, 3, 6, 9]) + 30 * ("long" in WORDS))
        rig.cut()
        for node in rig.nodes:
            mend(node), set_clock(node, 0)
            node.process and not node.is_running() and RECORD["exits"].append(node.log()[-500:])
            node.resume() if node.is_running() else node.start()
        RECORD["faults"].append((fault, took := until(lambda: all(it.is_ready() for it in rig.nodes), 45)))
        if not took:
            return say([it.ask("GET", "/v1/ready") for it in rig.nodes])
        time.sleep(dice.random() * 3)
    time.sleep(max(0, end - now()))


def check(record):
    counts, broken, notes = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    for (world, life), rows in record["worlds"].items():
        for row in (it for it in rows if it["here"] == world):
            # A fork leaves waiting messages to its original, and repeats waiting HTTP calls under their keys.
            call = record["calls"].get(row["op"], {})
            if row["what"] not in ("sent", "got") and world[0] == "f" and call.get("world") != world and (row["what"] == "unknown" or "/" in call["to"]):
                owe("OUT-1 a fork leaves only its original's messages", any(it["op"] == row["op"] and it["here"] != world for it in rows), row)
                continue
            notes[row["op"], row["what"] if row["what"] in ("sent", "got") else "fate"].append({**row, "life": life})
    highest = {}
    is_exposed = lambda world, call, slack=0: world in record["forced"] or any(x - slack < call["answers"][-1][3] and call["sent"] < y for x, y in record["harmed"].get(world, []))
    for op, call in record["calls"].items():
        sent, got, fates, codes = notes[op, "sent"], notes[op, "got"], notes[op, "fate"], {it[0] for it in call["answers"]}
        if "/" in call["to"]:
            got = list({key for it, key in record["requests"] if it == op})
        evidence, is_safe = (call, sent, got, fates), not is_exposed(call["world"], call)
        owe("RUN-1", len(sent) < 2, *evidence)
        owe("OUT-4 one key" if "/" in call["to"] else "OUT-1 once", len(got) < 2, *evidence)
        200 in codes and is_safe and owe("DUR-2", [it["id"] for it in sent] == [call["answers"][-1][2]], *evidence)
        codes & {0, 200, 504} or owe("RUN-7", not sent and not got, *evidence)
        got and is_safe and owe("OUT-3", sent, *evidence)
        sent and call["to"] and call["world"] not in record["forced"] and owe("OUT-1 one outcome", len(fates) == 1, *evidence)
        for fate in fates:
            fate["what"] == "refused" and owe("OUT-2", not got, *evidence)
            fate["what"] == "delivered" and not is_exposed(call["to"], call) and owe("OUT-1 delivered", got, *evidence)
            is_exposed(call["world"], call, 1) or is_exposed(call["to"], call, 1) or owe("OUT-1 known", fate["what"] != "unknown", *evidence)
    done = [it for it in record["calls"].values() if it["answers"][-1][0] == 200]
    for _, is_answer, call in sorted([(it["sent"], 0, it) for it in done] + [(it["answers"][-1][3], 1, it) for it in done], key=lambda it: it[:2]):
        position, known = call["answers"][-1][1], highest.get(call["world"], 0)
        highest.update({call["world"]: max(position, known)}) if is_answer else owe("ORD-6", position > known, call, known)
    for (world, _), rows in record["worlds"].items():
        last = {}
        for sent in (sent for it in rows if (it["here"], it["what"]) == (world, "got") for sent in notes[it["op"], "sent"]):
            owe("OUT-1 order", sent["id"] > last.get((sent["here"], sent["life"]), 0), world, sent)
            last[sent["here"], sent["life"]] = sent["id"]
    for source, name, began in record["copies"]:
        held = {it["op"] for (world, _), rows in record["worlds"].items() if world == name for it in rows if it["what"] == "sent"}
        lacked = [it["op"] for it in done if it["world"] == source and it["answers"][-1][3] < began and it["op"] not in held]
        owe("FLT-17" if source == "t" else "BAK-2", not lacked, name, lacked[:9])
    [owe("SEC-20", it != 200) for it in record["guests"]]
    [owe("LIVE-2", took and took < 30, fault, took) for fault, took in record["faults"]]
    owe("LIVE-14", not record["exits"], record["exits"])
    return counts, broken


def spoil(honest):
    rows = lambda r, what: [it for it in r["worlds"]["s0", 0] if it["what"] == what]
    spoilers = {
        "OUT-1 once": lambda r: r["worlds"]["s0", 0].append(rows(r, "got")[0]),
        "OUT-1 order": lambda r: r["worlds"]["s0", 0].reverse(),
        "OUT-1 one outcome": lambda r: rows(r, "delivered")[0].update(op=0),
        "OUT-1 delivered": lambda r: [it.update(what="delivered") for it in rows(r, "refused")[:20]],
        "OUT-2": lambda r: [it.update(what="refused") for it in rows(r, "delivered")[:5]],
        "OUT-4 one key": lambda r: r["requests"].append((r["requests"][0][0], "other")),
        "DUR-2": lambda r: rows(r, "sent")[0].update(op=0),
        "OUT-3": lambda r: [it.update(op=0) for it in rows(r, "sent")[:5]],
        "BAK-2": lambda r: r["copies"].append(("s0", "s1", now())),
    }
    for promise, spoiler in spoilers.items():
        spoiler(record := copy.deepcopy(RECORD))
        need(len(check(record)[1][promise]) > len(honest.get(promise, [])), f"the check of {promise} cannot fail")
    say("caught all", len(spoilers), "spoilt records")


def story(rig):
    shop = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Shop)
    shop.handle_error = lambda *_: None
    threading.Thread(target=shop.serve_forever, daemon=True).start()
    rig.archive, url = f"{rig.folder}/archive", f"http://127.0.0.1:{shop.server_port}"
    rig.found(flags=["--archive", rig.archive, "--allow-http", url]), [rig.join(it) for it in "defgh"[:COUNT - 3]]
    [create(rig, it) for it in (*TARGETS, "t")], rig.must("world", "template", "t", "--expire-after", 2 if "expiry" in WORDS else 600), TARGETS.append(url + "/pay")
    jobs = [(sender,)] * 10 + [(deleter, "r0"), (deleter, "r1"), (forker,), (matcher,)] * ("loss" not in WORDS)
    jobs = [(sender,), (forker,)] + [(latecomer,)] * 16 if "expiry" in WORDS else jobs
    threads = [threading.Thread(target=job, args=(rig, *more), daemon=True) for job, *more in jobs]
    [it.start() for it in threads], time.sleep(3)
    try:
        faults(rig)
    finally:
        OVER.set(), [mend(it) for it in rig.nodes]
    [it.join() for it in threads]
    worlds = [*SENDERS, "r0", "r1", "t"]
    say("settled after", until(lambda: all(rig.nodes[0].ask("GET", f"/v1/worlds/{it}/outside")[1].get("requests") == [] for it in worlds), 90, 0.5))
    RECORD["worlds"] |= {(it, 0): read(rig, it) for it in worlds}
    pickle.dump(RECORD, open(f"{rig.folder}/record", "wb"))
    counts, broken = check(RECORD)
    say(len(RECORD["worlds"]), "lives", collections.Counter((it["what"], it["there"][:45]) for rows in RECORD["worlds"].values() for it in rows if it["what"] in ("refused", "unknown")).most_common(8))
    for promise, count in sorted(counts.items()):
        print(f"{count:9} {promise}", *([f"BROKEN {len(broken[promise])}: {str(broken[promise][:2])[:1200]}"] if promise in broken else []))
    for node in [it.stop() for it in rig.nodes]:
        code, text = rig.command("verify", "--data", node.data, at=rig.nodes)
        code and (say(text), broken["BAK-20"].append(text))
    spoil(broken)
    return broken, f"broken: {sorted(broken)}"


if __name__ == "__main__":
    isolate()
    Node.__init__ = equip
    run(story)
