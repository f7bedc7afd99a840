#!/usr/bin/env python3
"""Checks a record of storm.py: it runs the world's journal on a model of the bank, and compares all that was told.

    check.py RECORD [--spoil]      # --spoil makes one mistake at a time in a sound record, and expects each to be caught
"""
import bisect
import collections
import copy
import json
import sys

NAMED, SAMPLED = "SELECT id, gold FROM purse WHERE zone = 0", "SELECT id, n FROM tally EVERY 100 MS"


def rows_of(text):
    return sorted(tuple(map(int, row.split(":"))) for row in text.split(",") if row)


def apply(purses, kind, a, b, amount):
    """The purses, as (id, zone, gold), after a call. None if it fails."""
    new = [list(it) for it in purses]
    if kind == 1:
        new[b][1] = amount % 3
    else:
        new[b][2] += amount
        new[a][2] -= amount
    return [tuple(it) for it in new] if kind < 2 and new[a][2] >= 0 else None


def shown(purses, queries):
    rows = set()
    for sql in queries:
        if sql.startswith("SELECT * FROM purse WHERE zone"):
            rows |= {it for it in purses if it[1] == int(sql[-1])}
        if sql.endswith("gold > 100"):
            rows |= {it for it in purses if it[2] > 100}
        if sql.endswith("LIMIT 3"):
            rows |= set(sorted(purses, key=lambda it: (it[2], it[0]))[-3:])
    return sorted(rows), [(id, gold) for id, zone, gold in purses if zone == 0 and NAMED in queries]


class History:
    """What the journal says. `states[n]` follows the nth call that committed."""

    def __init__(self, record, blame):
        calls = {int(it[4]): tuple(map(int, it[5:9])) for it in record["lines"] if it[2] == "call"}
        self.states, self.positions, self.zones, self.runs = [[(it, it % 3, 100) for it in range(12)]], [], [None], {}
        self.was_restored = any(it[2:4] == ["fault", "restore"] for it in record["lines"])
        for n, row in enumerate(record["journal"], 1):
            op, before = row["op"], self.states[-1]
            after = apply(before, *calls[op])
            if row["n"] != n or op in self.runs or after is None or self.positions[-1:] >= [int(row["position"])]:
                blame("journal", row)
            self.runs[op] = n
            self.states.append(after or before), self.positions.append(int(row["position"])), self.zones.append(before[calls[op][1]][1])
        for rows in record["copies"]:
            if sorted((it["id"], it["zone"], it["gold"]) for it in rows or []) != self.states[-1]:
                blame("copies differ", rows)

    def count(self, position):
        return bisect.bisect_right(self.positions, position)

    def at(self, position):
        return self.states[self.count(position)]


