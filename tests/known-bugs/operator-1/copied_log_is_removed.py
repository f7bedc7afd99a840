"""Another node's log is moved into a stopped node's folder, where the log has gone on to later segments.
The node must leave that file alone. In the control the folder is emptied first.
"""
from rig import *
import glob

logs = lambda node: sorted(glob.glob(f"{node.data}/log-*"))
precious = lambda node: [it for it in logs(node) if b"the only copy" in open(it, "rb").read()]
old = Cluster(count=1, archive=None)
old.publish("vale")
old.call("vale", "write", text="the only copy")
old.stop()
[log] = precious(old.nodes[0])

cluster = Cluster(count=1, flags=["--snapshot-log-bytes", "1000000"], archive=None)
node = cluster.nodes[0]
target = f"{node.data}/{os.path.basename(log)}"
cluster.publish("hill")


def goes_on():
    cluster.ask("POST", "/v1/worlds/hill/call/write", {"text": os.urandom(25_000).hex()})
    cluster.rows("hill", "DELETE FROM note")
    return not os.path.exists(target)


need(until(goes_on, 90, 0), "the log keeps its first segment")
cluster.stop()
if CONTROL:
    node.wipe(); os.mkdir(node.data)
os.rename(log, target)
node.start()
until(lambda: node.is_ready() or node.process.poll() is not None, 20)
time.sleep(3)
node.kill()
verdict(not precious(node), f"the node removed {os.path.basename(log)}, which it had not written")
