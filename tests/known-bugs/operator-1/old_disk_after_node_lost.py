"""A write is on the disks of a and b alone. Then a is declared lost, and b comes back from an earlier image.
The world must have the write, or not answer. In the control b keeps its disk.
"""
from rig import *

cluster = Cluster(flags=["--drop-absent-after-ms", "600000"], archive=None)
a, b, c = cluster.nodes
cluster.publish("vale")
cluster.call("vale", "write", text="early")
time.sleep(2)
b.stop()
shutil.copytree(b.data, f"{FOLDER}/image")
cluster.start()
time.sleep(2)
c.stop()
cluster.call("vale", "write", text="acknowledged")
cluster.lose()
if not CONTROL:
    b.wipe()
    os.rename(f"{FOLDER}/image", b.data)
b.start(); c.start()
time.sleep(5)
need(cluster.show("node", "lost", "a")[0] == 0, "a is not declared lost")
notes = until(lambda: cluster.notes("vale"), 30)
need(notes or not CONTROL, "the world does not go on")
verdict(notes and "acknowledged" not in notes, f"the world goes on without an acknowledged write: {notes}")
