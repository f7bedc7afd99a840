"""The rig of `operator-1`, and the faults that these scenes share."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator-1"))
from steps import *


def reboot(cluster, seconds=0):
    """Every machine loses power, and starts again with its clock so far ahead."""
    cluster.stop()
    cluster.env = wrong_clock(seconds) if seconds else {}
    for node in cluster.nodes:
        shutil.rmtree(node.data + "-marks", ignore_errors=True)
        open(node.data + "/leads", "w").close()
    cluster.start()


def lose_two_disks(cluster):
    """The disks of a and b are wiped, and every node is started."""
    a, b = cluster.nodes[:2]
    a.kill(); b.kill(); a.wipe(); b.wipe()
    [it.start() for it in cluster.nodes if not it.process]
    need(until(lambda: "(directory), from" in cluster.run("recover", "--dry-run")[1], pause=1), "the directory has not stopped")


def coins():
    """A module in Rust, which compiles sooner than `vale`. It has `write` and `pay`."""
    return os.environ.get("COINS_WASM") or small_module("coins.rs")


def position(cluster, world):
    return until(lambda: cluster.ask("POST", f"/v1/worlds/{world}/sql", "SELECT * FROM note")[1].get("position"), 30)


def voters(cluster, world):
    copies = cluster.ask("GET", f"/v1/worlds/{world}/copies")[1]["copies"]
    return [it for it in cluster.nodes if any(copy["node"] == it.name for copy in copies)]


def is_closed(cluster, world):
    return cluster.ask("GET", f"/v1/worlds/{world}/copies")[1].get("closed")
