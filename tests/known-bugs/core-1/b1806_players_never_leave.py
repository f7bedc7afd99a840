#!/usr/bin/env python3
"""Both replicas' disks fill, and a read copy's players leave. After 20 s the voters are restarted with room, the primary last.

The control restarts them after 5 s.
"""
import asyncio, threading
from rig import *
from wire import *


def fill(node):
    with open(f"{node.disk}/filler", "ab", 0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            pass


def present(node):
    rows = node.sql("SELECT session, kind FROM journal WHERE kind IN (10, 11) ORDER BY id")[1].get("rows")
    return rows and sum(kind == 10 for kind in {it["session"]: it["kind"] for it in rows}.values())


async def scene(rig):
    sockets = [await Socket.open(it.port, "w") for it in rig.nodes[3:] * 9]
    [it.send(b"\0\1\0\0\1\1") for it in sockets]
    need(until(lambda: present(rig.nodes[0]) == 9, 10), "nine players")
    name = rig.nodes[0].status()["primary"]
    primary, *replicas = sorted(rig.nodes[:3], key=lambda it: it.name != name)
    stop = threading.Event()

    def play():
        while not stop.wait(0.005):
            primary.act(next(rig.numbers), pad="x" * 200_000, seconds=1)
    [threading.Thread(target=play, daemon=True).start() for _ in range(8)]
    [fill(it) for it in replicas]
    need(until(lambda: sum("full" in it.state() for it in replicas) > 1, 25), [it.state() for it in rig.nodes])
    stop.set()
    await asyncio.sleep(3)
    [it.writer.transport.abort() for it in sockets]
    await asyncio.sleep(5 if CONTROL else 20)
    say(*[it.state() + f" primary={it.status().get('primary')}" for it in rig.nodes], primary.act(0, seconds=1))
    [it.kill() for it in rig.founders]
    for node in [*replicas, primary]:
        node is primary and time.sleep(3)
        node in replicas and os.remove(f"{node.disk}/filler")
        node.start()
    rig.await_ready()
    until(lambda: present(primary) == 0, 90, 1)
    return present(primary), primary.status().get("clients")


def story(rig):
    try:
        rig.found(prepare=lambda it: subprocess.run(["mount", "-t", "tmpfs", "-o", "size=260m", "disk", it.disk], check=True))
        rig.publish(), rig.join("d", "--every-world"), rig.await_ready()
        need(until(lambda: rig.nodes[3].status().get("serving"), 20), "a read copy")
        ghosts, clients = asyncio.run(scene(rig))
    finally:
        [subprocess.run(["umount", "-l", it.kill().disk]) for it in rig.founders]
    return ghosts, f"{ghosts} of 9 players whose sockets have closed are still present, and the status counts {clients} clients"


isolate()
run(story)
