"""Plays one random history of trade and restores on real nodes, as an operator who follows the manual, and checks what comes back.

    restore_histories.py SEED [TRAIT…] [--steps=N] [--keep]

The seed chooses the steps, and the traits unless some are named (`plain` names none). Timing is left to the machine.
All that is sent and answered goes to `record.jsonl`, in the folder that `--keep` keeps. The last line has the counts.

The checks know nothing of how restores are planned. They compare the worlds' rows with what was read before:

- Each coin is one message. A delivered coin is in one world, a refused one is in none, and none comes from nowhere.
  A deleted world may count as it ended or not at all, whichever makes the count right.
- A restored world has every write from before its moment, none from after it, and its terms, quota and access.
  It is closed if the life that it comes from was last seen closed, or the last that had its name.
- Exactly the worlds of the moment come back, others are left alone, and no position goes down.
- A dry run's verdict is the real run's. A refusal deletes nothing, leaves no fence, and names a remedy that works.
- With a wrong time, a lesser token or a bad file, a restore gives what was asked or leaves the cluster as it was.
"""
import collections
import contextlib
import datetime
import itertools
import json
import os
import pathlib
import random
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import Any, NoReturn

from steps import ARCHIVE, FOLDER, REPRISE, SHIM, WORDS, Cluster, brisk_cluster, lag, need, objects, poison, say, small_module, spawn, until

# The chance that a seed has each trait.
TRAITS = {
    "busy": 0.6,  # Trade goes on during moments, deletions and restores.
    "cut": 0.5,  # Commands are killed and run again, and clusters are lost amid restores.
    "lag": 0.6,  # Some or all of the archive takes no writes before a cluster is lost.
    "kills": 0.3,  # Nodes are killed.
    "sleepy": 0.25,
    "accept": 0.2,  # Some refusals are overridden, which excuses the coins that have been paid so far.
    "one": 0.3,  # A cluster has one node.
    "rewind": 0.0,  # Worlds are poisoned and rewound. $REPRISE must be a debug build.
    "upgrade": 0.0,  # The first cluster runs $REPRISE_OLD. Within a third of the steps it is upgraded or lost.
    "slips": 0.6,  # Some restores are given a time before the first world, or one that has yet to come.
    "tokens": 0.6,  # Some are made with issued tokens, which may not be enough.
    "damage": 0.6,  # During some, one file of the archive is missing or has a wrong bit.
}
NAMES, TEMPLATE, TESTER = "abcde", "arena", "ab" * 16
TERMS = ("closed", "testers", "quota_bytes", "template", "match")
# How long a fence lasts that its command has not lifted, and how long a world with no fence may take to serve.
FENCE_S, SERVES_WITHIN_S = 30, 20

Json = dict[str, Any]
COUNTS: collections.Counter[str] = collections.Counter()
FAULTS: list[str] = []
RECORD = open(f"{FOLDER}/record.jsonl", "a", buffering=1)


def record(**event: object) -> None:
    RECORD.write(json.dumps({"time": time.time(), **event}) + "\n")


def note(text: str) -> None:
    say(time.strftime("%T"), text)


def fault(kind: str, text: str) -> None:
    note(f"FAULT {kind}: {text}")
    FAULTS.append(kind)


def finish() -> NoReturn:
    say(f"BUG: {', '.join(sorted(set(FAULTS)))}" if FAULTS else "ok:", json.dumps(dict(sorted(COUNTS.items()))))
    sys.exit(int(bool(FAULTS)))


def fatal(kind: str, text: str) -> NoReturn:
    fault(kind, text)
    finish()


@dataclass(frozen=True)
class View:
    """One life of a world, as it was read."""

    name: str
    life: str
    notes: tuple[str, ...] = ()
    sent: dict[int, str] = field(default_factory=dict)
    got: tuple[int, ...] = ()
    terms: Json = field(default_factory=dict)

    @property
    def line(self) -> str | None:
        """A trader's first note, which tells it from its namesakes under whatever name it is restored."""
        return next((it for it in self.notes if it.startswith("line ")), None) if is_trader(self.name) else None

    @property
    def writes(self) -> set[str]:
        return {*self.notes, *(f"paid {n}" for n in self.sent)}

    @property
    def facts(self) -> set[str]:
        return self.writes | {f"got {n}" for n in self.got}


def is_trader(name: str) -> bool:
    return name != TEMPLATE and not name.startswith("copy")


@dataclass(frozen=True)
class Wanted:
    """What a restored world must be. It may have any of the values that `terms` has for a field."""

    life: str
    least: set[str]
    most: set[str] | None
    terms: list[Json]
    must_be_closed: bool = False

    def differences(self, view: View) -> dict[str, object]:
        found = {
            "lost write": sorted(self.least - view.facts),
            "undone write": sorted(view.writes - self.most) if self.most is not None else [],
            "opened": self.must_be_closed and not view.terms["closed"],
            "terms": {key: view.terms[key] for key in TERMS if view.terms[key] not in [it[key] for it in self.terms if key in it]},
        }
        return {kind: it for kind, it in found.items() if it}


