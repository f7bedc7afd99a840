"""B3102, fixed: a key ran twice after a rotation, if the first token was issued by the last release.

$REPRISE_OLD names that release's binary. With --control, the first token is issued and used after the rolling upgrade.
"""
import os

from scene import call_as, gold, issue, revoke, rig


def story(cluster):
    new, cluster.program = cluster.program, os.environ["REPRISE_OLD"]
    a, _, _ = nodes = rig.played(cluster)
    pay = lambda: call_as(issue(a, "shop"), a, "give", "order-1", id=1, gold=5)
    rig.need(rig.CONTROL or pay() == 200, "not paid")
    for node in nodes:
        cluster.program = node.program = new
        cluster.await_ready(node.stop().start())
    rig.need(rig.until(lambda: a.write() and a.status().get("revision") >= 7, 120, 1), "the revision did not rise")
    rig.need(not rig.CONTROL or pay() == 200, "not paid")
    revoke(a, "shop")
    rig.need(pay() == 200, "the retry has no answer")
    return gold(a, 1) != 5, f"one payment of 5 under one key, at revision 7, left {gold(a, 1)}"


rig.isolate()
rig.run(story)
