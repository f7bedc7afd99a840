#!/usr/bin/env python3
"""skirmish.py SEED SECONDS NODES WORLDS [hot] [spoil]: records players of the real TypeScript client through faults, and gives the record to check.py.

They predict their calls, and watch personal queries under visibility rules. The nodes are in three zones.
With `hot` they call ten times as often, so that a copy that was paused has a backlog to scout.
With `spoil` a sound record is then spoilt, to show that the checks can fail. $PROJECT must have had `npm ci`.
"""
import json
import os
import random
import shutil
import subprocess
import sys
import time

import check

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(f"{HERE}/../core-1")
from rig import WORDS, Rig, isolate, need, run, say, until

SEED, SECONDS, NODES, WORLD_COUNT = map(int, WORDS[:4])
WORLDS, PLAYERS = [f"w{it}" for it in range(WORLD_COUNT)], 6
MINE = "FROM camera WHERE owner = :caller"
BOX = " AND ".join(f"{it} BETWEEN (SELECT {it} - 5 {MINE}) AND (SELECT {it} + 5 {MINE})" for it in "xy")
PARTY = "SELECT party FROM member WHERE player = :caller"
VIEWS = [
    "SELECT * FROM flag",
    "SELECT * FROM unit",
    "SELECT * FROM loot",
    f"SELECT * FROM flag WHERE {BOX}",
    f"SELECT * FROM unit WHERE {BOX}",
    "SELECT * FROM flag WHERE id IN (SELECT flag FROM friend WHERE owner = :caller)",
    "SELECT f.* FROM flag f JOIN loot l ON l.flag = f.id",
    f"SELECT l.* FROM loot l JOIN flag f ON f.id = l.flag WHERE f.x > (SELECT x {MINE})",
    f"SELECT * FROM unit WHERE owner IN (SELECT player FROM member WHERE party IN ({PARTY}))",
    "SELECT * FROM flag f WHERE NOT EXISTS (SELECT * FROM loot l WHERE l.flag = f.id)",
    f"SELECT COUNT(*) AS above FROM flag WHERE score > (SELECT x {MINE})",
    "SELECT * FROM flag WHERE score >= (SELECT COUNT(*) FROM loot)",
    f"SELECT * FROM flag WHERE score <= (SELECT y {MINE}) ORDER BY score DESC, id DESC LIMIT 4",
    "SELECT * FROM unit ORDER BY score, id LIMIT 5",
    f"SELECT id, score FROM flag WHERE y < (SELECT y {MINE})",
    "SELECT COUNT(*) AS units, SUM(score) AS total FROM unit",
    "SELECT score, COUNT(*) AS units FROM unit GROUP BY score ORDER BY score EVERY 100 MS",
    "SELECT f.id, COUNT(l.id) AS finds FROM flag f LEFT JOIN loot l ON l.flag = f.id GROUP BY f.id ORDER BY f.id EVERY 250 MS",
]
# Each `$n` in one of these is the same small number.
ROAMING = [
    "SELECT * FROM flag WHERE x >= $n AND y <= $n",
    "SELECT f.* FROM flag f JOIN unit u ON u.id = f.id WHERE u.x > $n",
    f"SELECT * FROM flag WHERE x > (SELECT x {MINE}) AND score < $n",
    "SELECT id, x + y AS far FROM unit WHERE (x - 3) * (x - 3) + y * y <= 60 AND y > $n ORDER BY id EVERY 50 MS",
]
READS = [
    "SELECT DISTINCT score * 2 AS twice FROM unit WHERE x > $n ORDER BY 1",
    "SELECT flag, COUNT(*) AS finds FROM loot WHERE id + $n > 3 GROUP BY flag HAVING COUNT(*) > 0 ORDER BY flag",
    "SELECT f.id, u.score FROM flag f LEFT JOIN unit u ON u.id = f.id WHERE f.y < $n ORDER BY f.id",
]


def build(rig: Rig) -> str:
    """The module, and beside it the bindings and the players."""
    module, source, client = (f"{rig.folder}/{it}" for it in ("skirmish.wasm", "skirmish", "client"))
    if not os.path.exists(module):
        shutil.copytree(f"{HERE}/skirmish", source)
        os.symlink(os.path.abspath(f"{os.environ['PROJECT']}/node_modules"), f"{rig.folder}/node_modules")
        rig.must("build", source, "--out", module)
        rig.must("generate", source, "--language", "typescript", "--out", client)
        shutil.copy(f"{HERE}/players.js", client)
        with open(f"{client}/package.json", "w") as file:
            file.write('{ "type": "module" }')
    return module


