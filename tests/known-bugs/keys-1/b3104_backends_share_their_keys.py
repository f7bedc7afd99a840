"""B3104: two backends with their own tokens each use an order's UUIDv7 as their key. Only the first one's call runs.

With --control, the order has a UUIDv4.
"""
import uuid

from scene import call_as, gold, issue, rig, uuid7


def story(cluster):
    a, _, _ = rig.played(cluster)
    shop, rewards, mail = (issue(a, it) for it in ("shop", "rewards", "mail"))
    order = str(uuid.uuid4()) if rig.CONTROL else uuid7()
    paid = [call_as(it, a, "give", order, id=1, gold=5) for it in (shop, rewards)]
    mailed = call_as(mail, a, "write", order, text="thanks")
    return gold(a, 1) != 10 or mailed != 200, f"two backends' gifts of 5 got {paid} and left {gold(a, 1)}; a third's letter got {mailed}"


rig.isolate()
rig.run(story)
