#!/usr/bin/env python3
"""A large fleet on one machine: large_fleet.py NODES WORLDS STORY... `../quick-repair/rig.py` says what it needs.

The stories run in turn, beside 200 worlds that have a player each, and an archive. Each prints a line or two.
"""

import asyncio
import os
import random
import shutil
import signal
import sys
from pathlib import Path
from typing import Any, Callable

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent.parent / "quick-repair"))
from rig import Fleet, Play, now, run, sh, spread  # noqa: E402

NODES, WORLDS, STORIES = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
PLAYED = 200
World = dict[str, Any]


def is_played(world: World) -> bool:
    return world["name"].startswith("p")


async def unplug(fleet: Fleet) -> None:
    """A machine that is cut off here is also switched off, so it is enough to take its link down. That needs no `nft`."""
    lines = [f"link set v{name[1:]} {'down' if it['cut'] else 'up'}\n" for name, it in fleet.nodes.items()]
    await asyncio.to_thread(sh, "ip -batch -", input="".join(lines))


Fleet.rewire = unplug


class Night:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.play = fleet, Play(fleet)
        self.began, self.before = now(), {}

    def begin(self) -> None:
        self.began, self.before = now(), self.fleet.usage()
        self.play.waits.clear()

    def tell(self, what: str) -> None:
        """With the cores and packets since the last, and each kind's waits in ms: the median, the p99 and the longest."""
        seconds, after = now() - self.began, self.fleet.usage()
        pairs = [(it, self.before[name]) for name, it in after.items() if name in self.before and it[0] >= self.before[name][0]]
        cores = sum(new[0] - old[0] for new, old in pairs) / seconds
        packets = sorted(round((new[1] - old[1]) / seconds) for new, old in pairs)
        waits = [f"{kind} {spread([it[1] for it in waits])}" for kind, waits in sorted(self.play.waits.items())]
        stuck = sum(len(self.play.stuck(kind)) for kind in ("call", "match", "wake"))
        line = f"{what}: {seconds:.0f}s {cores:.2f} cores, packets {packets[len(packets) // 2]}/{packets[-1]}; {'; '.join(waits)}"
        print(line.replace("p50=", "").replace(" p99=", "/").replace(" max=", "/"), f"STUCK {stuck}" if stuck else "", flush=True)
        self.begin()

    async def worlds(self) -> list[World]:
        return [it for it in (await self.fleet.worlds()).values() if it["name"][0] in "ps"]

    async def partners(self) -> str:
        partners: dict[str, set[str]] = {}
        for world in await self.worlds():
            for voter in world["voters"]:
                partners.setdefault(voter, set()).update(world["voters"])
        counts = [len(it) - 1 for it in partners.values()]
        return f"partners {sum(counts) / len(counts):.1f}/{max(counts)}"

    async def watch(self, is_wrong: Callable[[World], bool], seconds: float) -> str:
        """When the last played world, and the last sleeper, had ceased to be wrong."""
        began, done, left = now(), {}, 0
        while now() < began + seconds:
            if len(done) < 2:
                wrong = [it for it in await self.worlds() if is_wrong(it)]
                left = len(wrong)
                for kind, count in (("played", sum(map(is_played, wrong))), ("all", left)):
                    done |= {kind: round(now() - began)} if not count and kind not in done else {}
            await asyncio.sleep(3)
        return f"{done} left {left}"

    async def sample(self, worlds: list[World]) -> None:
        for it in random.sample([it for it in worlds if not is_played(it)], 100):
            self.play.spawn(self.play.timed("wake", it["name"], self.play.write(it["name"], list(it["voters"]))))
        await asyncio.sleep(6)

    async def build(self) -> None:
        fleet = self.fleet
        await fleet.found(["--memory-mb=32768", "--sleep-after-ms=5000", f"--archive={fleet.folder}/archive"])
        await fleet.grow(NODES)
        await asyncio.sleep(2)
        await fleet.publish(["arena"] + [f"p{it}" for it in range(PLAYED)])
        await fleet.insist("POST", "/v1/worlds/arena/call/open", {"first": 0, "count": 1000, "balance": 1})
        await fleet.command("world", "template", "arena", "--expire-after", "3", "--max-matches", "100000")
        self.play.players(await self.worlds())
        await asyncio.sleep(2)
        self.begin()
        await fleet.publish([f"s{it}" for it in range(WORLDS - PLAYED)], 96)
        self.tell("burst")
        await asyncio.sleep(12)
        partners = await self.partners()
        self.begin()
        await asyncio.sleep(5)
        self.tell(f"calm, {partners}")

    async def matches(self) -> None:
        maker = self.play.matches("arena", 30)
        await asyncio.sleep(6)
        self.begin()
        await asyncio.sleep(8)
        self.tell("30 matches/s")
        maker.cancel()
        await asyncio.sleep(5)

    async def empty(self) -> None:
        sleepers = [it for it in await self.worlds() if not is_played(it) and "n4" in it["voters"]]
        await self.fleet.power_off(["n4"])
        shutil.rmtree(self.fleet.folder / "n4")
        await asyncio.sleep(5)
        waker = self.play.wakers(sleepers, 20)
        await asyncio.sleep(2)
        self.begin()
        await self.fleet.power_on(["n4"])
        unready = await self.fleet.until(["n4"], "/v1/ready", 60)
        waker.cancel()
        self.tell(f"empty, {'NOT ' if unready else ''}ready")

    async def restart(self) -> None:
        self.begin()
        for zone in ("z0", "z1", "z2"):
            limit = now() + 60
            while (await self.fleet.command("node", "zones", zone)).returncode and now() < limit:
                await asyncio.sleep(0.5)
            await self.fleet.kill(self.fleet.zone(zone), signal.SIGTERM)
            for name in self.fleet.zone(zone):
                self.fleet.start(name)
            assert not await self.fleet.until(self.fleet.zone(zone), "/v1/ready", 60)
        self.before = dict.fromkeys(self.before, (0, 0))
        self.tell("restart by zones")

    async def grow(self) -> None:
        await self.fleet.grow(NODES + 1)
        self.begin()
        steps, share = [], NODES // 3 + 1
        for wait in (10, 20, 30):
            await asyncio.sleep(wait)
            held = [it for it in await self.worlds() if f"n{NODES}" in it["voters"]]
            steps.append(f"{sum(map(is_played, held))}+{sum(not is_played(it) for it in held)}")
        self.tell(f"new node at 10/30/60s {steps} of {PLAYED // share}+{(WORLDS - PLAYED) // share}, {await self.partners()}")

    async def zones(self) -> None:
        fleet = self.fleet
        self.play.matches("arena", 10)
        leader = fleet.nodes[(await fleet.directory_voters())[0]]["zone"]
        self.begin()
        await fleet.power_off(fleet.zone(leader))
        await asyncio.sleep(15)
        self.tell("zone lost")
        repair = await self.watch(lambda it: len(set(it["voters"]) & set(fleet.up())) < 3, 65)
        self.tell(f"repair from 15s {repair}, {await self.partners()}")
        await fleet.power_on(fleet.zone(leader))
        await asyncio.sleep(0.5)
        self.begin()
        parting = await self.watch(lambda it: len({fleet.nodes[node]["zone"] for node in it["voters"]}) < 3, 60)
        self.tell(f"return {parting}, {await self.partners()}")
        worlds = await self.worlds()
        await fleet.power_off(fleet.zone("z1" if leader != "z1" else "z2"))
        await asyncio.sleep(5)
        await self.sample(worlds)
        self.tell("second zone")

    async def rollout(self) -> None:
        module = self.fleet.folder / "second.wasm"
        module.write_bytes(Path(os.environ["BANK"]).read_bytes() + b"\x00\x03\x02v2")
        self.begin()
        done = await self.fleet.command("publish", str(module), "--world", "s*")
        self.tell(f"rollout to {done.stdout.count('published to')}, status {done.returncode}")


async def story(fleet: Fleet) -> None:
    night = Night(fleet)
    await night.build()
    for name in STORIES:
        await getattr(night, name)()
    await night.play.check(3)


run(story)
