"""Checks what the players of one world saw. It replays the world's deeds into SQLite, which then answers each of their queries."""
import bisect
import collections
import copy
import json
import re
import sqlite3
from collections.abc import Callable, Iterator
from typing import Any

Line = dict[str, Any]
OF_MY_PARTY = "party IN (SELECT party FROM all_member WHERE player = me())"
# Each table's columns, and who sees a row.
TABLES = {
    "unit": ("id INTEGER PRIMARY KEY, owner, cloak, x, y, score", "cloak <> 1 OR owner = me()"),
    "flag": ("id INTEGER PRIMARY KEY, x DEFAULT 0, y DEFAULT 0, score DEFAULT 0", "1"),
    "camera": ("owner PRIMARY KEY, x DEFAULT 0, y DEFAULT 0, coins DEFAULT 0", "owner = me()"),
    "member": ("player PRIMARY KEY, party", "1"),
    "loot": ("id INTEGER PRIMARY KEY, party, flag", OF_MY_PARTY),
    "friend": ("owner, flag, PRIMARY KEY (owner, flag)", "owner = me()"),
}
EFFECTS = {
    "unit": "REPLACE INTO all_unit VALUES (:a, :caller, :op % 3, :b, :c, :op % 7)",
    "slay": "DELETE FROM all_unit WHERE id = :a",
    "flag": "INSERT INTO all_flag (id, x, y) VALUES (:a, :b, :c) ON CONFLICT DO UPDATE SET x = :b, y = :c",
    "score": "INSERT INTO all_flag (id, score) VALUES (:a, :b) ON CONFLICT DO UPDATE SET score = :b",
    "furl": "DELETE FROM all_flag WHERE id = :a",
    "look": "INSERT INTO all_camera (owner, x, y) VALUES (:caller, :b, :c) ON CONFLICT DO UPDATE SET x = :b, y = :c",
    "earn": "INSERT INTO all_camera (owner, coins) VALUES (:caller, 1) ON CONFLICT DO UPDATE SET coins = coins + 1",
    "join": "REPLACE INTO all_member VALUES (:caller, :a % 3)",
    "leave": "DELETE FROM all_member WHERE player = :caller",
    "loot": "REPLACE INTO all_loot VALUES (:a, :op % 3, :b + 10)",
    "spend": "DELETE FROM all_loot WHERE id = :a",
    "befriend": "REPLACE INTO all_friend VALUES (:caller, :a)",
    "spurn": "DELETE FROM all_friend WHERE owner = :caller AND flag = :a",
    "cry": "SELECT 1",
}


class Report:
    def __init__(self) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.broken: dict[str, list[Any]] = collections.defaultdict(list)

    def require(self, promise: str, holds: bool, *evidence: Any) -> None:
        self.counts[promise] += 1
        if not holds:
            self.broken[promise].append(evidence)


class Model:
    def __init__(self, deeds: list[Line]) -> None:
        self.waiting, self.caller, self.database = collections.deque(deeds), "", sqlite3.connect(":memory:")
        self.database.create_function("me", 0, lambda: self.caller)
        for name, (columns, rule) in TABLES.items():
            self.database.executescript(f"CREATE TABLE all_{name} ({columns}); CREATE VIEW {name} AS SELECT * FROM all_{name} WHERE {rule}")

    def answer(self, position: int, caller: str, sql: str) -> list[list[Any]]:
        while self.waiting and self.waiting[0]["position"] <= position:
            deed = self.waiting.popleft()
            self.database.execute(EFFECTS[deed["kind"]], deed)
        # A live join gives each row once.
        sql = re.sub(r"^SELECT (\w+\.\*)", r"SELECT DISTINCT \1", re.sub(r" EVERY .*", "", sql))
        self.caller = caller
        return [list(it) for it in self.database.execute(sql.replace(":caller", "me()"))]


def of_kind(lines: list[Line], what: str) -> list[Line]:
    return [it for it in lines if it["what"] == what]


