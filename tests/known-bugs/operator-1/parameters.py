"""What a write through asyncpg stores. Run the scripts that use this with a Python that has asyncpg."""
import asyncio

import asyncpg
from rig import OWNER, Cluster, module, say

RUNS = 'export const runs = table("run", { columns: { id: t.u32, gold: t.u32, began: t.timestamp, took: t.f32, rating: t.f64 }, key: "id" });\n'
BEGAN = 1_800_000_000_000_000


def wrongly_stored(*cases):
    """Each case is an assignment, its arguments and the right value. A refusal is not wrong."""
    cluster = Cluster(archive=None)
    cluster.publish("vale", wasm=module(("export const version", RUNS + "export const version")))

    async def run():
        link = await asyncpg.connect(host="127.0.0.1", port=cluster.nodes[0].port, user="any", password=OWNER[0], database="vale")
        wrong = []
        for assignment, arguments, right in cases:
            await link.execute(f"DELETE FROM run; INSERT INTO run VALUES (1, 20000002, {BEGAN}, 1, 8)")
            try:
                await link.execute(f"UPDATE run SET {assignment}", *arguments)
            except asyncpg.PostgresError as error:
                say(f"SET {assignment}: {error}")
                continue
            stored = await link.fetchval(f"SELECT {assignment.split()[0]} FROM run")
            if stored != right:
                wrong.append(f"`SET {assignment}` with {arguments} stored {stored}, not {right}")
        return "; ".join(wrong)

    return asyncio.run(run())
