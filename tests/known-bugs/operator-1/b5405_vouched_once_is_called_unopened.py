"""B5405: a world is created, and its voters vouch for it. They then lose the archive, and it is published and played. Much later comes the time.

The other world's machines still reach the archive. In the control all do.
"""
from steps import *

cluster, wasm = lagging_cluster(""), small_module("coins.rs")
cluster.stop(); failing, cluster = {**cluster.env, "FULL_FOLDER": f"{ARCHIVE}/"}, brisk_cluster(count=6)
cluster.publish("hub", wasm=wasm, accept=False); cluster.must("world", "create", "late")
voters = {world: {it["node"] for it in cluster.ask("GET", f"/v1/worlds/{world}/copies")[1]["copies"]} for world in ("hub", "late")}
need(len(voters["hub"] & voters["late"]) < 2, "the two have the same machines")
cluster.env = failing
for node in cluster.nodes:
    if node.name in voters["late"]:
        node.stop(); cluster.start()
cluster.env = {}; time.sleep(15)
if not CONTROL:
    lag()
cluster.publish("late", wasm=wasm, accept=False); cluster.call("late", "write", text="precious"); time.sleep(35)
at = moment(); cluster.call("hub", "write", text="later"); cluster.archived("hub")
cluster.show("restore", "--all", "--at", at, "--dry-run"); cluster.lose()
new = brisk_cluster()
restore(new, "--all", "--at", at)
verdict(new.notes("late") != ["precious"], "the restore exits with 0, and calls a world unopened that was played 35 s before the time")
