"""B4101: while the archive is away, idle worlds keep their memory, and a later world that sleeps cannot wake.

The nodes hold more sleeping worlds than fit. Each is visited in turn, with one write. The control's archive works.
With `restart`, no world is visited, and a node that is restarted must become ready.
"""
from rig import *

COUNT, ROWS = 8, 1500
cluster = Cluster(flags=["--memory-mb", "400", "--sleep-after-ms", "2000"])
worlds = [f"w{it}" for it in range(COUNT)]
with open(f"{FOLDER}/notes.jsonl", "w") as file:
    file.writelines(json.dumps({"id": it + 1, "text": "x" * 40_000}) + "\n" for it in range(ROWS))
for world in worlds:
    cluster.publish(world)
    cluster.must("import", "note", f"{FOLDER}/notes.jsonl", "--world", world, "--piecemeal")
    cluster.archived(world)
    time.sleep(8)
time.sleep(10)


def visit(world, seconds):
    began = time.monotonic()
    while True:
        status, reply = cluster.nodes[0].ask("POST", f"/v1/worlds/{world}/call/write", {"text": "a visit"})
        if status == 200 or time.monotonic() - began > seconds:
            say(world, status, reply, f"after {time.monotonic() - began:.1f} s")
            return status == 200
        time.sleep(1)


if not CONTROL:
    os.rename(ARCHIVE, f"{ARCHIVE}-away")
    open(ARCHIVE, "w").close()
if "restart" in WORDS:
    node = cluster.nodes[0]
    node.stop(); node.start()
    is_ready = until(node.is_ready, 60)
    verdict(not is_ready, f"a restarted node is not ready after a minute: {node.ask('GET', '/v1/ready')}")
stuck = next((it for it in worlds if not visit(it, 90)), None)
if stuck:
    cluster.show("status", "--world", stuck)
    os.remove(ARCHIVE)
    os.rename(f"{ARCHIVE}-away", ARCHIVE)
    say("the archive is back")
    visit(stuck, 90)
verdict(stuck, f"`{stuck}` took no call for 90 s while the archive was away, though no other world was in use")
