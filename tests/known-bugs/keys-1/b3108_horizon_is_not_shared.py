"""B3108: a UUIDv7 key whose receipt has gone early runs again under a token of another name. It takes twelve minutes.

With --control, there is room for the receipt.
"""
import time

from scene import call_as, gold, issue, module_with, rig, uuid7

STATEMENT = 'export const statement = reducer({ returns: t.string, budgetUs: 10_000, run: () => "x".repeat(30_000) });'


def fill(node, token, megabytes):
    owner, node.rig.token = node.rig.token, token
    for _ in range(megabytes * 34):
        key = uuid7()
        rig.need(rig.until(lambda key=key: node.call("bank", "statement", key=key)[0] == 200, 10), "no statement")
    node.rig.token = owner


def story(cluster):
    a, _, _ = rig.played(cluster, ["--world-quota-mb", "1024"])
    cluster.must("publish", module_with(cluster, "statement", STATEMENT), "--world", "bank")
    blue, green, key = issue(a, "blue"), issue(a, "green"), uuid7()
    rig.need([call_as(it, a, "give", key, id=1, gold=5) for it in (blue, green)] == [200, 200], "not paid")
    if not rig.CONTROL:
        fill(a, blue, 45)
        fill(a, cluster.token, 30)
    rig.say("waiting for the receipts' ten minutes")
    for _ in range(69):
        a.write()
        time.sleep(10)
    codes = [call_as(it, a, "give", key, id=1, gold=5) for it in (blue, green)]
    return gold(a, 1) != 5, f"retries by the first token and by another got {codes}, and a payment of 5 left {gold(a, 1)}"


rig.isolate()
rig.run(story)