@dataclass(frozen=True)
class Moment:
    """A time, and the worlds as they were read before and after it."""

    time: str
    before: dict[str, View]
    after: dict[str, View]

    def wanted(self) -> dict[str, Wanted]:
        return {name: Wanted(it.life, it.facts, self.after[name].writes, [it.terms]) for name, it in self.before.items()}


def miscount(counted: dict[str, View], deleted: dict[str, list[View]], excused: int) -> str | None:
    """What is wrong with the coins above `excused`, whichever end of each deleted line is counted as well, if any."""
    sent = {n: outcome for it in counted.values() for n, outcome in it.sent.items() if n > excused}
    got = collections.Counter(n for it in counted.values() for n in it.got if n > excused)
    if doubled := [n for n in got if got[n] > 1 or sent.get(n, "").startswith("Refused")]:
        return f"doubled {doubled}"
    lost = [n for n, outcome in sent.items() if outcome == "Delivered" and n not in got]
    made = [n for n in got if n not in sent]
    if not lost and not made:
        return None
    for line in deleted.keys() - counted.keys():
        for end in deleted[line]:
            has_other_side = lost[0] in end.got if lost else made[0] in end.sent
            if has_other_side and not miscount({**counted, line: end}, deleted, excused):
                return None
    return f"lost {lost}, made from nothing {made}"


class Traffic:
    """Players, who write and pay in the worlds that the operator last saw. Each call names its life, and is sent once."""

    def __init__(self, history: "History") -> None:
        self.history, self.turn, self.numbers, self.last_coin = history, threading.RLock(), itertools.count(1), 0
        self.acknowledged: dict[str, set[str]] = collections.defaultdict(set)

    def play(self, dice: random.Random, payee: str | None = None) -> None:
        with self.turn:
            traders, nodes = self.history.traders(), self.history.cluster.up()
            if len(traders) < 2 or not nodes:
                return
            # Neighbours trade most, so that some restores need no other world.
            index, n = dice.randrange(len(traders)), next(self.numbers)
            one, other = traders[index], traders[index ^ 1 if index ^ 1 < len(traders) else 0] if dice.random() < 0.85 else dice.choice(traders)
            if payee or dice.random() < 0.7:
                reducer, arguments, fact, self.last_coin = "pay", {"to": payee or other.name, "n": n}, f"paid {n}", n
            else:
                reducer, arguments, fact = "write", {"text": f"note {n}"}, f"note {n}"
            status, reply = dice.choice(nodes).ask("POST", f"/v1/worlds/{one.name}/call/{reducer}", arguments, 2, headers={"Reprise-Nonce": one.life})
            record(world=one.name, life=one.life, reducer=reducer, arguments=arguments, status=status, reply=reply)
            if status == 200:
                COUNTS["coins" if reducer == "pay" else "writes"] += 1
                self.acknowledged[one.life].add(fact)
                self.history.positions[one.name] = max(self.history.positions[one.name], reply["position"])

    def run(self, dice: random.Random) -> None:
        while True:
            self.play(dice)
            time.sleep(dice.expovariate(6))


