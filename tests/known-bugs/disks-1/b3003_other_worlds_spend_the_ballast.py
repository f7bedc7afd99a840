"""B3003: in a cluster of four with two full disks, worlds that still run spend the ballast, and none can be deleted.

With --control, no one plays once the first disk is full. It needs root.
"""
import threading
import time

from scene import attempt, ballasts, fill, grow_junk, noise, on_small_disks, publish, rig

cluster = on_small_disks("400m", count=4, archive=None, flags=["--snapshot-log-bytes=3000000"])
full, roomy, games = cluster.nodes[:2], cluster.nodes[2:], [f"game{it}" for it in range(6)]
publish(cluster, "junk", *games)
voters = next(it["voters"] for it in cluster.ask("GET", "/v1/worlds")[1]["worlds"] if it["name"] == "junk")
rig.need({"a", "b"} < set(voters), "the junk is elsewhere")
rig.need(rig.until(lambda: all(attempt(it, "junk", "chat", text="") == "ok" for it in full)), "the junk does not run")
grow_junk(cluster)


def play(world):
    while True:
        for node in roomy:
            attempt(node, world, "chat", text=noise(20_000))
            time.sleep(0.02)


def are_full():
    fill(full)
    for node in cluster.nodes:
        attempt(node, "junk", "chat", text=noise(100_000))
    return all("the disk is full" in it.log() for it in full)


for world in () if rig.CONTROL else games:
    threading.Thread(target=play, args=(world,), daemon=True).start()
rig.need(rig.until(are_full), "the disks do not fill")
time.sleep(15)
fill(full)
before = ballasts(cluster)
is_deleted = any(cluster.show("world", "delete", "junk", "--yes", *it, seconds=40)[0] == 0 for it in ([], ["--force"]))
story = f"the ballasts went from {before} to {ballasts(cluster)} KiB"
rig.verdict(not is_deleted, f"the world cannot be deleted, and {story}", story)
