"""One world's archive ends before a message that another has had for longer than the retention. A drill must fail if
`restore --all` does. Times are shortened, and the script puts back an older copy of that world's folder.

The control leaves the archive alone.
"""
from rig import *

cluster = Cluster(flags=["--sleep-after-ms", "1000", "--archive-retention", "1s", "--archive-interval", "300ms", "--archive-snapshot-interval", "500ms"])
cluster.publish("vale", "hub")
cluster.call("vale", "pay", to="hub", n=1); cluster.settled("vale"); cluster.archived("vale", "hub")
shutil.copytree(f"{ARCHIVE}/hub", f"{FOLDER}/hub")
cluster.call("vale", "pay", to="hub", n=2); cluster.settled("vale")
for it in range(9):
    cluster.call("vale", "write", text=f"later {it}"); time.sleep(3)
cluster.lose()
if not CONTROL:
    shutil.rmtree(f"{ARCHIVE}/hub"); shutil.move(f"{FOLDER}/hub", f"{ARCHIVE}/hub")
cluster = Cluster()
drill, restore = cluster.show("restore", "--all", "--dry-run"), cluster.show("restore", "--all")
verdict(drill[0] == 0 and restore[0] != 0, f"the drill passes, and the restore says: {restore[1].splitlines()[0]}")