class History:
    """The operator: what it has seen, the steps that it takes, and the checks after each."""

    def __init__(self, seed: int, traits: set[str]) -> None:
        self.dice, self.traits, self.serial = random.Random(seed), traits, itertools.count(1)
        self.program = os.environ["REPRISE_OLD"] if "upgrade" in traits else REPRISE
        self.live: dict[str, View] = {}
        self.seen: dict[str, View] = {}  # The last view of every life.
        self.ends: dict[str, View] = {}  # How each deleted life ended, as its archive has it.
        self.deleted: list[str] = []
        self.positions: dict[str, int] = collections.defaultdict(int)  # The highest that each name has shown.
        self.moments: list[Moment] = []
        self.excused = 0
        self.traffic, self.module = Traffic(self), small_module("coins.rs")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{FOLDER}/full.so", "-xc", "-"], input=SHIM, text=True, check=True)
        self.cluster = self.found()

    # The cluster.

    def found(self) -> Cluster:
        with contextlib.suppress(FileNotFoundError):
            os.remove(f"{FOLDER}/full")
        self.lagging = self.dice.choice(["", "", ".directory/", "a/", "b/", "c/"])
        env = {"LD_PRELOAD": f"{FOLDER}/full.so", "FULL_FOLDER": f"{ARCHIVE}/{self.lagging}", "FULL_WHILE": f"{FOLDER}/full"}
        env |= {"REPRISE_SABOTAGE": "panic"} if "rewind" in self.traits else {}
        flags = ["--sleep-after-ms", "1000", "--archive-snapshot-interval", "2s"] * ("sleepy" in self.traits)
        return brisk_cluster(*flags, count=1 if "one" in self.traits else 3, env=env, program=self.program)

    def replace_cluster(self) -> None:
        self.cluster.lose()
        note("the cluster is lost")
        COUNTS["clusters lost"] += 1
        if self.program != REPRISE:
            self.take_this_release()
        with self.traffic.turn:
            self.live, self.cluster = {}, self.found()

    def has(self, trait: str, chance: float) -> bool:
        return self.dice.random() < chance and trait in self.traits

    def can_replace(self) -> bool:
        return "--replace" in self.cluster.must("restore", "--help")

    def run(self, *words: str, is_noted: bool = True) -> tuple[int, str]:
        began = time.monotonic()
        code, text = self.cluster.run(*words)
        record(command=words, code=code, text=text)
        if is_noted:
            shown = "".join(f"\n      {it}" for it in text.splitlines() if code or it.startswith(("note", "|")) and "--dry-run" not in words)
            note(f"$ {' '.join(words)} -> {code} in {time.monotonic() - began:.1f} s{shown}")
        return code, text

    def insist(self, *words: str) -> None:
        """For commands that are safe to repeat, and may meet a failover."""
        need(until(lambda: self.run(*words, is_noted=False)[0] == 0, 60, 0.5), f"{words}: {self.cluster.run(*words)}")

    def start_and_kill(self, words: list[str]) -> None:
        """Most kills come soon after the command has first changed the list of worlds."""
        listing = self.listing()
        child = spawn([self.program, *words], env=self.cluster.variables(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if self.dice.random() < 0.7:
            until(lambda: child.poll() is not None or self.listing() != listing, 30, 0.01)
            time.sleep(self.dice.random() ** 2 * 0.5)
        else:
            time.sleep(self.dice.random() * 2)
        COUNTS["commands killed"] += child.poll() is None
        note(f"$ {' '.join(words)} -> {'killed' if child.poll() is None else child.returncode}")
        child.kill()
        child.wait()

    def run_twice(self, words: list[str]) -> tuple[int, str]:
        """The first run is killed."""
        self.start_and_kill(words)
        code, text = self.run(*words)
        if "another restore has fenced" not in text:
            return code, text
        COUNTS["reruns that had to wait for a fence"] += 1
        time.sleep(FENCE_S)
        return self.run(*words)

    # Reading.

    def get(self, method: str, path: str, body: str | None = None, life: str | None = None) -> Json:
        headers = {"Reprise-Nonce": life} if life else {}
        reply = until(lambda: (it := self.cluster.ask(method, path, body, headers=headers))[0] not in (0, 503, 504) and it)
        record(method=method, path=path, body=body, reply=reply)
        return reply[1] if reply else fatal("no answer", f"{path}: {self.cluster.ask(method, path, body)}")

    def listing(self) -> dict[str, str]:
        return {it["name"]: it["nonce"] for it in self.get("GET", "/v1/worlds")["worlds"]}

    def traders(self) -> list[View]:
        return [it for _, it in sorted(self.live.items()) if it.line]

    def read(self, name: str, life: str) -> View:
        copies, floor = self.get("GET", f"/v1/worlds/{name}/copies"), self.positions[name]
        acknowledged = self.traffic.acknowledged[life].copy()
        replies = [self.get("POST", f"/v1/worlds/{name}/sql", f"SELECT * FROM {it}") for it in ("note", "sent", "got")]
        view = replace(view_of(name, life, [it.get("rows", []) for it in replies]), terms={it: copies.get(it) for it in TERMS})
        if missing := acknowledged - view.writes:
            fatal("lost write", f"{name} lacks {missing}: {replies}")
        if position := replies[0].get("position"):
            if position < floor:
                fault("position", f"{name} is at {position}, after {floor}")
            self.positions[name] = position
        return view

    def look(self) -> dict[str, View]:
        views = {name: self.read(name, life) for name, life in self.listing().items()}
        self.seen |= {it.life: it for it in views.values()}
        self.live = views
        return views

    def end_of(self, life: str) -> View:
        if life not in self.ends:
            name = self.seen[life].name
            texts = [self.run("export", it, "--world", name, "--life", life, "--at", "latest", "--plain", is_noted=False) for it in ("note", "sent", "got")]
            self.ends[life] = view_of(name, life, [objects(text) for _, text in texts])
            if life in self.deleted and (missing := self.to_its_end(life).least - self.ends[life].facts):
                fatal("lost write", f"the archive of {name}, which was deleted, lacks {missing}")
        return self.ends[life]

    def to_its_end(self, life: str) -> Wanted:
        return Wanted(life, self.seen[life].facts | self.traffic.acknowledged[life], None, [self.seen[life].terms])

    def with_later_terms(self, name: str, wanted: Wanted) -> Wanted:
        """What the operator has decided since the moment stands: for the life itself, and a name's quota and closing."""
        own, namesakes = self.seen[wanted.life].terms, [it.terms for it in self.seen.values() if it.name == name]
        later = [{key: it[key] for key in ("quota_bytes", *["closed", "testers"] * bool(it["closed"] or it is own))} for it in namesakes]
        return replace(wanted, terms=wanted.terms + later, must_be_closed=bool(own["closed"] or namesakes[-1]["closed"]))

    def wanted_at(self, moment: Moment) -> dict[str, Wanted]:
        return {name: self.with_later_terms(name, it) for name, it in moment.wanted().items()}

    # Checks.

    def is_settled(self) -> bool:
        waiting = [it.name for it in self.traders() if "waiting" in self.cluster.sent(it.name).values()]
        return all((self.cluster.status(it).get("outbox") or {}).get("held") for it in waiting)

    @contextlib.contextmanager
    def lull(self) -> Iterator[None]:
        with self.traffic.turn:
            if not until(self.is_settled, 60):
                fatal("stuck message", "".join(f"\n{it.name}: {self.run('outbox', 'show', '--world', it.name, '--json')}" for it in self.traders()))
            yield

    def release(self) -> None:
        for it in self.live.values():
            self.get("DELETE", f"/v1/worlds/{it.name}/outbox/hold", life=it.life)

    def miscount_of(self, views: Iterable[View], ends: slice = slice(None)) -> str | None:
        counted, deleted = {it.line: it for it in views if it.line}, collections.defaultdict(list)
        for life, it in self.seen.items():
            if it.line and it.line not in counted:
                deleted[it.line].append(self.end_of(life))
        return miscount(counted, {line: it[ends] for line, it in deleted.items()}, self.excused)

    def count(self) -> None:
        self.release()
        with self.lull():
            self.look()
            COUNTS["counts"] += 1
            if len({it.line for it in self.traders()}) < len(self.traders()):
                fatal("two of one world", str({it.name: it.line for it in self.traders()}))
            if problem := self.miscount_of(self.traders()):
                fatal("coins", problem + "".join(f"\n      {it}" for it in [*self.traders(), *self.ends.values()]))
            unknown = {n: outcome for it in self.traders() for n, outcome in it.sent.items() if outcome.startswith(("Unknown", "waiting"))}
            if unknown and not self.excused:
                fatal("unknown outcome", str(unknown))

    def compare(self, wanted: dict[str, Wanted]) -> None:
        for name, it in wanted.items():
            view = self.live.get(name) or fatal("missing world", name)
            for kind, difference in it.differences(view).items():
                fatal(kind, f"{name}: {difference}")
        COUNTS["worlds compared"] += len(wanted)

    def check_refusal(self, listing: dict[str, str], seconds: int) -> None:
        if self.listing() != listing:
            fatal("refusal changed worlds", f"{listing} became {self.listing()}")
        began = time.monotonic()
        for it in self.traders():
            self.cluster.call(it.name, "write", text=f"refusal {next(self.serial)}")
        if time.monotonic() - began > seconds:
            fault("fence left", f"the worlds served after {time.monotonic() - began:.0f} s")

    # Steps that are not restores.

    def adopt(self, name: str) -> None:
        """Makes a trader of a world that is new, or that came back from before its first note."""
        if "tables" not in self.get("GET", f"/v1/worlds/{name}/schema"):
            self.insist("publish", self.module, "--world", name)
        self.insist("messages", "accept", "*", "--world", name)
        self.cluster.call(name, "write", text=f"line {name} {next(self.serial)}")

    def new(self) -> None:
        name = self.dice.choice([*NAMES, *NAMES, f"{TEMPLATE}--x", f"{TEMPLATE}--y"])
        if name not in self.live:
            note(f"new {name}")
            self.positions[name] = 0
            if "--" in name:
                self.insist("world", "match", TEMPLATE, name[-1])
            else:
                self.insist("publish", self.module, "--world", name)
            self.adopt(name)
            self.look()

    def trade(self) -> None:
        dice = random.Random(self.dice.random())
        for _ in range(dice.randint(1, 4)):
            self.traffic.play(dice)

    def hold(self) -> None:
        self.run("outbox", "hold", "--world", self.dice.choice(self.traders()).name)
        self.trade()

    def set_terms(self) -> None:
        name = self.dice.choice(self.traders()).name
        self.run(*self.dice.choice([["quota", str(self.dice.randint(50, 99)), "--world", name], ["world", "open", name],
                                    ["world", "close", name], ["world", "close", name, "--testers", TESTER]]))
        self.look()

    def mark(self) -> Moment:
        before = self.look()
        time.sleep(0.1)
        now = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        time.sleep(0.1)
        self.moments.append(Moment(now, before, self.look()))
        note(f"moment {now}: { {name: it.life for name, it in before.items()} }")
        return self.moments[-1]

    def delete(self, *names: str) -> None:
        for name in names or [self.dice.choice(self.traders()).name]:
            if self.run("world", "delete", name, "--yes")[0] and name in self.listing():
                self.insist("outbox", "hold", "--world", name)
                self.insist("world", "delete", name, "--yes")
            self.deleted.append(self.live[name].life)
            self.live = {key: it for key, it in self.live.items() if key != name}

    def kill_node(self) -> None:
        if len(self.cluster.up()) == 3:
            note("a node is killed")
            COUNTS["nodes killed"] += 1
            self.dice.choice(self.cluster.nodes).kill()
        else:
            self.cluster.start()

    def take_this_release(self) -> None:
        note("the faults so far are the last release's")
        FAULTS.clear()
        self.cluster.program = self.program = REPRISE

    def upgrade(self) -> None:
        self.cluster.start()
        self.take_this_release()
        with self.traffic.turn:
            self.cluster.roll()
        need(until(lambda: self.cluster.ask("GET", "/v1/restores")[0] == 200, 120), "the revision has not risen")

    def copy(self) -> None:
        one = self.dice.choice(self.traders())
        wanted, name = self.to_its_end(one.life), f"copy{next(self.serial)}"
        if self.run("fork", "--world", one.name, "--as", name)[0]:
            fatal("refused", "a fork")
        if missing := wanted.least - self.look()[name].facts:
            fatal("lost write", f"{name} lacks {missing}")

    # Restores by name.

    def back(self) -> None:
        """Some worlds go back to a moment, whether they are live, deleted or have lost their names to others."""
        moment = self.dice.choice(self.moments[-4:])
        wanted = {name: it for name, it in moment.wanted().items() if is_trader(name)}
        if wanted:
            self.restore(self.dice.sample(sorted(wanted), min(len(wanted), self.dice.choice([1, 1, 2]))), wanted, moment)

    def again(self) -> None:
        """A world comes back as it ended, perhaps under another name. That loses nothing, so it must pass."""
        one = self.dice.choice(self.traders())
        new_name = f"r{next(self.serial)}" if self.dice.random() < 0.5 else None
        if not self.restore([one.name], {one.name: self.to_its_end(one.life)}, None, new_name):
            fault("refused", "a world that was to come back as it ended")

    def rewind(self) -> None:
        self.cluster.start()
        one, earlier = self.dice.choice(self.traders()), self.live
        poison(self.cluster, one.name)
        words = ["rewind", "--world", one.name, "--data", self.dice.choice(self.cluster.nodes).data]
        if self.has("cut", 0.7):
            self.start_and_kill(words)
        if self.run(*words)[0] and (self.listing().get(one.name, one.life) == one.life or self.cluster.notes(one.name) is None):
            fatal("refused", "a rewind")
        self.insist("publish", self.module, "--world", one.name)
        COUNTS["rewinds"] += 1
        self.check_restored({one.name: self.to_its_end(one.life)}, earlier, None, False)

    def revive(self) -> None:
        one = self.seen[self.dice.choice(self.deleted[-4:])] if self.deleted else None
        if one and one.line and one.name not in self.live and one.line not in [it.line for it in self.traders()]:
            self.restore([one.name], {one.name: self.to_its_end(one.life)}, None)

    def restore(self, names: list[str], wanted: dict[str, Wanted], moment: Moment | None, new_name: str | None = None) -> bool:
        """Follows the refusals' advice, and says whether the worlds came back."""
        replaces = self.dice.random() < 0.7 and not new_name and self.can_replace()
        is_quiet, flags, is_advised, is_guess = not self.has("busy", 0.5), [], False, False
        with self.lull() if is_quiet else contextlib.nullcontext():
            if self.has("sleepy", 0.7):
                time.sleep(2.5)
            if new_name:
                self.delete(*names)
            for _ in range(6):
                words = ["restore", "--world", names[0], *["--with", ",".join(names[1:])] * (len(names) > 1), *flags]
                words += ["--at", moment.time] if moment else []
                words += ["--as", new_name] if new_name else ["--replace"] * replaces
                if not moment or len(names) == 1 and not replaces:
                    words += ["--life", wanted[names[0]].life]
                earlier = self.live
                refusal = self.attempt(words, names, is_quiet)
                if not refusal:
                    if is_guess and not flags:
                        fault("unnamed remedy", "every world of the moment could be restored, which the refusal had not said")
                    self.check_restored({it: wanted.get(it) for it in names}, earlier, new_name, "--accept-loss" in flags)
                    return True
                if is_advised and is_quiet and not self.excused:
                    fault("remedy", "the advice was followed, and the restore is still refused")
                needed = re.findall(r"same time: --with (\S+)\.", refusal)
                in_the_way = re.findall(r"`(\S+)` stands in the place", refusal)
                too_new = [name for it in re.findall(r"so delete them: ([^.]*)\.", refusal) for name in it.split(", ")]
                if is_quiet and moment and "lost or doubled" in refusal:
                    self.judge_refusal(names, moment)
                if "--accept-loss" in refusal and not flags and self.has("accept", 0.5):
                    flags, is_advised = ["--accept-loss"], True
                elif (needed or in_the_way or too_new) and not new_name:
                    for name in sorted(self.live.keys() & {*in_the_way, *too_new}):
                        self.delete(name)
                    names = list(dict.fromkeys(names + [name for it in needed for name in it.split(",")]))
                    is_advised = not in_the_way
                    COUNTS["remedies followed"] += 1
                elif moment and not wanted.keys() <= set(names) and not is_guess:
                    COUNTS["refusals that named no lossless remedy"] += 1
                    names, is_advised, is_guess = list(dict.fromkeys([*names, *wanted])), False, True
                else:
                    COUNTS["restores given up"] += 1
                    break
        return False

    def attempt(self, words: list[str], names: list[str], is_quiet: bool) -> str | None:
        """A dry run and a real one. Gives the refusal."""
        dry_code, text = self.run(*words, "--dry-run")
        live = [it for it in names if it in self.live and "--replace" not in words]
        if live and dry_code:
            COUNTS["refusals"] += 1
            return text
        if live:
            self.delete(*live)
        listing, is_cut = self.listing(), self.has("cut", 0.5) and not dry_code
        code, text = self.run_twice(words) if is_cut else self.run(*words)
        if is_cut and "leave out --at" in text:
            COUNTS["reruns that had to drop --at"] += 1
            code, text = self.run(*words[:words.index("--at")], *words[words.index("--at") + 2:])
        if is_cut and "never overwritten" in text and not self.get("GET", "/v1/worlds").get("pending"):
            return None  # The first run had finished.
        if bool(code) != bool(dry_code) and (is_quiet or "lost or doubled" not in text) and (code or is_quiet):
            fault("dry run", f"it gave {dry_code}, and the restore {code}")
        if code:
            COUNTS["refusals"] += 1
            self.check_refusal(listing, SERVES_WITHIN_S + FENCE_S * is_cut)
        return text if code else None

    def judge_refusal(self, names: list[str], moment: Moment) -> None:
        """A refusal is needless if the coins would have been right, with none on its way."""
        if not self.excused and all(it in moment.before and moment.before[it] == moment.after[it] for it in names):
            views = {**self.look(), **{it: moment.before[it] for it in names}}.values()
            if all(outcome == "Delivered" for it in views if it.line for outcome in it.sent.values()):
                COUNTS["refusals judged"] += 1
                if not self.miscount_of(views, slice(-1, None)):
                    fault("needless refusal", "the coins would have been right")

    def check_restored(self, wanted: dict[str, Wanted | None], earlier: dict[str, View], new_name: str | None, is_lossy: bool) -> None:
        COUNTS["restores by name"] += 1
        if is_lossy:
            COUNTS["losses accepted"] += 1
            self.excused = self.traffic.last_coin
        names, known = [new_name] if new_name else list(wanted), {}
        for name, it in wanted.items():
            if it:
                it = self.with_later_terms(name, it)
                terms = it.terms.copy()
                terms += [{**it.terms[0], "quota_bytes": None}] * bool(new_name)
                # A match that has ended comes back as an ordinary world.
                has_ended = name not in earlier or earlier[name].life != it.life or it.life in self.deleted
                terms += [{**it.terms[0], "match": None}] * has_ended
                known[new_name or name] = replace(it, terms=terms, must_be_closed=it.must_be_closed and not new_name)
        self.look()
        self.compare(known)
        others, before = [{name: it.life for name, it in views.items() if name not in names} for views in (self.live, earlier)]
        if others != before:
            fatal("other worlds changed", f"{before} became {others}")

    # Restores that may well be refused.

    def state_of_directory(self) -> tuple[dict[str, str], int]:
        return self.listing(), self.get("GET", "/v1/restores")["generation"]

    def venture(self, words: list[str], has_dry_run: bool = True) -> bool:
        """Says whether it passed. If not, it must have changed nothing."""
        before = self.state_of_directory()
        dry_code = self.run("restore", *words, "--dry-run")[0] if has_dry_run else None
        code, _ = self.run("restore", *words)
        if has_dry_run and bool(code) != bool(dry_code):
            fault("dry run", f"it gave {dry_code}, and the restore {code}")
        if code and self.state_of_directory() != before:
            fatal("refusal changed the directory", f"{before} became {self.state_of_directory()}")
        if code:
            self.check_refusal(before[0], SERVES_WITHIN_S)
        return not code

    def slip(self) -> None:
        worlds = self.dice.choice([["--all"], ["--world", self.dice.choice(self.traders()).name]])
        at = self.dice.choice(["3h ago", "2020-01-01T00:00:00Z", "2099-01-01T00:00:00Z"])
        COUNTS["wrong times"] += 1
        if self.venture([*worlds, "--replace", "--at", at]):
            fatal("wrong time", f"a restore to {at} has passed")

    def by_token(self) -> None:
        one, earlier, name = self.dice.choice(self.traders()), self.live, f"token{next(self.serial)}"
        grant = self.dice.choice([["*", "--write"], [one.name, "--write"], [one.name], ["other", "--write"], ["*", "--write", "--max-worlds", "1"]])
        code, text = self.run("token", "issue", name, "--worlds", *grant, "--json", is_noted=False)
        if code:
            return
        with self.lull():
            has_passed = self.venture(["--world", one.name, "--replace", "--token", objects(text)[0]["token"]])
            COUNTS["tokens' restores" if has_passed else "tokens refused"] += 1
            if has_passed:
                self.check_restored({one.name: self.to_its_end(one.life)}, earlier, None, False)
            elif grant == ["*", "--write"]:
                fault("refused", "a token that covers every world")

    @contextlib.contextmanager
    def bad_file(self, life: View) -> Iterator[None]:
        """One of the life's or the directory's. The nodes may write it again meanwhile."""
        folder = pathlib.Path(ARCHIVE, self.dice.choice([f"{life.name}/{life.life}"] * 3 + [".directory"]))
        files = sorted(it for it in folder.rglob("*") if it.is_file() and not it.name.startswith("."))
        with contextlib.ExitStack() as undo:
            with contextlib.suppress(FileNotFoundError, IndexError):
                path = self.dice.choice(files)
                whole = path.read_bytes()
                flips = self.dice.random() < 0.4 and bool(whole)
                bad = whole[:len(whole) // 2] + bytes([whole[len(whole) // 2] ^ 1]) + whole[len(whole) // 2 + 1:] if flips else None
                note(f"{path.relative_to(ARCHIVE)} {'has a wrong bit' if flips else 'is missing'}")
                path.write_bytes(bad) if bad else path.unlink()
                undo.callback(lambda: (path.exists() and path.read_bytes() != bad) or path.write_bytes(whole))
            yield

    def damaged(self) -> None:
        moment, earlier = self.dice.choice(self.moments[-3:]), self.live
        one = self.dice.choice(list(moment.before.values()))
        is_all = self.dice.random() < 0.6 or not is_trader(one.name)
        with self.lull():
            with self.bad_file(one):
                has_passed = self.venture([*(["--all"] if is_all else ["--world", one.name]), "--replace", "--at", moment.time], False)
            COUNTS["restores beside a bad file" if has_passed else "refusals beside a bad file"] += 1
            if has_passed and is_all:
                self.check_all(self.wanted_at(moment))
            elif has_passed:
                self.check_restored({one.name: moment.wanted()[one.name]}, earlier, None, False)

    # Restores of every world.

    def all_back(self) -> None:
        moment, replaces = self.dice.choice(self.moments[-5:]), self.dice.random() < 0.7 and self.can_replace()
        if not replaces:
            self.delete(*sorted(self.live, reverse=True))
        self.restore_all(["--at", moment.time, *["--replace"] * replaces])
        self.check_all(self.wanted_at(moment))

    def lose(self) -> None:
        """Whatever follows the archived moment may or may not survive."""
        self.cluster.start()
        moment, optional = self.mark(), set()
        self.cluster.archived(*self.live)
        until(lambda: self.cluster.ask("POST", "/v1/restores/archived")[0] != 503)
        time.sleep(1.5)
        wanted = {name: replace(it, most=None) for name, it in moment.wanted().items()}
        if self.has("cut", 0.3) and self.can_replace():
            earlier = self.dice.choice(self.moments[-4:])
            self.start_and_kill(["restore", "--all", "--replace", "--at", earlier.time])
            self.replace_cluster()
            self.restore_all([])
            # The first look would let the players in before the one that is checked.
            with self.traffic.turn:
                has_gone_back = self.look().keys() != wanted.keys() or any(it.differences(self.live[name]) for name, it in wanted.items())
                return self.check_all(self.wanted_at(earlier) if has_gone_back else wanted)
        if self.has("lag", 0.7):
            note(f"the archive's /{self.lagging} is full")
            lag()
        for _ in range(self.dice.randint(0, 5)):
            # A deletion waits for the world's archive.
            may_delete = len(self.traders()) > 2 and (self.lagging == ".directory/" or not os.path.exists(f"{FOLDER}/full"))
            self.dice.choice([self.trade, self.trade, self.new, *[self.delete] * may_delete])()
            optional |= {name for name, _ in {(name, it.life) for name, it in self.live.items()} ^ {(name, it.life) for name, it in wanted.items()}}
        self.replace_cluster()
        flags = []
        if self.dice.random() < 0.4:
            moment = self.dice.choice(self.moments[-5:])
            flags, wanted, optional = ["--at", moment.time], self.wanted_at(moment), set()
        wanted = {name: it for name, it in wanted.items() if name not in optional}
        while self.has("cut", 0.4):
            self.start_and_kill(["restore", "--all", *flags])
            time.sleep(self.dice.choice([0, 0.3, 1.2]))
            self.replace_cluster()
        if self.dice.random() < 0.4 and (later := [it for it in wanted if is_trader(it)]):
            self.restore_in_steps(self.dice.choice(later), flags, wanted)
            wanted = {name: replace(it, most=None) for name, it in wanted.items()}
        else:
            self.restore_all(flags)
        self.check_all(wanted, optional)

    def restore_in_steps(self, later: str, flags: list[str], wanted: dict[str, Wanted]) -> None:
        """One world is left for later, and is paid meanwhile."""
        self.restore_all([*flags, "--except", later])
        self.look()
        self.release()
        for _ in range(3):
            self.traffic.play(random.Random(self.dice.random()), later)
        COUNTS["restores in steps"] += 1
        if self.dice.random() < 0.5:
            self.restore_all(flags)
        elif self.attempt(["restore", "--world", later, *([] if self.can_replace() else [*flags, "--life", wanted[later].life])], [later], True):
            fatal("refused", "a world that was left for later")

    def restore_all(self, flags: list[str]) -> None:
        words = ["restore", "--all", *flags]
        dry_code, text = self.run(*words, "--dry-run")
        if rollbacks := re.findall(r"--max-rollback (\d+)s", text):
            COUNTS["remedies followed"] += 1
            words += ["--max-rollback", f"{max(map(int, rollbacks))}s"]
            dry_code, text = self.run(*words, "--dry-run")
        code, text = self.run_twice(words) if self.has("cut", 0.4) and not dry_code else self.run(*words)
        if bool(code) != bool(dry_code):
            fault("dry run", f"it gave {dry_code}, and the restore {code}")
        if code:
            fatal("refused", "a restore of every world")
        COUNTS["restores of all"] += 1

    def check_all(self, wanted: dict[str, Wanted], optional: Iterable[str] = ()) -> None:
        self.look()
        self.compare(wanted)
        if extra := self.live.keys() - wanted.keys() - set(optional):
            fatal("undone world", str(extra))
        for name in [name for name, it in self.live.items() if is_trader(name) and not it.line]:
            self.adopt(name)
        self.look()

    def play(self, steps: int) -> None:
        self.cluster.publish(TEMPLATE, wasm=self.module)
        self.insist("world", "template", TEMPLATE, "--expire-after", "0", "--max-matches", "17")
        self.look()
        if "busy" in self.traits:
            threading.Thread(target=self.traffic.run, args=[random.Random(self.dice.random())], daemon=True).start()
        plain = {self.new: 4, self.trade: 8, self.mark: 5, self.hold: 1, self.set_terms: 2, self.delete: 2, self.copy: 0.4}
        restores = {self.back: 6, self.again: 2, self.revive: 3, self.all_back: 1.5, self.lose: 2, self.rewind: 4 * ("rewind" in self.traits)}
        ventures = {self.slip: 1.5 * ("slips" in self.traits), self.by_token: 2 * ("tokens" in self.traits), self.damaged: 3 * ("damage" in self.traits)}
        weights = {**plain, **restores, self.kill_node: 2 * ("kills" in self.traits), **ventures}
        for index in range(steps):
            while len(self.traders()) < (2 if index else 4):
                self.new()
            if index == steps // 3 and self.program != REPRISE:
                self.dice.choice([self.upgrade, self.lose])()
            step = self.dice.choices(list(weights), list(weights.values()))[0] if index else self.mark
            if step in ventures and self.program != REPRISE:
                continue
            step()
            if step in restores | ventures and self.dice.random() < 0.7:
                self.count()
        self.count()


def view_of(name: str, life: str, tables: list[list[Json]]) -> View:
    notes, sent, got = tables
    return View(name, life, tuple(it["text"] for it in notes), {it["n"]: it["outcome"] for it in sent}, tuple(it["n"] for it in got))


def main() -> None:
    seed, named = int(WORDS[0]), set(WORDS[1:])
    need(named <= {*TRAITS, "plain"}, f"the traits are {', '.join(TRAITS)}")
    dice = random.Random(-seed)
    traits = named or {trait for trait, chance in TRAITS.items() if dice.random() < chance}
    steps = next((int(it.partition("=")[2]) for it in sys.argv if it.startswith("--steps=")), 45)
    note(f"seed {seed}: {' '.join(sorted(traits))}, in {FOLDER}")
    History(seed, traits).play(steps)
    finish()


if __name__ == "__main__":
    main()
