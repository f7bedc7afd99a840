#!/usr/bin/env python3
"""RUN-2, RUN-3, RUN-16 and WIRE-12 on default settings, with a fault every 20 s. It takes fifteen minutes."""
import asyncio, random, struct, uuid
from rig import *
from wire import *


async def visit(node, token, claim, attachment, op):
    """Sends a session's first call, and breaks the connection. Gives the session and the answer."""
    socket, session = await Socket.open(node.port, "w"), None
    socket.send(b"\0\1" + maybe(token, blob) + claim + uint(attachment))
    try:
        while frame := await asyncio.wait_for(socket.frame(), 10):
            while frame:
                match frame.uint():
                    case 0:
                        session = (frame.uint(), frame.maybe(frame.text), frame.uint(), frame.uint(), frame.schema(), frame.many(frame.text))[2]
                        socket.send(b"\1\1\0" + blob("act") + blob(struct.pack(">QIII", op, 16, 0, 0) + b"\0"))
                    case 2: return session, (frame.uint(), frame.uint(), frame.uint())
                    case 6: return session, frame.error()[0]
                    case 7: frame.many(frame.text)
                    case 1: frame.uint(), frame.blob()
    finally:
        socket.writer.transport.abort()


def story(rig):
    node = rig.found()[0]
    rig.publish(), rig.await_ready()
    guest = node.ask("POST", "/v1/guest")[1]["token"]
    dated = str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62))
    keyed = lambda: [node.act(1, key="plain", token=guest), node.act(2, key=dated, token=guest), node.act(3, key="owner's")]
    sessions = [asyncio.run(visit(node, guest, b"\0" + uint(it), 1, it)) for it in (4, 5)]
    resume = lambda place: asyncio.run(visit(node, guest, b"\1" + uint(sessions[place][0]), 2, 4 + place))
    first, began = keyed(), time.monotonic()
    [node.ask("POST", f"/v1/worlds/w/import/sheet/part?id={it}&after=0", {"id": it, "round": 1}) for it in (1, 2)]
    apply = lambda id: node.ask("POST", f"/v1/worlds/w/import/sheet/apply?id={id}&after=1")[0]

    def pass_time(seconds):
        while time.monotonic() < began + seconds - 20:
            it = random.choice(rig.nodes)
            CONTROL or random.choice([it.kill, it.power_off, it.stop, it.wipe])().start()
            rig.await_ready(), time.sleep(19)
        time.sleep(max(0, began + seconds - time.monotonic()))
    pass_time(415)
    facts = {"parts wait seven minutes": apply(1) == 200}
    pass_time(595)
    facts |= {"keys last": keyed() == first, "a session lasts": resume(0) == sessions[0]}
    pass_time(900)
    late, session, applied = keyed(), resume(1), apply(2)
    say(late, session, applied)
    ops = [it["op"] for it in node.sql("SELECT op FROM journal WHERE op > 1")[1]["rows"]]
    facts |= {"a dated key is refused": late[1][0] == 410 or late[1] == first[1], "an owner's key lasts": late[2] == first[2],
              "an old session is refused": session in (sessions[1], (None, 13)), "nothing ran twice": sorted(ops) == [2, 3, 4, 5]}
    return not all(facts.values()), str(facts)


run(story)