def check_calls(report: Report, deeds: list[Line], lines: list[Line], identities: dict[int, str]) -> None:
    calls, verdicts = ({it["op"]: it for it in of_kind(lines, what)} for what in ("call", "verdict"))
    ran = collections.defaultdict(list)
    for deed in deeds:
        ran[deed["op"]].append(deed)
    report.require("ORD-5 every deed was asked for", set(ran) - {0} <= set(calls))
    acknowledged, latest = sorted((it["at"], it["position"]) for it in verdicts.values() if "position" in it), [(0, 0)]
    for at, position in acknowledged:
        latest.append((at, max(position, latest[-1][1])))
    seen_by: Callable[[int], int] = lambda at: latest[bisect.bisect_left(latest, (at, 0)) - 1][1]
    last: dict[int, int] = {}
    for op, call in calls.items():
        verdict = verdicts.get(op, {"outcome": "none"})
        report.require("LIVE-2 every call is settled, and none is unknown", verdict["outcome"] in ("committed", "failed", "refused"), call, verdict)
        if verdict["outcome"] == "committed":
            same = ("a",) if call["kind"] == "ponder" else ("kind", "a", "b", "c")
            owed = [[verdict["position"], identities[call["player"]], *map(call.get, same)]]
            report.require("DUR-2, RUN-1 a committed call ran once, as it was sent", [[it["position"], it["caller"], *map(it.get, same)] for it in ran[op]] == owed, call, verdict, ran[op])
            report.require("VIEW-1 a call's effects come before its reply", call["kind"] != "earn" or verdict["view"] >= verdict["position"], verdict)
        elif verdict["outcome"] in ("failed", "refused"):
            report.require("ORD-5, RUN-6 a failed or refused call left no trace", not ran[op], verdict, ran[op])
        if "position" in verdict:
            report.require("ORD-6 a call runs after all that was acknowledged", verdict["position"] > seen_by(call["at"]), call, verdict)
            report.require("RUN-4 a session's calls run in order", verdict["position"] > last.get(call["player"], 0), verdict)
            last[call["player"]] = verdict["position"]
    for it in of_kind(lines, "read"):
        report.require("ORD-7 a read is fresh", it["position"] >= seen_by(it["sent"]), it)


def claims(lines: list[Line]) -> Iterator[tuple[int, int, str, str, list[Any]]]:
    """Each position, player, promise, query and rows that a player was shown."""
    held: dict[int, dict[str, Line]] = collections.defaultdict(dict)
    for it in lines:
        if it["what"] == "read":
            yield it["position"], it["player"], "ORD-8, SEC-2 a player's report is exact", it["sql"], it["rows"]
        elif it["what"] == "view":
            held[it["player"]] = {sql: seen for sql, seen in (held[it["player"]] | it["changed"]).items() if seen}
            for sql, seen in held[it["player"]].items():
                if " EVERY " not in sql:
                    yield it["position"], it["player"], "VIEW-1, SEC-2 a view is exact", sql, seen["rows"]
                elif sql in it["changed"] and "sampledAt" in seen:
                    yield seen["sampledAt"], it["player"], "VIEW-23 a sample is exact and in order", sql, seen["rows"]


def check_rows(report: Report, deeds: list[Line], lines: list[Line], identities: dict[int, str]) -> None:
    model = Model(deeds)
    for position, player, promise, sql, rows in sorted(claims(lines), key=lambda it: it[0]):
        owed = model.answer(position, identities[player], sql)
        is_same = rows == owed or promise.startswith("VIEW-1") and sorted(rows) == sorted(owed)
        report.require(promise, is_same, position, player, sql, rows, owed)


