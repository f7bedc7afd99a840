#!/usr/bin/env python3
"""b4702_drain_fails_calls.py [stop]: calls, queries and writes by HTTP and PostgreSQL's protocol go to every node while each is drained in turn.

With `stop`, each is restarted instead, and is not asked meanwhile. The control does neither.
"""
from machines import *
import collections, concurrent.futures, re

ANSWERS, AWAY, OVER = collections.Counter(), set(), []


async def caller(rig, node, kind):
    link = None
    while not OVER:
        if node in AWAY:
            link = await asyncio.sleep(0.1)
            continue
        try:
            if kind == "postgres":
                link = link or await Postgres.open(node, "w", rig.token)
                error = (await link.run(["UPDATE head SET n = n"]))[0]
                answer = error or "ok"
            else:
                code, it = await asyncio.to_thread(lambda: node.act(next(rig.numbers), seconds=30) if kind == "call" else node.sql("SELECT * FROM head", seconds=30))
                answer = "ok" if code == 200 else (code, it["error"]["message"])
        except (OSError, EOFError) as error:
            # A node with no copy may refuse a new connection.
            link, answer = None, link and repr(error)
        node in AWAY or answer and ANSWERS.update([(kind, re.sub(r"127[\d.:]+", "…", str(answer)))])
        await asyncio.sleep(0.002 if answer == "ok" else 0.2)


def moves(rig):
    for _ in range(8):
        node = next((it for it in rig.nodes if it.status().get("role") == "primary"), rig.nodes[0])
        if CONTROL:
            time.sleep(3)
        elif "stop" in WORDS:
            AWAY.add(node), node.stop().start(), rig.await_ready(), AWAY.clear(), time.sleep(1)
        else:
            rig.must("node", "drain", node.name), time.sleep(2), node.ask("DELETE", f"/v1/nodes/{node}/drain")
    OVER.append(True)


async def play(rig):
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(32))
    await asyncio.gather(asyncio.to_thread(moves, rig), *[caller(rig, it, kind) for it in rig.nodes for kind in ("call", "call", "query", "postgres")])


def story(rig):
    rig.found(), rig.join("d"), rig.publish(), rig.await_ready(), time.sleep(3)
    asyncio.run(play(rig))
    [say(count, *it) for it, count in sorted(ANSWERS.items())]
    failed = sum(count for it, count in ANSWERS.items() if it[1] != "ok")
    return failed, f"{failed} of {ANSWERS.total()} requests failed"


run(story)
