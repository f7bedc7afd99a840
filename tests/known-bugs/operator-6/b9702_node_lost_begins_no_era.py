"""B9702: `node lost --accept-loss` gives up a payment. The world then makes a new one, which must reach its receiver.

In the control the old disk is wiped instead, so the same loss is accepted by `recover`.
"""
from scene import *

cluster = brisk_cluster("--drop-absent-after-ms", 600_000, "--repair-grace-ms", 600_000, count=5)
names = [f"w{it}" for it in range(5)]
cluster.publish(*names, wasm=coins()); time.sleep(3)
homes = {it: voters(cluster, it) for it in names}
sender, receiver = next((one, other) for one in names for other in names if len({*homes[one]} & {*homes[other]}) == 1)
cluster.delete(*{*names} - {sender, receiver})
lost, old, away = sorted(homes[sender], key=lambda it: (it in homes[receiver], it.name == "a"))  # The others join through a.
say(f"{sender} is on {lost.name}, {old.name} and {away.name}, and {receiver} on {[it.name for it in homes[receiver]]}")

pay(cluster, sender, receiver, 1); time.sleep(1)
old.stop(); shutil.copytree(old.data, f"{FOLDER}/image"); cluster.start(); time.sleep(2)
away.stop()
pay(cluster, sender, receiver, 2)
for n in range(20):
    seen = cluster.call(sender, "write", text="given up")
cluster.archived(sender); time.sleep(1)

lost.process.kill(); old.process.kill(); lost.kill(); old.wipe()
if not CONTROL:
    os.rename(f"{FOLDER}/image", old.data)
old.start(); away.start(); time.sleep(6)
if CONTROL:
    cluster.must("node", "lost", lost.name)
    need(until(lambda: cluster.show("recover", "--accept-loss")[0] == 0, pause=2), "no loss is accepted")
else:
    need("later writes" in cluster.show("node", "lost", lost.name)[1], "the command does not see the loss")
    need(cluster.show("node", "lost", lost.name, "--accept-loss")[0] == 0, "no loss is accepted")
now = position(cluster, sender)
need(now and cluster.notes(sender) == [], "the world has not gone on without those writes")

pay(cluster, sender, receiver, 3); time.sleep(2)
sent, got = cluster.sent(sender), cluster.got(receiver)
say(f"the position was {seen}, and is {now}; sent {sent}; got {got}")
verdict(now < seen or sent[3] == "Delivered" and 3 not in got,
        f"coin 3 was paid after the loss and is `{sent[3]}`, and the receiver has {got}. The position went from {seen} to {now}")
