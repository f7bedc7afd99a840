"""B5104: on a live cluster, a world that has never had a module fails a drill to a recent time. --control gives it one."""
import time

from rig import CONTROL, Cluster, need, until, verdict

cluster = Cluster()
cluster.publish("vale")
cluster.publish("bare") if CONTROL else cluster.must("world", "create", "bare")
cluster.archived("vale")
need(until(lambda: "bare" in cluster.must("backups")), "the world is not in the archive")
time.sleep(10)
drills = [cluster.run("restore", "--all", "--dry-run", "--at", "1s ago")[1] for _ in range(8)]
failed = sum("failed: bare: it had been created by then" in it for it in drills)
verdict(failed, f"{failed} of 8 drills fail for a live world that has no module and has been idle throughout")
