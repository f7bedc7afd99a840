"""B4102: a loss is accepted while the archive is away. Once it is back, the writes that the world kept, and those that
it took afterwards, must be restorable. In the control the archive works. With `defaults`, no setting is changed,
and the world writes more.
"""
from rig import *

flags = ["--archive-interval", "500ms", "--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "50000"]
cluster = Cluster(flags=[] if "defaults" in WORDS else flags)
cluster.publish("vale")
cluster.archived("vale")
first = cluster.life("vale")
if not CONTROL:
    os.rename(ARCHIVE, f"{ARCHIVE}-away")
    open(ARCHIVE, "w").close()


def write():
    time.sleep(0.03)
    for _ in range(8 if "defaults" in WORDS else 0):
        cluster.ask("POST", "/v1/worlds/vale/call/write", {"text": os.urandom(30_000).hex()})
    return cluster.call("vale", "write", text=os.urandom(2000).hex())


def play():
    return [write() for _ in range(150)][::15]


kept = play()
count = cluster.rows("vale", "SELECT count(*) FROM note")
time.sleep(7)
cluster.lose()
[it.wipe() for it in cluster.nodes[1:]]
[it.start() for it in cluster.nodes]
need(until(lambda: "vale" in cluster.run("recover", "--dry-run")[1], pause=1), "the world has not stopped")
cluster.show("recover", "--accept-loss")
cluster.ready()
need(cluster.rows("vale", "SELECT count(*) FROM note") == count, "the world has given up a write")
later = play()
if not CONTROL:
    os.remove(ARCHIVE)
    os.rename(f"{ARCHIVE}-away", ARCHIVE)
cluster.archived("vale")
time.sleep(30)
cluster.show("backups")
say([it.ask("GET", "/v1/worlds/vale/status")[1].get("archive") for it in cluster.nodes])


def restores(position):
    drill = ["restore", "--world", "vale", "--at", position, "--dry-run", "--life"]
    return any(cluster.run(*drill, life)[0] == 0 for life in (first, cluster.life("vale")))


lost = [sum(not restores(it) for it in points) for points in (kept, later)]
verdict(any(lost), f"of ten points each, {lost[0]} from before the accepted loss and {lost[1]} from after it cannot be restored")