class Player:
    """Each method takes the lines of its name."""

    def __init__(self, history, seen, blame):
        self.history, self.seen, self.blame = history, seen, blame
        self.calls, self.queries, self.views, self.events = {}, {}, {}, []
        self.held, self.cache = [], ([], [])
        self.position = self.read = self.replied = self.sampled = self.last_ran = 0
        self.heard = self.zone = None
        self.is_closing = self.is_closed = self.is_inside = self.is_emptied = False

    def call(self, time, number, op, kind, a, b, amount, timeout):
        self.calls[int(number)] = (self.seen[0], int(op), (int(kind), int(a), int(b), int(amount)), int(timeout))

    def query(self, time, number, sql):
        self.queries[number] = self.seen[0]

    def view(self, time, number, *queries):
        self.views[number], self.zone = queries, int(queries[0][-1])

    def close(self, time, *_):
        self.is_closing = True

    def connected(self, time, *_):
        self.is_inside = True

    def closed(self, time, code="", message=""):
        self.is_closed = True
        excuses = ["unavailable"] + ["unknownworld"] * self.history.was_restored
        if code and (self.is_inside or code.lower().replace("_", "") not in excuses):
            self.blame("closed", code, message)

    def lost(self, time, code, message):
        if not self.is_closing:
            self.blame("view lost", code, message)

    def viewed(self, time, number):
        self.held = self.views.pop(number)

    def refused(self, time, number, code, message):
        if self.views.pop(number, None) is None:
            self.queries.pop(number)
        if code.lower() not in ("unavailable", "overloaded", "throttled") and not (self.is_closing or self.is_closed):
            self.blame("refused", code, message)

    def saw(self, position):
        self.seen[0] = max(self.seen[0], position)

    def rows(self, time, number, position, rows):
        position, floor = int(position), self.queries.pop(number)
        if rows_of(rows) != [(id, gold) for id, _, gold in self.history.at(position)]:
            self.blame("wrong query", position, rows)
        if position < floor:
            self.blame("stale query", position, floor)
        self.saw(position)

    def verdict(self, time, number, outcome, position, value, code="", message=""):
        if int(number) not in self.calls:
            return self.blame("two verdicts", number)
        (floor, op, arguments, timeout), position = self.calls.pop(int(number)), int(position)
        n = self.history.runs.get(op)
        if outcome == "committed" and (n != int(value) or self.history.positions[n - 1] != position):
            self.blame("lost call", op, position, value, n)
        if outcome in ("failed", "refused") and n:
            self.blame(f"{outcome} call ran", op, code, message)
        if outcome == "failed" and position and apply(self.history.at(position), *arguments):
            self.blame("failed for nothing", op, message)
        is_ended = self.history.was_restored and code.lower().replace("_", "") == "sessionexpired"
        if outcome == "unknown" and not (timeout or self.is_closing or is_ended):
            self.blame("unknown for nothing", op, code, message)
        if outcome == "refused" and code.lower() not in ("unavailable", "overloaded", "throttled") and not (self.is_closing or self.is_closed):
            self.blame("refused", code, message)
        if position:
            if position <= floor:
                self.blame("ran in the past", op, position, floor)
            if position <= self.replied or int(number) < self.last_ran:
                self.blame("verdicts out of order", op, position, self.replied)
            self.replied, self.last_ran = position, int(number)
            if position > self.position and not self.is_closing and self.cache not in self.expected(position):
                self.blame("reply before its effects", op, position, self.position)
            self.saw(position)

    def expected(self, position):
        """A change of view may be in the cache before it is reported."""
        return [shown(self.history.at(position), it) for it in (self.held, *list(self.views.values())[:4])]

    def event(self, time, n):
        self.events.append(int(n))

    def update(self, time, position, missed, rows, named, sampled, sampled_at, stamp):
        position, events, self.events, self.cache = int(position), self.events, [], (rows_of(rows), rows_of(named))
        if position < self.position:
            self.blame("position fell", position, self.position)
        if self.cache not in self.expected(position) and not (self.is_closing and self.cache == ([], [])):
            self.blame("wrong view", position, self.cache, self.expected(position)[0])
        count = self.history.count(position)
        if self.heard is not None:
            due = [n for n in range(self.heard + 1, count + 1) if self.history.zones[n] == self.zone]
            if events != (due if missed == "0" else [n for n in due if n in events]):
                self.blame("wrong events", position, events[:9], due[:9])
        if sampled and rows_of(sampled) != [(0, self.history.count(int(sampled_at)))]:
            self.blame("wrong sample", sampled, sampled_at)
        if sampled and int(sampled_at) < self.sampled:
            self.blame("known: sample fell (K8-7, B8103)", sampled_at, self.sampled)
        self.position, self.sampled = position, int(sampled_at)
        self.heard = count if self.held or self.heard is not None or self.cache != ([], []) else None
        self.saw(position)

    def finish(self, name):
        if self.calls or self.queries or self.views:
            self.blame("never answered", name, list(self.calls)[:5], list(self.queries)[:5], list(self.views)[:5])
        if self.is_closed:
            return
        if not self.is_inside:
            self.blame("never let in", name)
        if self.cache not in self.expected(2**62) or self.heard is not None and self.zone in self.history.zones[self.heard + 1:]:
            self.blame("never caught up", name, self.position)