def check_player(report: Report, deeds: list[Line], lines: list[Line], identity: str) -> None:
    positions, party, cries = [it["position"] for it in deeds], None, []
    for deed in deeds:
        if deed["caller"] == identity and deed["kind"] in ("join", "leave"):
            party = deed["a"] % 3 if deed["kind"] == "join" else None
        elif deed["kind"] == "cry" and deed["a"] % 3 == party:
            cries.append((deed["position"], deed["op"]))
    coins = [(0, 0)] + [(it["position"], it["ms"]) for it in deeds if it["caller"] == identity and it["kind"] == "earn"]
    position, looked_at, heard, held, samples = 0, 0, [], {}, collections.defaultdict(int)
    for it in lines:
        if it["what"] == "cry":
            heard.append(it["op"])
        elif it["what"] == "update":
            report.require("ORD-3 positions only rise", it["position"] >= position, position, it)
            owed = [op for _, op in cries[bisect.bisect(cries, (position + 1, 0)):bisect.bisect(cries, (it["position"] + 1, 0))]]
            if owed or heard:
                is_excused = it["missedEvents"] and heard == [op for op in owed if op in heard]
                report.require("VIEW-6, VIEW-13 events come once, in order, to those who may see them", heard == owed or is_excused, it, heard, owed)
            position, heard = it["position"], []
        elif it["what"] == "view":
            for sql, seen in it["changed"].items():
                if seen and "sampledAt" in seen:
                    report.require("ORD-3 a sample's position only rises", seen["sampledAt"] >= samples[sql], it["player"], sql, samples[sql], seen["sampledAt"])
                samples[sql] = (seen or {}).get("sampledAt", 0)
            if "ms" in it and (after := bisect.bisect(positions, it["position"])) < len(deeds):
                # The view has certainly changed at the player's last coin, and since the last look if its rows differ.
                least = coins[bisect.bisect(coins, (it["position"] + 1, 0)) - 1][1]
                if any(seen and sql in held and " EVERY " not in sql for sql, seen in it["changed"].items()):
                    least = max(least, deeds[bisect.bisect(positions, looked_at)]["ms"])
                bounds = least, deeds[after]["ms"]
                report.require("TIME-17 an update has the time of its last change", bounds[0] <= it["ms"] <= bounds[1], it["player"], it["position"], it["ms"], bounds)
            held, looked_at = {sql: seen for sql, seen in (held | it["changed"]).items() if seen}, it["position"]
        elif it["what"] == "predicted":
            report.require("VIEW-25 no call is predicted twice, and none that has settled is hidden", it["earned"] <= it["coins"] <= it["offered"], it)
        elif it["what"] == "settled":
            report.require("VIEW-25 the layer is empty once the calls have settled", not it["rows"] and not it["differs"], it)
        elif it["what"] == "trouble":
            report.require("RUN-13 a client keeps its session and its view", False, it)
    report.require("RUN-13 a client keeps its session and its view", any(it["predicted"] for it in of_kind(lines, "ended")), identity)


def check(report: Report, deeds: list[Line], lines: list[Line]) -> Report:
    identities = {it["player"]: it["identity"] for it in of_kind(lines, "began")}
    check_calls(report, deeds, lines, identities)
    check_rows(report, deeds, lines, identities)
    for player, identity in identities.items():
        check_player(report, deeds, [it for it in lines if it["player"] == player], identity)
    return report


def spoilt(deeds: list[Line], lines: list[Line]) -> Iterator[tuple[str, list[Line], list[Line]]]:
    """Copies of a record that each have one lie, with the start of the promise that should catch it."""
    def changed(what: str, fits: Callable[[Line], Any], change: Callable[[Line], Any]) -> list[Line]:
        places = [place for place, it in enumerate(lines) if it["what"] == what and fits(it)]
        line = copy.deepcopy(lines[place := places[len(places) // 2]])
        change(line)
        return [*lines[:place], line, *lines[place + 1:]]

    def results(line: Line, is_sampled: bool) -> list[Line]:
        return [it for sql, it in line["changed"].items() if it and len({json.dumps(row) for row in it["rows"]}) > 1 and is_sampled == (" EVERY " in sql)]

    committed: Callable[[Line], bool] = lambda it: it["outcome"] == "committed"
    middle = next(place for place, it in enumerate(deeds) if it["op"] and place > len(deeds) // 2)
    yield "DUR-2", deeds[:middle] + deeds[middle + 1:], lines
    yield "DUR-2", deeds[:middle + 1] + deeds[middle:], lines
    yield "ORD-5, RUN-6", deeds, changed("verdict", committed, lambda it: it.update(outcome="refused"))
    yield "LIVE-2", deeds, changed("verdict", committed, lambda it: it.update(outcome="unknown"))
    yield "ORD-6", deeds, changed("verdict", committed, lambda it: it.update(position=1))
    yield "ORD-7", deeds, changed("read", bool, lambda it: it.update(position=1))
    yield "ORD-8", deeds, changed("read", lambda it: it["rows"], lambda it: it["rows"].pop())
    yield "VIEW-1, SEC-2", deeds, changed("view", lambda it: results(it, False), lambda it: results(it, False)[0]["rows"].pop())
    yield "VIEW-23", deeds, changed("view", lambda it: results(it, True), lambda it: results(it, True)[0]["rows"].reverse())
    yield "ORD-3", deeds, changed("update", bool, lambda it: it.update(position=1))
    yield "VIEW-6", deeds, changed("cry", bool, lambda it: it.update(op=0))
    yield "TIME-17", deeds, changed("view", lambda it: "ms" in it, lambda it: it.update(ms=it["ms"] + 60_000))
    yield "VIEW-25 no call", deeds, changed("predicted", bool, lambda it: it.update(coins=it["offered"] + 1))
    yield "VIEW-25 the layer", deeds, changed("settled", bool, lambda it: it.update(rows=1))
