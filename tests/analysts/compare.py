"""Sends generated statements with typed arguments, through real drivers, to a world and to PostgreSQL.

Usage: compare.py WORLD_URL POSTGRES_URL [SEED] [COUNT]

The world has the module `tests/modules/mischief`, and its table `sample` is overwritten. Reprise may refuse what
PostgreSQL takes, but must not change other rows or store other values. `cluster/analysts.rs` starts both and runs this.
"""

import asyncio
import math
import random
import sys
from collections import Counter
from collections.abc import Callable
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from urllib.parse import urlsplit

import asyncpg
import pg8000
import psycopg
import psycopg2

Run = Callable[[str, list[list[object]]], object]

FIRST_ID = 76561198243149160
MIDNIGHT = datetime(2027, 1, 31, tzinfo=timezone.utc)
OTHERS = {
    **dict.fromkeys(["a_u8", "a_u16", "an_i8", "an_i16", "an_i32", "an_f32", "span"], "0"),
    **{"flag": "FALSE", "blob": "''", "who": ":caller", "path": "'[]'", "colour": "'Red'", "shape": "'Empty'"},
}
TABLE = "id int8, a_u64 int8, a_u32 int8, an_i64 int8, an_f64 float8, moment timestamptz, text text"
NUMBERS = [3, -7, 100, 100.0, 4.75, 0.5, 1.1, FIRST_ID + 9, *map(Decimal, ["100.00", "1.10", "-2.5", FIRST_ID + 9])]
TIMES = [
    date(2027, 1, 31),
    (MIDNIGHT + timedelta(hours=12)).replace(tzinfo=None),
    *((MIDNIGHT + timedelta(hours=5.0001)).astimezone(timezone(timedelta(hours=it))) for it in (0, 9, -3.5)),
]


def drivers(url: str) -> dict[str, Run]:
    """Each runs a statement, whose parameters are written `?`, once for each list of arguments."""
    parts, loop = urlsplit(url), asyncio.new_event_loop()
    link = loop.run_until_complete(asyncpg.connect(url))

    def by_asyncpg(sql: str, batch: list[list[object]]) -> object:
        for number in range(len(batch[0])):
            sql = sql.replace("?", f"${number + 1}", 1)
        return loop.run_until_complete(link.executemany(sql, batch))

    found: dict[str, Run] = {"asyncpg": by_asyncpg}
    for name, connection in {
        "psycopg": psycopg.connect(url),
        "psycopg2": psycopg2.connect(url),
        "pg8000": pg8000.connect(parts.username, parts.hostname, parts.path[1:], parts.port, parts.password),
    }.items():
        connection.autocommit = True
        found[name] = lambda sql, batch, it=connection: it.cursor().executemany(sql.replace("?", "%s"), batch)
    return found


def statement(dice: random.Random) -> tuple[str, list[object]]:
    arguments: list[object] = []

    def parameter(values: list, types: list[str]) -> str:
        arguments.append(dice.choice(values))
        return "?" + dice.choice(["", f"::{dice.choice(types)}"])

    def number() -> str:
        if dice.random() < 0.3:
            return dice.choice(["2", "0.1", "10.0", "110"])
        # PostgreSQL rounds an integer above 2^53 that meets a float, where Reprise is exact.
        if column == "a_u64":
            return parameter([it for it in NUMBERS if not isinstance(it, float)], ["numeric", "bigint"])
        return parameter(NUMBERS, ["numeric", "float8", "FLOAT(53)", "bigint", "real"])

    def formula(first: str) -> str:
        return first + "".join(f" {dice.choice('+-*/')} {number()}" for _ in range(dice.randrange(3)))

    column, comparison = dice.choice(["a_u32", "a_u64", "an_f64"]), dice.choice(["=", "<>", "<", "<=", ">", ">="])
    match dice.randrange(8):
        case 0:
            change = f"an_i64 = 1 WHERE moment {comparison} {parameter(TIMES, ['date', 'timestamp', 'timestamptz'])}"
        case 1:
            change = f"{dice.choice(['an_i64', 'an_f64'])} = {formula(column)}"
        case 2:
            change = f"text = {parameter([*NUMBERS, *TIMES, True, b'ab'], ['text'])}"
        case _:
            change = f"an_i64 = 1 WHERE {formula(column)} {comparison} {formula(number())}"
    return f"UPDATE sample SET {change}", arguments


class Side:
    def __init__(self, url: str, others: dict[str, str]) -> None:
        self.link, self.drivers = psycopg.connect(url, autocommit=True, prepare_threshold=None), drivers(url)
        names = [it.split()[0] for it in TABLE.split(",")]
        rows = [
            [n, FIRST_ID + n, n * 10, 0, n / 4, f"'{MIDNIGHT + timedelta(hours=n - 4)}'::timestamptz", "''"]
            for n in range(20)
        ]
        values = ", ".join(f"({', '.join(map(str, [*it, *others.values()]))})" for it in rows)
        self.reset = f"DELETE FROM sample; INSERT INTO sample ({', '.join([*names, *others])}) VALUES {values}"

    def outcome(self, driver: str, sql: str, arguments: list[object]) -> list[tuple] | None:
        self.link.execute(self.reset)
        try:
            self.drivers[driver](sql, [arguments])
        except (asyncpg.PostgresError, asyncpg.InterfaceError, pg8000.Error, psycopg.Error, psycopg2.Error):
            return None
        return self.link.execute("SELECT an_i64, text, an_f64 FROM sample ORDER BY id").fetchall()


def main(world_url: str, postgres_url: str, seed: str = "1", count: str = "1000") -> None:
    ours, theirs = Side(world_url, OTHERS), Side(postgres_url, {})
    theirs.link.execute(f"CREATE TABLE IF NOT EXISTS sample ({TABLE})")
    dice, tally = random.Random(int(seed)), Counter[str]()
    for _ in range(int(count)):
        case = (dice.choice(list(ours.drivers)), *statement(dice))
        got, expected = ours.outcome(*case), theirs.outcome(*case)
        if expected is None or got is None:
            tally["refused by PostgreSQL" if expected is None else "refused here alone"] += 1
        elif all(a[:2] == b[:2] and math.isclose(a[2], b[2], abs_tol=1e-9) for a, b in zip(got, expected, strict=True)):
            tally["same"] += 1
        else:
            tally["different"] += 1
            print(*case, next((a, b) for a, b in zip(got, expected, strict=True) if a != b), file=sys.stderr)
    print(dict(tally), file=sys.stderr)
    assert not tally["different"], "some statements changed other rows, or stored other values"
    assert tally["same"] > 3 * tally["refused here alone"], "too many were refused"


main(*sys.argv[1:])
