#!/usr/bin/env python3
"""Plays with every shipped client while nodes fail, and checks the record. It is expected to show no bug.

    storm.py SEED SECONDS [--readers] [--old] [--mixed] [--full] [--operator] [--sleepy] [--control]

--readers adds two read copies, of which one is confined. --old runs only the last release, and --mixed restarts each
node with either. --full adds 750 players and more work than the nodes have time for. --operator also drains
nodes and restores the world in place. With --sleepy all players leave now and then. --control has no faults.
$RECORD names a file that keeps the record, for check.py.
"""
import json
import random
import signal

from check import check
from puppets import *

isolate()
SEED, SECONDS = int(WORDS[0]), int(WORDS[1])
READERS, ALL_OLD, MIXED, FULL, OPERATOR, SLEEPY = (f"--{it}" in sys.argv for it in "readers old mixed full operator sleepy".split())
KINDS = ["typescript", "rust", "csharp", "cpp"] + ["typescript-old", "csharp-old"] * bool(OLD)
OPS, DICE = itertools.count(1), random.Random(SEED)


def is_night():
    return SLEEPY and time.monotonic() % 6 > 2


class Player:
    def __init__(self, puppet, name, nodes):
        self.puppet, self.name, self.zone = puppet, name, DICE.randrange(3)
        self.calls, self.requests, self.owed = itertools.count(1), itertools.count(1), set()
        self.is_inside = self.is_closed = self.has_view = False
        self.samples = not (puppet.kind.endswith("-old") or ALL_OLD or MIXED)
        given = DICE.sample(nodes, DICE.choice([1, 2, len(nodes)]))
        self.discovers = len(given) < len(nodes) or DICE.random() < 0.7
        self.given = ",".join(it.url for it in given)

    def hear(self, line):
        verb = line[2]
        self.is_inside |= verb == "connected"
        self.is_closed |= verb == "closed"
        self.has_view |= verb == "viewed"
        if verb in ("verdict", "viewed", "rows", "refused"):
            self.owed.discard((verb == "verdict", int(line[3])))

    def ask(self, verb, *words):
        number = next(self.calls if verb == "call" else self.requests)
        self.owed.add((verb == "call", number))
        self.puppet.tell(self.name, verb, number, *words)

    def look(self):
        zones = [f"SELECT * FROM purse WHERE zone = {it}" for it in range(3)]
        choices = [*zones, "SELECT * FROM purse WHERE gold > 100", "SELECT * FROM purse ORDER BY gold DESC LIMIT 3", NAMED, *[SAMPLED] * 2 * self.samples]
        self.ask("view", f"SELECT * FROM moved WHERE zone = {self.zone}", *set(DICE.sample(choices, DICE.randint(1, 4))))

    def play(self):
        luck = 0 if is_night() else DICE.random()
        if luck < (0.02 if FULL else 0.004):
            self.is_closed = True
            self.puppet.tell(self.name, "close", "-")
        elif luck < 0.04 or not (self.has_view or self.owed):
            self.look()
        elif luck < 0.16:
            self.ask("query", "SELECT id, gold FROM purse")
        elif len(self.owed) < 60:
            for _ in range(DICE.choice([1] * 30 + [3, 25])):
                kind, timeout_ms = DICE.choice([0] * 60 + [1] * 20 + [2] * 5 + [3, 4]), DICE.choice([0] * 8 + [30, 700])
                self.ask("call", next(OPS), kind, DICE.randrange(12), DICE.randrange(12), DICE.randrange(60), timeout_ms)


def confined_reader(rig, name):
    node = Node(rig, name, ["--reader"])
    secrets, others = f"{node.disk}/secrets.json", ",".join(it.url for it in rig.founders)
    rig.must("cluster", "reader", secrets, "--secrets", rig.secrets, "--name", name, "--join", others, "--url", node.url,
             "--peer", f"127.0.0.1:{node.peer}", at=rig.founders)

    def start():
        own = rig.secrets, rig.flags
        rig.secrets, rig.flags = secrets, [it for it in rig.flags if not it.startswith("--archive")]
        Node.start(node)
        rig.secrets, rig.flags = own
        return node
    node.start = start
    return node.start()


def drop(*rules):
    chain = "".join(f"{it} drop\n" for it in rules)
    subprocess.run(["nft", "-f", "-"], input=f"table ip more {{\nchain in {{ type filter hook input priority 1;\n{chain} }}\n}}\n".encode(), check=True)


