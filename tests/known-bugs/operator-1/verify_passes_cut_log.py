"""A stopped node's only log segment is cut short, so that it ends before the folder's own proven snapshot.
`verify` must fail. The control cuts nothing, and there it must pass.
"""
from rig import *
import glob

cluster = Cluster(flags=["--sleep-after-ms", "3000"], archive=None)
data = cluster.nodes[0].data
cluster.publish("vale")
last = [cluster.call("vale", "write", text=f"note-{it}-" + os.urandom(2000).hex()) for it in range(100)][-1]
time.sleep(8)
need(until(lambda: glob.glob(f"{data}/snapshot-1-*.proven.manifest")), "there is no snapshot")
cluster.stop()
log = max(it for it in glob.glob(f"{data}/log-*") if os.path.getsize(it))
if not CONTROL:
    os.truncate(log, open(log, "rb").read().index(b"note-50-"))
say(sorted(it for it in os.listdir(data) if "manifest" in it), "the last write is at", last)
code, text = cluster.show("verify", "--data", data)
verdict((code == 0) != CONTROL, f"`verify` exits {code}: {text.splitlines()[-1]}")
