"""B5103: an administrator's prepared query is throttled at an overdue match. --control does not prepare it.

It needs a Python that has asyncpg.
"""
import asyncio, os

import asyncpg
from rig import ARCHIVE, CONTROL, OWNER, Cluster, need, until, verdict


async def refusal():
    link = await asyncpg.connect(host="127.0.0.1", port=node.port, user="any", password=OWNER[0], database="vale--x")
    try:
        await (link.execute if CONTROL else link.fetch)("SELECT * FROM item")
    except asyncpg.InsufficientResourcesError as error:
        return error


cluster = Cluster(flags=["--archive-interval", "500ms"])
node = cluster.nodes[0]
cluster.publish("vale")
cluster.must("world", "template", "vale", "--expire-after", 10, "--max-matches", 1)
os.rename(ARCHIVE, f"{ARCHIVE}-away")
open(ARCHIVE, "w").close()
for key in "xy":
    need(until(lambda key=key: node.ask("PUT", f"/v1/worlds/vale/matches/{key}")[0] == 200, 40, 0.5), "no match")
need(node.ask("POST", "/v1/worlds/vale--x/call/version", {})[0] == 429, "the first match is not overdue")
found = asyncio.run(refusal())
verdict(found, f"the owner cannot read the match: {found}")
