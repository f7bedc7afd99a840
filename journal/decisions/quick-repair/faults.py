#!/usr/bin/env python3
"""Faults beside sleeping and played worlds, on six nodes in three zones: faults.py STORY SLEEPERS PLAYED. `rig.py` says what it needs."""

import asyncio
import random
import shutil
import sys

from rig import Fleet, Play, now, run, say

STORY, SLEEPERS, PLAYED = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])


def is_played(world: dict) -> bool:
    return world["name"].startswith("p")


async def watch(fleet: Fleet, what: str, is_wrong, seconds: float, must_wait: bool = True) -> None:
    """Says when the last played world, and the last sleeper, had ceased to be wrong."""
    began, done, before = now(), {}, fleet.usage()
    while now() < began + seconds and (must_wait or len(done) < 2):
        if len(done) < 2:
            wrong = [it for it in (await fleet.worlds()).values() if is_wrong(it)]
            left = {"played": sum(map(is_played, wrong)), "sleepers": sum(not is_played(it) for it in wrong)}
            done |= {kind: round(now() - began) for kind in left if not left[kind] and kind not in done}
        await asyncio.sleep(2)
    say(f"{what}: done after {done} s, left {left}; {fleet.cost(before, now() - began)}")


async def sample(fleet: Fleet, play: Play, worlds: list[dict]) -> None:
    for it in random.sample([it for it in worlds if not is_played(it)], 100):
        play.spawn(play.timed("sleeper", it["name"], play.write(it["name"], list(it["voters"]))))
    await asyncio.sleep(10)
    play.report("a write to each of 100 sleepers")


async def story(fleet: Fleet) -> None:
    await fleet.found(["--memory-mb=32768", "--sleep-after-ms=5000"])
    await fleet.grow(6)
    await asyncio.sleep(2)
    names = [f"s{it}" for it in range(SLEEPERS)] + [f"p{it}" for it in range(PLAYED)]
    random.shuffle(names)
    await fleet.publish(names)
    play, worlds = Play(fleet), list((await fleet.worlds()).values())
    play.players([it for it in worlds if is_played(it)])
    await asyncio.sleep(12)
    play.report("calm")
    zones = lambda world: {fleet.nodes[it]["zone"] for it in world["voters"]}
    is_short = lambda world: len(set(world["voters"]) & set(fleet.up())) < 3

    if STORY in ("machine", "second_zone"):
        await fleet.power_off(fleet.zone("z0"))
        await watch(fleet, "repair, with its 30 s of grace", is_short, 80 if STORY == "machine" else 75)
        play.report("a zone is lost")
    if STORY == "machine":
        worlds = list((await fleet.worlds()).values())
        await fleet.power_off(["n1"])
    if STORY == "second_zone":
        await fleet.power_on(fleet.zone("z0"))
        await asyncio.sleep(0.5)  # Until the processes are in their networks, their usage cannot be read.
        await watch(fleet, "spreading, from the return", lambda it: len(zones(it)) < 3, 60)
        play.report("it has returned")
        worlds = list((await fleet.worlds()).values())
        await fleet.power_off(fleet.zone("z1"))
    if STORY == "grow":
        await asyncio.sleep(120)
        began = now()
        await fleet.grow(7)
        while now() < began + 120:
            held = [it for it in (await fleet.worlds()).values() if "n6" in it["voters"]]
            played = sum(map(is_played, held))
            say(f"after {now() - began:.0f} s it has {played} of {PLAYED // 3} played, and {len(held) - played} of {SLEEPERS // 3} sleepers")
            if len(held) > len(names) / 3 * 0.92:
                break
            await asyncio.sleep(3 + (now() - began) / 3)
        worlds = list((await fleet.worlds()).values())
    if STORY == "empty":
        await fleet.power_off(["n4"])
        shutil.rmtree(fleet.folder / "n4")
        await asyncio.sleep(5)
        play.wakers([it for it in worlds if not is_played(it)], 20)
        await asyncio.sleep(3)
        play.report("it is away")
        before, began = fleet.usage(), now()
        await fleet.power_on(["n4"])
        before["n4"] = (0, 0)
        unready = await fleet.until(["n4"], "/v1/ready", 60)
        say(f"ready: {not unready}, after {now() - began:.0f} s; {fleet.cost(before, now() - began)}")
    await asyncio.sleep(8)
    play.report("after the last fault")
    await sample(fleet, play, worlds)
    await play.check(3)


run(story)
