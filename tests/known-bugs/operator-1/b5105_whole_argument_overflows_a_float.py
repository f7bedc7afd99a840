"""B5105: a whole argument in a value for a float is refused if the product passes 2^127. --control gives it a fraction.

It needs a Python that has asyncpg.
"""
import asyncio

import asyncpg
from rig import CONTROL, OWNER, Cluster, module, verdict

TABLE = 'export const stats = table("stat", { columns: { id: t.u32, gold: t.i64, power: t.f64 }, key: "id" });\n'


async def refusal():
    link = await asyncpg.connect(host="127.0.0.1", port=cluster.primary("vale").port, user="any", password=OWNER[0], database="vale")
    await link.execute("INSERT INTO stat VALUES (1, 100000000000000000, 0)")
    try:
        await link.execute("UPDATE stat SET power = gold * gold * $1", 100_000.5 if CONTROL else 100_000.0)
    except asyncpg.DataError as error:
        return error


cluster = Cluster(archive=None)
cluster.publish("vale", wasm=module(("export const version", TABLE + "export const version")))
found = asyncio.run(refusal())
verdict(found, f"1e39 is refused for an f64: {found}")
