"""B4805: a write that asyncpg prepared before a publish rounds its arguments to the columns' former types. --control connects afterwards.

It needs a Python that has asyncpg.
"""
import asyncio

import asyncpg
from rig import CONTROL, OWNER, Cluster, module, verdict


def edition(kind):
    return module(("columns: { id: t.u32, gold: t.i32 }", f"columns: {{ id: t.u32, gold: t.{kind} }}"))


async def write_across_a_publish():
    def connect():
        return asyncpg.connect(host="127.0.0.1", port=cluster.nodes[0].port, user="any", password=OWNER[0], database="vale")

    pooled = await connect()
    await pooled.execute("UPDATE item SET gold = $1", 1.5)
    cluster.publish("vale", wasm=edition("f64"))
    await (await connect() if CONTROL else pooled).execute("UPDATE item SET gold = $1", 123456789.25)


cluster = Cluster(archive=None)
cluster.publish("vale", wasm=edition("f32"))
cluster.call("vale", "put", id=1, gold=1)
asyncio.run(write_across_a_publish())
found = cluster.column("vale", "item", "gold")
verdict(found != [123456789.25], f"123456789.25 was stored in an f64 as {found}")
