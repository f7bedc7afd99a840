"""A node is down while its copies are replaced, and half of those worlds are deleted. It returns, and must drop every stale copy.

With `--outage` the archive is away until it has returned, and with `--asleep` the worlds sleep.
"""
import re
from steps import *

cluster = brisk_cluster("--repair-grace-ms", "2000", "--snapshot-log-bytes", "20000", *["--sleep-after-ms", "1000"] * ("--asleep" in sys.argv), count=4)
worlds, node = [f"w{it}" for it in range(6)], cluster.nodes[2]
cluster.publish(*worlds, accept=False)
[cluster.call(it, "write", text=os.urandom(2000).hex()) for it in worlds for _ in range(15)]; cluster.archived(*worlds); time.sleep(3)


def copies():
    """The worlds whose copies the node has been told to drop, and has not."""
    last = dict(re.findall(r"world (\d+): (?:not serving: this node's copy has been |no copy is )(removed|kept here)", node.log()))
    return [world for world, it in last.items() if it == "removed"]


node.kill(); time.sleep(10)
[cluster.call(it, "write", text=os.urandom(2000).hex()) for it in worlds for _ in range(30)]
cluster.delete(*worlds[:3])
if "--outage" in sys.argv:
    os.rename(ARCHIVE, f"{ARCHIVE}-away"); open(ARCHIVE, "w").close()
node.start(); is_ready = until(node.is_ready, 20); say(node.ask("GET", "/v1/ready"), copies())
say([node.ask("POST", f"/v1/worlds/{it}/sql", "SELECT COUNT(*) AS n FROM note") for it in worlds])
if "--outage" in sys.argv:
    time.sleep(5); say(copies()); os.remove(ARCHIVE); os.rename(f"{ARCHIVE}-away", ARCHIVE)
code, text = cluster.show("node", "drain", node.name, seconds=40)
until(lambda: not copies(), 40); cluster.show("node", "list")
verdict(code or not is_ready or copies(), f"ready: {is_ready}; stale copies: {copies()}; the drain says {text}\n{node.log()[-2500:]}")
