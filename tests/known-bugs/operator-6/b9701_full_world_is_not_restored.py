"""B9701: timers take a full world a little over the nodes' default quota, as they may. The owner then restores it.

With `lost` the cluster is lost, and `restore --all` is run. In the control the world is just as full, but no timer is set.
"""
from scene import *

FLAGS = "--world-quota-mb", 1
cluster = brisk_cluster(*FLAGS)
cluster.publish("ember")
for n in range(0 if CONTROL else 20):
    cluster.call("ember", "later", n=n, after=15)
began = time.monotonic()
for size in (40_000, 1000, 20, 1):
    while cluster.ask("POST", "/v1/worlds/ember/call/write", {"text": "x" * size})[1].get("error") is None:
        pass
need(time.monotonic() - began < 14, "the timers came too soon")
time.sleep(17 - (time.monotonic() - began))
notes, status = len(cluster.notes("ember")), cluster.status("ember")
say({it: status.get(it) for it in ("used_bytes", "quota_bytes")})
cluster.archived("ember"); time.sleep(1.5)

if "lost" in WORDS:
    need(cluster.show("restore", "--all", "--dry-run")[0] == 0, "the drill fails")
    cluster.lose(); cluster = brisk_cluster(*FLAGS); command = ["--all"]
else:
    command = ["--world", "ember", "--replace"]
    need(cluster.show("restore", *command, "--dry-run")[0] == 0, "the dry run fails")
codes = [cluster.show("restore", *command)[0]]
codes += [cluster.show("restore", *command)[0]] if codes[0] else []
after = cluster.notes("ember")
verdict(after is None or len(after) != notes, f"the dry run passed, the restore and its repeat exit with {codes}, and ember does not serve")
