#!/usr/bin/env python3
"""A rolling upgrade from $REPRISE_BEFORE under load, with a stay and faults at each mix of versions. It is no known bug.

    mixed_versions.py [SECONDS_AT_EACH_MIX]

Coins cross between three worlds, matches are made and expire, and senders are deleted. The record is then checked.
"""
import collections, glob, random, sys, threading
sys.dont_write_bytecode = True
from rig import *
isolate()
STAY, WORLDS, EXPIRY = float(WORDS[0]) if WORDS else 60, ["w0", "w1", "w2"], 6


def is_ready(node):
    """An old node is not ready while matches expire, which is B2106."""
    code, answer = node.ask("GET", "/v1/ready")
    is_excused = node.program == os.environ["REPRISE_BEFORE"] and "being deleted" in str(answer)
    return code == 200 or is_excused and all(it.get("votes") and it.get("serving") for it in map(node.status, WORLDS))


def story(rig):
    Node.is_ready = is_ready
    new, rig.program = rig.program, os.environ["REPRISE_BEFORE"]
    nodes = rig.found(flags=["--archive", f"{rig.folder}/archive", "--snapshot-log-bytes", "2048"])
    for world in [*WORLDS, "arena"]:
        rig.publish(world), rig.must("messages", "accept", "*", "--world", world)
    rig.must("world", "template", "arena", "--expire-after", EXPIRY)
    done, phase, counts, wrong = threading.Event(), ["old"], collections.Counter(), []
    paid, visits = collections.defaultdict(dict), []

    def retry(ask):
        for _ in range(80):
            code, answer = ask(random.choice(nodes))
            if code not in (0, 429, 503, 504):
                break
            time.sleep(0.1)
        counts[phase[0], code] += 1
        return code, answer

    def pay(world, to, bad=False):
        key = os.urandom(8).hex()
        return retry(lambda it: it.call(world, "pay", key=key, to=to, bad=bad))

    def trade(world):
        last = 0
        while not done.wait(0.01):
            to, bad = "nowhere" if random.random() < 0.02 else random.choice(WORLDS), random.random() < 0.05
            code, answer = pay(world, to, bad)
            if code != 200 or answer["position"] <= last or answer["value"] in paid[world]:
                wrong.append((phase[0], "call", code, answer))
                continue
            last, paid[world][answer["value"]] = answer["position"], (to, bad)
            code, read = retry(lambda it: it.sql(f"SELECT n FROM sent WHERE n = {answer['value']}", world))
            if code != 200 or not read["rows"] or read["position"] < last:
                wrong.append((phase[0], "read", code, read))

    def matches():
        while not done.wait(0.7):
            key, began = os.urandom(4).hex(), time.monotonic()
            code, answer = retry(lambda it: it.ask("PUT", f"/v1/worlds/arena/matches/{key}", seconds=8))
            if code == 200:
                code, answer = pay(f"arena--{key}", "w0")
            if code == 200:
                visits.append((phase[0], f"arena--{key}", answer["value"]))
            elif time.monotonic() - began < EXPIRY:
                wrong.append((phase[0], "match", code, answer))

    def deletions():
        while not done.wait(2):
            world, force = "fair" + os.urandom(3).hex(), random.random() < 0.3
            if rig.command("publish", rig.module(), "--world", world, at=nodes)[0] == 0:
                for _ in range(3):
                    code, answer = pay(world, "nowhere" if force else "w0")
                    if code == 200 and not force:
                        visits.append((phase[0], world, answer["value"]))
                code, text = rig.command("world", "delete", world, "--yes", *["--force"] * force, at=random.sample(nodes, 3))
                counts[phase[0], f"delete force={force} exit={code}"] += 1
                code and say(phase[0], text)

    def stay(name, seconds):
        phase[0], end = name, time.monotonic() + seconds
        say(name, "revision", [it.status("w0").get("revision") for it in nodes])
        while time.monotonic() < end:
            time.sleep(4)
            node, fault = random.choice(nodes), random.choice(["kill", "stop", "power_off", "pause", "cut", "failover"])
            counts["fault", fault] += 1
            away = random.choice([0.3, 2, 5])
            if fault == "failover":
                [node.ask("POST", f"/v1/worlds/{it}/failover") for it in WORLDS]
            elif fault == "cut":
                rig.cut([node]), time.sleep(away), rig.cut()
            else:
                getattr(node, fault)(), time.sleep(away), node.resume() if fault == "pause" else node.start()
            say(fault, node, away)
            if not until(lambda: all(it.is_ready() for it in nodes), 20):
                say([it.ask("GET", "/v1/ready") for it in nodes]), rig.show("world", "list")
                for world in rig.voters():
                    say(world, [it.state(world) for it in nodes])
            rig.await_ready(*nodes)

    work = [lambda it=it: trade(it) for it in WORLDS * 2] + [matches, deletions]
    threads = [threading.Thread(target=it, daemon=True) for it in work]
    [it.start() for it in threads]
    time.sleep(5)
    old, (a, b, c) = rig.program, nodes

    def swap(node, program, how="stop"):
        phase[0] = f"{how} {node} to {'new' if program == new else 'old'}"
        seen, getattr(node, how)().program = len(node.log()), program
        rig.await_ready(node.start())
        say(phase[0], [it.status("w0").get("revision") for it in nodes], [it[28:130] for it in node.log()[seen:].splitlines() if "snapshot" in it and "world 0" in it][:3])
        rig.await_ready(), time.sleep(2)

    swap(a, new), stay("1 new", STAY), swap(a, old), swap(a, new, "kill")
    swap(b, new), stay("2 new", STAY), swap(c, old, "wipe")
    say("c has", sorted(it[len(c.data):] for it in glob.glob(f"{c.data}/**", recursive=True))[:12])
    swap(b, old, "kill"), swap(b, new), swap(a, old, "power_off"), swap(a, new), swap(c, old, "wipe")
    swap(c, new), stay("3 new", STAY)
    done.set(), [it.join() for it in threads]

    def rows(world, table, key):
        found = []
        while page := retry(lambda it: it.sql(f"SELECT * FROM {table} WHERE {key} > {found[-1][key] if found else 0} ORDER BY {key} LIMIT 2000", world))[1]["rows"]:
            found += page
        return found

    if not until(lambda: not any("--" in it for it in rig.voters()), 40, 1):
        wrong.append(("matches stay", rig.voters()))
    got = {it: rows(it, "got", "id") for it in WORLDS}
    for world in WORLDS:
        sent = rows(world, "sent", "n")
        if {it["n"] for it in sent} != set(paid[world]):
            wrong.append((world, "the calls that ran are not those that were confirmed"))
        for it in sent:
            to, bad = paid[world].get(it["n"], (None, None))
            if it["fate"] != ("Refused" if bad or to == "nowhere" else "Delivered"):
                wrong.append((world, it))
        for to in WORLDS:
            if [it["n"] for it in got[to] if it["source"] == world] != [it["n"] for it in sent if (it["dest"], it["fate"]) == (to, "Delivered")]:
                wrong.append((world, to, "not once and in order"))
    arrived = collections.Counter((it["source"], it["n"]) for it in got["w0"])
    wrong += [("coin", it) for it in visits if arrived[it[1:]] != 1]
    say(sorted(counts.items(), key=str), [it.status("w0").get("revision") for it in nodes])
    say(collections.Counter(line[28:130] for it in nodes for line in it.log().splitlines() if "ERROR" in line).most_common(12))
    for node in nodes:
        node.stop()
    rig.program = new
    for node in nodes:
        code, text = rig.command("verify", "--data", node.data, at=nodes)
        wrong += [("verify", node, text[-300:])] * (code != 0)
    return bool(wrong), f"{sum(map(len, paid.values()))} coins, and {len(visits)} from worlds that ended; {len(wrong)} wrong: {wrong[:12]}"


run(story)
