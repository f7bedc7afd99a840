"""B4110: B3702 needs no drain. The archive is away, and each node in turn is down for longer than the grace period, so
that its copy is replaced. No disk is lost, and the archive must have no gap. In the control the grace period is longer.
"""
from rig import *

flags = ["--archive-interval", "500ms", "--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "50000"]
cluster = Cluster(4, [*flags, "--archive-backlog-bytes", "100000", "--repair-grace-ms", "60000" if CONTROL else "3000"])
cluster.publish("vale")
cluster.archived("vale")
os.rename(ARCHIVE, f"{ARCHIVE}-away")
open(ARCHIVE, "w").close()
for _ in range(200):
    cluster.call("vale", "write", text=os.urandom(2000).hex())
    time.sleep(0.03)
for node in cluster.nodes:
    node.stop()
    time.sleep(10)
    cluster.start()
    time.sleep(3)
os.remove(ARCHIVE)
os.rename(f"{ARCHIVE}-away", ARCHIVE)
cluster.call("vale", "write", text="afterwards")
cluster.archived("vale")
is_whole = until(lambda: cluster.run("changes", "--world", "vale", "--after", 0)[0] == 0, 30, 1)
cluster.show("backups")
verdict(not is_whole, "the archive has a gap")
