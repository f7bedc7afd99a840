"""The cluster is lost just after a write is archived, and the archive then loses the files that have that write.
A drill must fail, or reach the write. The control removes nothing.
"""
from rig import *
import glob

cluster = Cluster(count=1)
files = lambda: {it for it in glob.glob(f"{ARCHIVE}/vale/**", recursive=True) if os.path.isfile(it)}
cluster.publish("vale")
cluster.call("vale", "write", text="first")
cluster.archived("vale")
earlier = files()
cluster.call("vale", "write", text="last")
cluster.archived("vale")
cluster.lose()
need(last := files() - earlier, "the archive has no new file")
if not CONTROL:
    [os.remove(it) for it in last]
cluster = Cluster(count=1)
if cluster.show("restore", "--world", "vale", "--dry-run")[0]:
    need(not CONTROL, "a drill fails on a whole archive")
    verdict(False, "", "the drill notices")
cluster.must("restore", "--world", "vale")
verdict("last" not in (notes := cluster.notes("vale")), f"the drill passed, and the restored world has only {notes}")
