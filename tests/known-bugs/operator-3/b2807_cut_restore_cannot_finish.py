"""B2807: a `restore --all` that is cut short while it removes its marks fails at every later run.

A sender has messages waiting for ten worlds. The command is killed once the sender's mark has gone. With --control,
it is killed as soon as the sender has opened.
"""
import subprocess

from scene import BRISK, rig

RECEIVERS = [f"region-{it}" for it in range(10)]
fixed = rig.module(("=> 1 }", "=> 2 }"))
cluster = rig.Cluster(flags=BRISK)
cluster.publish("hub", *RECEIVERS)
cluster.must("outbox", "hold", "--world", "hub")
for number, world in enumerate(RECEIVERS):
    cluster.call("hub", "pay", to=world, n=number)
cluster.archived("hub", *RECEIVERS)
cluster.lose()
cluster = rig.Cluster(flags=BRISK)


def is_marked(world):
    status, answer = cluster.nodes[0].ask("GET", f"/v1/worlds/{world}/outside")
    return "reprise-restore" in str(answer) if status == 200 else None


restore = rig.spawn([rig.REPRISE, "restore", "--all", "--jobs", 1], env=cluster.variables(), stdout=subprocess.DEVNULL)
rig.need(rig.until(lambda: is_marked("hub"), 30, 0.001), "the hub has not opened")
rig.need(rig.CONTROL or rig.until(lambda: is_marked("hub") is False, 30, 0.001), "the hub keeps its mark")
restore.kill()
rig.need(restore.wait(), "the restore had finished")
codes = [cluster.show("restore", "--all")[0] for _ in range(2)]
marked = list(filter(is_marked, RECEIVERS))
code, _ = cluster.show("publish", fixed, "--world", RECEIVERS[-1])
rig.verdict(any(codes) or marked, f"later runs exit with {codes}, {len(marked)} worlds keep the mark, and a publish exits with {code}")
