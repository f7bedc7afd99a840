"""B4011: an archive is emptied in the order of its names, so the heartbeats go first, and a sleeping world's files 25 s later.

With --control, all go at once.
"""
import os, shutil, time

from rig import ARCHIVE, CONTROL, Cluster, need, until, verdict

cluster = Cluster(flags=["--sleep-after-ms", "1500"])
cluster.publish("vale")
cluster.call("vale", "write", text="kept")
cluster.archived("vale")
time.sleep(12)
need(cluster.run("restore", "--world", "vale", "--dry-run")[0] == 0, "it was never whole")
if not CONTROL:
    shutil.rmtree(f"{ARCHIVE}/.heartbeats")
    time.sleep(25)
for name in os.listdir(ARCHIVE):
    if CONTROL or name != ".heartbeats":
        shutil.rmtree(f"{ARCHIVE}/{name}", ignore_errors=True)
is_back = until(lambda: cluster.run("restore", "--world", "vale", "--dry-run")[0] == 0, 90, 2)
alarms = [(it.ask("GET", "/v1/worlds/vale/status")[1].get("archive") or {}).get("alarm") for it in cluster.nodes]
verdict(not is_back, f"after 90 s the world cannot be restored, and its alarms are {alarms}")