def harm(rig, dice, puppets, note):
    """One episode, after which all is mended."""
    node, other = dice.sample(rig.nodes, 2)
    kind = dice.choice(["kill", "stop", "reboot", "pause", "cut", "silence", "deafen", "wipe", "kill two", "kill all", "cut two", "cut a link", "cut a link", "pause players", "publish"]
                       + ["stop"] * 3 * MIXED + ["move copy", "cut readers"] * READERS + ["drain", "restore"] * 3 * OPERATOR)
    seconds = dice.choice([0.3, 1, 3, 7, 12])
    note(kind, node.name, other.name, seconds)
    if kind in ("kill", "stop", "reboot", "wipe"):
        {"kill": node.kill, "stop": node.stop, "reboot": node.power_off, "wipe": node.wipe}[kind]()
    for it in {"kill two": [node, other], "kill all": rig.nodes}.get(kind, []):
        it.kill()
    paused = {"pause": [node.process], "pause players": [dice.choice(puppets).process]}.get(kind, [])
    for it in paused:
        it.send_signal(signal.SIGSTOP)
    if kind in ("cut", "silence", "cut readers", "cut two"):
        rig.cut({"cut readers": [it for it in rig.nodes if it.name in "de"], "cut two": [node, other]}.get(kind, [node]))
    if kind == "cut a link":
        rig.cut([node], [other])
    if kind in ("silence", "deafen"):
        drop(f"tcp sport {node.port}", *[f"tcp dport {node.port}"] * (kind == "silence"))
    if kind == "publish":
        note("published", *rig.command("publish", bank(rig, dice.choice([1, 2])), "--world", "w", "--destroy", "--break-clients", at=rig.founders))
    if kind == "drain":
        note("drained", rig.command("node", "drain", node.name, at=rig.founders)[0])
        rig.command("node", "resume", node.name, at=rig.founders)
    if kind == "restore":
        rig.cut([node] if dice.random() < 0.5 else [])
        at = [it for it in rig.founders if it is not node]
        note("restored", rig.command("restore", "--world", "w", "--replace", "--archive", f"{rig.folder}/archive", at=at)[0])
    reader = dice.choice("de")
    if kind == "move copy":
        rig.command("copy", "remove", reader, "--world", "w", at=rig.founders)
    time.sleep(seconds)
    if kind == "move copy":
        rig.command("copy", "add", reader, "--world", "w", at=rig.founders)
    rig.cut()
    for it in paused:
        it.send_signal(signal.SIGCONT)
    for it in rig.nodes:
        if not it.is_running():
            need(it.process is None, f"{it} has ended by itself: {it.log()[-2000:]}")
            if MIXED:
                it.program = dice.choice([OLD, rig.program])
            it.start()
    note("mended", *[it.name for it in rig.nodes if it.program == OLD])
    rig.await_ready(*rig.founders)
    time.sleep(dice.choice([0.5, 2, 4]))


def everything(node, table, key):
    rows = []
    while True:
        status, answer = node.sql(f"SELECT * FROM {table} WHERE {key} > {rows[-1][key] if rows else 0} ORDER BY {key} LIMIT 20000", seconds=30)
        need(status == 200, answer)
        if not answer["rows"]:
            return rows
        rows += answer["rows"]


def story(rig):
    record, players, is_over = [], {}, threading.Event()
    for kind in KINDS:
        build(rig, kind)
    flags = ["--max-revision=7"] * MIXED + [f"--archive={rig.folder}/archive"] * OPERATOR + ["--sleep-after-ms=300"] * SLEEPY
    found(rig, "abc" if ALL_OLD or MIXED else "", flags=flags)
    if OPERATOR:
        rig.join("f")
    if READERS:
        program, rig.program = rig.program, OLD if ALL_OLD else rig.program
        rig.join("d", "--reader"), confined_reader(rig, "e")
        rig.program = program
        for name in "de":
            need(until(lambda: rig.command("copy", "add", name, "--world", "w", at=rig.founders)[0] == 0, 20), "no read copy")
    puppets = [Puppet(rig, kind, record, lambda line: players[line[1]].hear(line)) for kind in KINDS]
    crowd = Puppet(rig, "rust")
    for number in range(750 * FULL):
        crowd.tell(number, "open", "w", rig.founders[number % 3].url, 0)
        time.sleep(0.004)

    def note(*words):
        say(*words)
        record.append([time.monotonic(), "", "fault", *words])

    def toil():
        """It rests for 8 s in every 40, so that those who wait are let in."""
        while FULL and not is_over.wait(0.02):
            for number in random.sample(inside, 30) if time.monotonic() % 40 > 8 else []:
                crowd.tell(number, "toil", "-", 100_000)
            crowd.record.clear()

    def load():
        while not is_over.wait(0.04 if FULL else 0.02):
            for puppet in puppets:
                own = [it for it in players.values() if it.puppet is puppet and not it.is_closed]
                if len(own) < 8 and not is_night():
                    player = Player(puppet, f"{puppet.kind}/{len(players)}", rig.nodes)
                    players[player.name] = player
                    puppet.tell(player.name, "open", "w", player.given, int(player.discovers))
                elif own and (player := DICE.choice(own)).is_inside:
                    player.play()

    loader, dice, end = threading.Thread(target=load, daemon=True), random.Random(-SEED), time.monotonic() + SECONDS
    loader.start()
    time.sleep(3)
    inside = list({it[1] for it in crowd.record if it[2] == "connected"})
    threading.Thread(target=toil, daemon=True).start()
    while time.monotonic() < end:
        time.sleep(1) if CONTROL else harm(rig, dice, puppets, note)
    is_over.set(), loader.join()
    note("calm")
    until(lambda: not any(it.owed or not it.is_inside for it in players.values() if not it.is_closed), 45)
    time.sleep(8)
    need(all(it.process.poll() is None for it in puppets), f"a client has died: {[it.kind for it in puppets if it.process.poll()]}")
    local = [it.ask("POST", "/v1/worlds/w/sql?freshness=local", "SELECT * FROM purse")[1].get("rows") for it in rig.nodes if it.name != "e"]
    whole = {"lines": list(record), "journal": everything(rig.nodes[0], "journal", "n"), "visits": everything(rig.nodes[0], "visit", "id"), "copies": local}
    if "RECORD" in os.environ:
        json.dump(whole, open(os.environ["RECORD"], "w"))
    problems = check(whole, say)
    return problems, f"{len(problems)} problems"


run(story)
