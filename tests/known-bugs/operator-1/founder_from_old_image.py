"""A cluster of one grows to three. Its founder is then put back from an image of when it was alone, while the others
are down. It must not answer from that past. In the control the image is taken after the growth.
"""
from rig import *

cluster = Cluster(count=1, archive=None)
a = cluster.nodes[0]


def take_image():
    a.stop()
    shutil.copytree(a.data, f"{FOLDER}/image")
    cluster.start()


cluster.publish("vale")
cluster.call("vale", "write", text="alone")
if not CONTROL:
    take_image()
cluster.nodes += [Node(cluster, name) for name in "bc"]
cluster.start()
need(until(lambda: all(it.ask("GET", "/v1/worlds/vale/status")[1].get("votes") for it in cluster.nodes)), "the world has not grown")
time.sleep(3)
if CONTROL:
    take_image()
cluster.call("vale", "write", text="together")
cluster.lose(); a.wipe()
os.rename(f"{FOLDER}/image", a.data)
a.start()
need(until(lambda: a.ask("GET", "/v1/ready")[0]), "the founder does not start")
notes = [it["text"] for it in until(lambda: a.ask("POST", "/v1/worlds/vale/sql", "SELECT * FROM note")[1].get("rows"), 15) or []]
verdict(notes and "together" not in notes, f"the founder answers without a write that three voters acknowledged: {notes}")
