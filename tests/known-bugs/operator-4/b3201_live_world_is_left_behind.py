"""B3201: `restore --all` leaves out a world that was live and whole, because of a loss that was accepted long before.

The hub was once restored alone. Later the cluster is lost, and the hub is restored before the rest.
With --control, `restore --all` restores the hub too.
"""
from scene import BRISK, pay, quiet_moment, release, rig

cluster = rig.Cluster(flags=BRISK)
cluster.publish("hub", "market")
moment = quiet_moment()
pay(cluster, "hub", "market", 1)
cluster.delete("hub")
if cluster.run("restore", "--world", "hub", "--at", moment)[0]:
    cluster.must("restore", "--world", "hub", "--at", moment, "--accept-loss")
release(cluster, "hub")
pay(cluster, "hub", "market", 2)
cluster.call("market", "write", text="played on")
cluster.archived("hub", "market")
cluster.lose()
cluster = rig.Cluster(flags=BRISK)
if not rig.CONTROL:
    rig.need(cluster.show("restore", "--all", "--except", "market")[0] == 0, "the hub was not restored")
code, _ = cluster.show("restore", "--all")
rig.verdict(cluster.notes("market") != ["played on"], f"the command exits with {code}, and the cluster has only {cluster.worlds()}")
