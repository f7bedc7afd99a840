"""The rig of `operator-1`, with the game beside this file, and with small disks for those who are root."""
import base64
import importlib
import os
import subprocess
import sys
import time

HERE = os.path.dirname(os.path.abspath(__file__))
if os.geteuid() == 0 and "HAS_OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})
sys.path.insert(0, os.path.join(HERE, "..", "operator-1"))
rig = importlib.import_module("rig")
rig.HERE = HERE


def on_small_disks(size, **more):
    """A cluster whose data folders are file systems of their own."""
    start = rig.Node.start

    def mount_and_start(node):
        if not os.path.exists(node.data):
            os.mkdir(node.data)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", node.data], check=True)
            rig.atexit.register(subprocess.run, ["umount", "--lazy", node.data])
        start(node)

    rig.Node.start = mount_and_start
    return rig.Cluster(**more)


def noise(length):
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def fill(nodes):
    """As another program does."""
    for node in nodes:
        subprocess.run(f"cat /dev/zero >> {node.data}/filler", shell=True, stderr=subprocess.DEVNULL)


def attempt(node, world, reducer, **arguments):
    """The code of the error, or `ok`."""
    status, reply = node.ask("POST", f"/v1/worlds/{world}/call/{reducer}", arguments, seconds=3)
    return "ok" if status == 200 else reply.get("error", {}).get("code", status)


def fill_until_refused(nodes, asked, world):
    def is_refused():
        fill(nodes)
        return attempt(asked, world, "chat", text=noise(100_000)) == "disk_full"
    rig.need(rig.until(is_refused, 90, 0), "calls are not refused")


def ballasts(cluster):
    return [os.path.getsize(f"{it.data}/ballast") >> 10 for it in cluster.nodes]


def grow_junk(cluster):
    for row in range(200):
        cluster.call("junk", "write", id=row, text=noise(60_000))
    time.sleep(3)


def publish(cluster, *worlds):
    """On a busy machine, the first call may wait for the other nodes' compilers."""
    cluster.publish(*worlds, accept=False)
    for node in cluster.nodes[:3] if len(cluster.nodes) < 4 else ():
        rig.need(rig.until(lambda: attempt(node, worlds[0], "chat", text="") == "ok"), "the world does not run")
