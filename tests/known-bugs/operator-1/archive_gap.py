"""The archive is away while more is written than memory and the disk have room for. Once it is back, a point of
that time must be restorable. The control has room on disk.
"""
from rig import *

flags = ["--archive-interval", "500ms", "--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "50000"]
flags += ["--archive-backlog-bytes", "100000"]
cluster = Cluster(flags=flags + ([] if CONTROL else ["--archive-spare-disk-bytes", str(1 << 60)]))
cluster.publish("vale")
cluster.archived("vale")
os.rename(ARCHIVE, f"{ARCHIVE}-away")
open(ARCHIVE, "w").close()
positions = []
for _ in range(300):
    positions.append(cluster.call("vale", "write", text=os.urandom(2000).hex()))
    time.sleep(0.03)
time.sleep(3)
os.remove(ARCHIVE)
os.rename(f"{ARCHIVE}-away", ARCHIVE)
cluster.call("vale", "write", text="afterwards")
cluster.archived("vale")
code, text = cluster.show("restore", "--world", "vale", "--as", "copy", "--at", positions[50], "--dry-run")
verdict(code != 0, f"the acknowledged write at {positions[50]} cannot be restored: {text.splitlines()[-1]}")
