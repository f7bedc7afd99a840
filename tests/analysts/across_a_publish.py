"""Uses statements that asyncpg prepared before a publish widened their column. The arguments are the command that publishes."""

import asyncio
import os
import subprocess
import sys

import asyncpg

LONG = 123456789.25
UPDATE = "UPDATE vein SET ore = $1"
INSERT = "INSERT INTO vein VALUES ($1, $2, 0)"
SELECT = "SELECT id FROM vein WHERE ore = $1"
DEEPEN = "UPDATE vein SET depth = $1"


async def main() -> None:
    url = os.environ["DATABASE_URL"]
    updater, inserter, reader, other = [await asyncpg.connect(url) for _ in range(4)]
    await inserter.executemany(INSERT, [(1, 2.5)])
    await updater.execute(UPDATE, 1.5)
    await reader.fetch(SELECT, 1.5)
    await other.execute(DEEPEN, 1)

    subprocess.run(sys.argv[1:], check=True, stdout=sys.stderr)

    # The driver repeats a statement that it is told to prepare again, though it has used up this generator.
    rows = ((number, 2.5) for number in range(2, 52))
    for write in (lambda: updater.execute(UPDATE, LONG), lambda: inserter.executemany(INSERT, rows)):
        try:
            await write()
            print("succeeded")
        except (asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            print("refused:", error, error.__cause__ or "")
    print("stored:", [tuple(it) for it in await other.fetch("SELECT id, ore FROM vein")])

    await other.execute(DEEPEN, 2)
    await other.execute(UPDATE, LONG)
    print("found:", len(await reader.fetch(SELECT, LONG)))


asyncio.run(main())
