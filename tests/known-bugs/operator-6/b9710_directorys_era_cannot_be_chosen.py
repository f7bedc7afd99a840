"""B9710: the clocks are put back by ten minutes. The directory's loss is accepted, and then the cluster is lost.
`restore --all` is given each `--life` that it asks for.

In the control the clocks are always right.
"""
import re

from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())
reboot(cluster, 0 if CONTROL else -600); time.sleep(6)
cluster.must("world", "close", "ember"); cluster.call("ember", "write", text="one"); time.sleep(1)
cluster.nodes[2].stop(); time.sleep(40)
cluster.publish("frost", wasm=coins()); time.sleep(2)
lose_two_disks(cluster); cluster.must("recover", "--accept-loss"); cluster.ready()
cluster.call("ember", "write", text="two"); cluster.archived("ember"); time.sleep(2)

cluster.lose(); cluster, lives = brisk_cluster(), set()
while True:
    code, text = cluster.show("restore", "--all", *["--life", ",".join(sorted(lives))] * bool(lives))
    if not (asked := {*re.findall(r"([0-9a-f]{16}-\d+) should be the last", text)} - lives):
        break
    lives |= asked
if code:
    cluster.show("restore", "--world", "ember", "--accept-loss", "--life", ",".join(sorted(lives)))
verdict(code, f"the archive is sound, and `restore --all` fails with or without the lives that it names. The cluster has {cluster.worlds()}")
