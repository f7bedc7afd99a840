#!/usr/bin/env python3
"""A hello waits in a paused node. Its client goes on elsewhere, and the player then reloads the page.

The game has one session for each player, as docs/guide/modules.md shows. The control sends the paused node no hello.
"""
import asyncio
from rig import *
from wire import *


async def hello(node, token, nonce, attachment):
    socket = await Socket.open(node.port, "w")
    return socket, lambda: socket.send(b"\0\1" + maybe(token, blob) + b"\0" + uint(nonce) + uint(attachment))


async def listen(socket, seconds):
    """`welcome`, an error with which the node closed, or None."""
    try:
        async with asyncio.timeout(seconds):
            while True:
                frame = await socket.frame()
                while frame:
                    match frame.uint():
                        case 0: return "welcome"
                        case 6: return frame.error()
                        case 7: frame.many(frame.text)
                        case 1: frame.uint(), frame.blob()
    except TimeoutError:
        return None


async def enter(node, token, nonce, attachment):
    socket, greet = await hello(node, token, nonce, attachment)
    greet()
    need((answer := await listen(socket, 10)) == "welcome", answer)
    return socket


async def once(rig, seconds):
    rig.await_ready()
    name = rig.nodes[0].status()["primary"]
    primary, _, paused = sorted(rig.nodes, key=lambda it: it.name != name)
    token = primary.ask("POST", "/v1/guest")[1]["token"]
    stuck, greet = await hello(paused, token, nonce=1, attachment=1)
    paused.pause()
    await asyncio.sleep(0.02)
    CONTROL or greet()
    await asyncio.sleep(seconds)
    first = await enter(primary, token, nonce=1, attachment=2)
    first.send(b"\6")
    await asyncio.sleep(0.03)
    first.writer.close()
    second = await enter(primary, token, nonce=2, attachment=1)
    paused.resume()
    closing = await listen(second, 3)
    say(primary.sql("SELECT COUNT(*) AS arrivals FROM visit")[1]["rows"], f"paused for {seconds} s: the reloaded page was closed with {closing}")
    return closing


def story(rig):
    rig.found()
    rig.must("publish", rig.module(name="solo"), "--world", "w")
    closings = [asyncio.run(once(rig, it)) for it in (0.1, 0.25, 0.25, 0.5, 1, 1, 5, 5)]
    thrown = sum(bool(it) and it[0] == 4 for it in closings)
    return thrown, f"a delayed hello of a session that had ended threw the player out of their newer one, {thrown} times of {len(closings)}"


if __name__ == "__main__":
    run(story)