def check(record, say=print):
    problems, where, seen, players, counts = [], [None], [0], {}, collections.Counter()

    def blame(*words):
        problems.append((*words, where[0]))
    history, last_run, names = History(record, blame), {}, {}
    for time, name, verb, *words in record["lines"]:
        where[0] = (name, round(time - record["lines"][0][0], 2))
        counts[words[1] if verb == "verdict" else verb] += 1
        if verb == "open":
            players[name] = Player(history, seen, blame)
        if verb == "connected" and words[1:] and words[1]:
            names[words[1]] = name
        if verb == "call" and (n := history.runs.get(int(words[1]))):
            if n < last_run.get(name, 0):
                blame("calls ran out of order", words[1])
            last_run[name] = n
        if hasattr(Player, verb):
            getattr(players[name], verb)(time, *words)
    where[0] = "at the end"
    for name, player in players.items():
        player.finish(name)
    present = {}
    for visit in record["visits"]:
        if visit["enters"] == present.get(visit["who"], False):
            blame("arrivals and leavings do not alternate", visit)
        present[visit["who"]] = visit["enters"]
    for who, name in names.items():
        if present.get(who) == players[name].is_closed:
            blame("wrong presence", name, present.get(who))

    say(dict(counts))
    for kind, count in collections.Counter(it[0] for it in problems).items():
        say(f"{count} of `{kind}`:", *[f"\n    {it[1:]}"[:400] for it in problems if it[0] == kind][:4])
    return [it for it in problems if not it[0].startswith("known")]


def spoil(record):
    def change(test, *edits):
        def mistake(it):
            lines = [line for line in it["lines"] if test(line)]
            line = lines[len(lines) // 2]
            for place, edit in edits:
                line[place] = edit(line[place])
        return mistake

    def lose(test):
        return change(test, (2, lambda _: "nothing"))

    def repeat(it):
        place = [place for place, line in enumerate(it["lines"]) if line[2] == "event"][500]
        it["lines"].insert(place, it["lines"][place])

    def stale(it):
        answers = [line for line in it["lines"] if line[2] == "rows"]
        answers[-1][4:] = answers[0][4:]

    def reorder(it):
        name = next(line[1] for line in it["lines"] if committed(line))
        first, second = [line for line in it["lines"] if committed(line) and line[1] == name][:2]
        first[3:], second[3:] = second[3:], first[3:]

    def committed(line):
        return line[2] == "verdict" and line[4] == "committed"

    def update(line):
        return line[2] == "update" and line[5]
    mistakes = {
        "a lost call": lambda it: it["journal"].pop(len(it["journal"]) // 2),
        "a call that ran twice": lambda it: it["journal"].append({**it["journal"][-1], "n": len(it["journal"]) + 1, "position": 2**40}),
        "a refused call that ran": change(committed, (4, lambda _: "refused"), (7, lambda _: "unavailable")),
        "a failed call that ran": change(committed, (4, lambda _: "failed")),
        "a wrong value": change(committed, (6, lambda it: it + "1")),
        "no verdict": lose(committed),
        "a wrong row": change(update, (5, lambda it: it.rstrip(",") + "1")),
        "a wrong sample": change(lambda line: line[2] == "update" and line[7], (7, lambda it: it.rstrip(",") + "1")),
        "a position that falls": change(update, (3, lambda it: str(int(it) // 2))),
        "a lost event": lose(lambda line: line[2] == "event"),
        "a repeated event": repeat,
        "verdicts out of order": reorder,
        "a stale query": stale,
        "a copy that differs": lambda it: it["copies"][1][0].update(gold=10**6),
        "a lost arrival": lambda it: it["visits"].pop(0),
    }
    assert not check(record), "the record is not sound"
    for name, mistake in mistakes.items():
        spoilt = copy.deepcopy(record)
        mistake(spoilt)
        print(f"{name}: {sorted({it[0] for it in check(spoilt, lambda *_: None)}) or sys.exit(f'{name} was missed')}")


if __name__ == "__main__":
    sys.exit(bool((spoil if "--spoil" in sys.argv else check)(json.load(open(sys.argv[1])))))
