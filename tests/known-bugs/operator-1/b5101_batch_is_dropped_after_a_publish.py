"""B5101: after a publish, asyncpg's `executemany` of a generator returns without an error and without its rows. --control gives a list.

It needs a Python that has asyncpg.
"""
import asyncio

import asyncpg
from rig import CONTROL, OWNER, WORDS, Cluster, module, verdict

COUNT, INSERT = int(WORDS[0]) if WORDS else 50, "INSERT INTO item VALUES ($1, $2)"


def edition(kind):
    return module(("columns: { id: t.u32, gold: t.i32 }", f"columns: {{ id: t.u32, gold: t.{kind} }}"))


async def insert_across_a_publish():
    pooled = await asyncpg.connect(host="127.0.0.1", port=cluster.primary("vale").port, user="any", password=OWNER[0], database="vale")
    await pooled.executemany(INSERT, [(0, 2.5)])
    cluster.publish("vale", wasm=edition("f64"))
    rows = ((id, 2.5) for id in range(1, COUNT + 1))
    try:
        await pooled.executemany(INSERT, list(rows) if CONTROL else rows)
    except (asyncpg.PostgresError, asyncpg.InterfaceError, OSError) as error:
        verdict(False, "", f"the caller is told: {error}")


cluster = Cluster(archive=None)
cluster.publish("vale", wasm=edition("f32"))
asyncio.run(insert_across_a_publish())
found = len(cluster.column("vale", "item", "id")) - 1
verdict(found != COUNT, f"an insert of {COUNT} rows succeeded, and the table has {found} of them")
