"""B3101: one token's refused request hides the receipt that another token has for the key, so a UUIDv7 key runs twice.

With --control, there is no refused request.
"""
from scene import call_as, gold, issue, rig, uuid7


def story(cluster):
    a, _, _ = rig.played(cluster)
    blue, green, key = issue(a, "blue"), issue(a, "green"), uuid7()
    if not rig.CONTROL:
        rig.need(call_as(blue, a, "give", key, id=1, amount=5) == 400, "it fitted")
    rig.need(call_as(green, a, "give", key, id=1, gold=5) == 200, "not paid")
    call_as(blue, a, "give", key, id=1, gold=5)
    return gold(a, 1) != 5, f"one payment of 5 under one UUIDv7 key left {gold(a, 1)}"


rig.isolate()
rig.run(story)
