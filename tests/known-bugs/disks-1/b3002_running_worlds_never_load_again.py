"""B3002: under `ulimit -v`, a restart leaves copies that were running unloaded for good.

Eleven worlds are made at once, as matches are. With --control, the nodes' addresses have no limit.
Given an earlier release's binary, that makes the worlds one by one, and the restart is a rolling upgrade.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from scene import attempt, noise, publish, rig

wasm, spawn = rig.module(), rig.spawn
if not rig.CONTROL:
    rig.spawn = lambda words, **more: spawn(["prlimit", f"--as={128 << 30}", *words], **more)
cluster = rig.Cluster(archive=None, flags=["--snapshot-log-bytes=50000"], program=(rig.WORDS + [rig.REPRISE])[0])
publish(cluster, "w0")
with ThreadPoolExecutor(1 if rig.WORDS else 10) as pool:
    made = pool.map(lambda it: cluster.run("publish", wasm, "--world", f"w{it}")[0] == 0 and f"w{it}", range(1, 11))
worlds = ["w0", *filter(None, made)]


def down():
    return [world for world in worlds if all(attempt(it, world, "chat", text="") != "ok" for it in cluster.nodes)]


for world in worlds:
    cluster.call(world, "repeat", id=1, ms=500)
    cluster.call(world, "write", id=1, text=noise(60_000))
time.sleep(4)
rig.need(not down(), "a world is down before the restart")
cluster.program = rig.REPRISE
for node in cluster.nodes:
    node.stop(); node.start()
    rig.say(node.name, "is ready" if rig.until(node.is_ready, 15) else node.ask("GET", "/v1/ready"))
is_ready = rig.until(lambda: all(it.is_ready() for it in cluster.nodes), 30)
rig.verdict(not is_ready, f"the nodes ran {len(worlds)} worlds, and now never get ready. No node serves these: {down()}")