def start_players(rig: Rig, world: str) -> subprocess.Popen[bytes]:
    orders = dict(nodes=[it.url for it in rig.nodes], world=world, players=PLAYERS, pauseMs=10 if "hot" in WORDS else 100,
                  seed=SEED * 100 + WORLDS.index(world), views=VIEWS, roaming=ROAMING, reads=READS)
    with open(f"{rig.folder}/{world}.jsonl", "w") as out:
        return subprocess.Popen(["node", f"{rig.folder}/client/players.js", json.dumps(orders)], stdin=subprocess.PIPE, stdout=out)


def strike(rig: Rig, dice: random.Random, fault: str) -> None:
    voters = rig.voters().get(dice.choice(WORLDS), "abc")
    node = dice.choice([it for it in rig.nodes if it.name in voters])
    zone, seconds = [it for it in rig.nodes if it.flags == node.flags], dice.choice([0.3, 1, 3, 5])
    say(fault, node, seconds)
    if fault in ("kill", "power_off", "stop", "wipe"):
        getattr(node, fault)()
    elif fault in ("zone", "blackout"):
        for it in zone if fault == "zone" else rig.nodes:
            it.power_off()
    elif fault == "cut":
        rig.cut(zone)
    elif fault == "pause":
        node.pause(), time.sleep(4)
    elif fault == "stutter":
        for _ in range(30):
            node.pause(), time.sleep(dice.random() / 5), node.resume(), time.sleep(dice.random() / 10)
    elif fault == "cap":
        subprocess.run("tc qdisc replace dev lo root tbf rate 3000kbps burst 128kb latency 100ms mpu 1000".split(), check=True)
        time.sleep(2), node.kill(), time.sleep(seconds)
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
    time.sleep(seconds), rig.cut()


def rage(rig: Rig, report: check.Report) -> None:
    dice, end, deck = random.Random(SEED), time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        deck = deck or dice.sample("kill power_off stop wipe zone blackout cut pause pause stutter cap".split(), 11)
        strike(rig, dice, fault := deck.pop())
        for node in rig.nodes:
            report.require("LIVE-14 no node stops by itself", not node.process or node.is_running(), node.log()[-400:])
            node.resume() if node.is_running() else node.start()
        report.require("LIVE-2 every node is ready within 30 s", bool(until(lambda: all(it.is_ready() for it in rig.nodes), 30)), fault)
        rig.await_ready(), time.sleep(1 + dice.random())
    for node in rig.nodes:
        alarms = [it for it in node.log().splitlines() if any(word in it for word in ("panicked", "diverge", "differs"))]
        report.require("ORD-2 no copy differs, and none panics", not alarms, alarms[:3])


def read_deeds(rig: Rig, world: str) -> list[check.Line]:
    deeds: list[check.Line] = []
    while True:
        sql = f"SELECT * FROM deed WHERE id > {len(deeds)} ORDER BY id LIMIT 5000"
        code, answer = rig.nodes[0].sql(sql, world, 30)
        need(code == 200, answer)
        deeds += answer["rows"]
        if len(answer["rows"]) < 5000:
            return deeds


def story(rig: Rig) -> tuple[bool, str]:
    report = check.Report()
    rig.found(prepare=lambda it: it.flags.extend(["--zone", f"z{rig.nodes.index(it)}"]))
    for place in range(3, NODES):
        rig.join("abcdefghi"[place], "--zone", f"z{place % 3}")
    for world in WORLDS:
        rig.publish(world)
    rig.await_ready()
    say("voters", sorted(map("".join, rig.voters().values())))
    players = [start_players(rig, it) for it in WORLDS]
    need(until(lambda: all(open(f"{rig.folder}/{it}.jsonl").read().count('"watching"') == PLAYERS for it in WORLDS), 60, 1), "the players are not in")
    rage(rig, report)
    for it in players:
        it.stdin.write(b"\n"), it.stdin.close()
    report.require("LIVE-2 every player ends", bool(until(lambda: all(it.poll() == 0 for it in players), 30)), [it.poll() for it in players])
    for it in players:
        it.kill()
    records = [(read_deeds(rig, it), list(map(json.loads, open(f"{rig.folder}/{it}.jsonl")))) for it in WORLDS]
    for node in rig.nodes:
        node.kill()
    for world, (deeds, lines) in zip(WORLDS, records):
        with open(f"{rig.folder}/{world}.deeds", "w") as file:
            json.dump(deeds, file)
        check.check(report, deeds, lines)
    for promise, count in sorted(report.counts.items()):
        failures = report.broken.get(promise, [])
        print(f"{count:8} {promise}", *([f"BROKEN {len(failures)} times:", str(failures[:3])[:1500]] if failures else []), flush=True)
    if "spoil" in WORDS and not report.broken:
        for promise, *record in check.spoilt(*records[0]):
            need(any(it.startswith(promise) for it in check.check(check.Report(), *record).broken), f"a lie about {promise} has passed")
        say("every spoilt copy of the record was caught")
    return bool(report.broken), f"broken: {sorted(report.broken)}"


Rig.module = build
isolate()
run(story)
