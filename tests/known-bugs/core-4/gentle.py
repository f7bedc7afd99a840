#!/usr/bin/env python3
"""gentle.py SEED SECONDS NODES [moult] [drain] [stop] [failover]: sleepers.py or moult.py, with only the moves that are to fail no call.

It notes every request that fails at a node which is ready and has not been told to stop. With `moult drain` it may show B4702.
"""
from machines import *
import collections, random, re
import moult, sleepers
from sleepers import now

ASKED, AWAY, MOVES = [], collections.defaultdict(list), []


def ask(node, method, path, *words, usual=Node.ask, **more):
    began, (code, it) = now(), usual(node, method, path, *words, **more)
    "/v1/worlds/" in path and ASKED.append((node.name, began, now(), code, method, path.split("?")[0] + "?local" * ("local" in path), it.get("error", {}).get("message", "")))
    return code, it


def faults(rig):
    dice, end = random.Random(sleepers.SEED), now() + sleepers.SECONDS
    while now() < end:
        time.sleep(dice.uniform(1, 4))
        (x, y), move, began = dice.sample(rig.nodes, 2), dice.choice([it for it in WORDS if it in ("drain", "stop", "failover")]), now()
        match None if CONTROL else move:
            case "drain":
                say(move, x, rig.command("node", "drain", x.name, seconds=60)[0], time.sleep(dice.choice([0, 7])), until(lambda: y.ask("DELETE", f"/v1/nodes/{x}/drain")[0] == 200, 30))
            case "stop":
                say(move, x), x.stop().start(), rig.await_ready(), AWAY[x.name].append((began, now()))
            case "failover":
                [y.ask("POST", f"/v1/worlds/{it}/failover") for it in sleepers.WORLDS[:3]]
        MOVES.append((began, move, x.name))
    time.sleep(10)


def story(rig):
    broken, verdict = (moult if "moult" in WORDS else sleepers).story(rig)
    asked = [it for it in ASKED if it[1] > MOVES[0][0] and not any(x < it[2] and it[1] < y for x, y in AWAY[it[0]])]
    failed = [it for it in asked if it[3] in (0, 307, 429, 503, 504) and not re.search("TimeoutError|an upgrade has just", it[6]) and not re.search("/(status|copies|failover)", it[5])]
    # With no move too, a request that comes as its match expires may get this in place of 404.
    failed = [it for it in failed if not ("--" in it[5] and it[6] == "this node has no copy")]
    kinds = collections.defaultdict(list)
    [kinds[it[3], it[4], re.sub(r"\d+", "N", it[5]), re.sub(r"\d+", "N", it[6])].append(it) for it in failed]
    for kind, cases in kinds.items():
        print(len(cases), kind, [(it[0], it[5].split("/")[3], time.strftime("%T", time.gmtime(it[1])), round(it[2] - it[1], 2), max(x for x in MOVES if x[0] < it[1])[1:]) for it in cases[:4]])
    return broken or failed, f"{verdict}; {len(failed)} of {len(asked)} requests failed, in {len(MOVES)} moves"


isolate()
Node.ask, sleepers.faults = ask, faults
run(story)
