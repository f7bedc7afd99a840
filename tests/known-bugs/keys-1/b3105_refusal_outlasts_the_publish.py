"""B3105: a backend is deployed just before its module. Its keyed call is still told of no such reducer after the publish.

With --control, it makes no attempt before the publish.
"""
from scene import call_as, issue, module_with, rig, uuid7

GRANT = "export const grant = reducer({ args: { gold: t.i32 }, run: (_tx, { gold }) => add(1, gold) });"


def story(cluster):
    a, _, _ = rig.played(cluster)
    shop, keys = issue(a, "shop"), ["order-1", uuid7()]
    for key in [] if rig.CONTROL else keys:
        rig.need(call_as(shop, a, "grant", key, gold=5) == 404, "it fitted")
    cluster.must("publish", module_with(cluster, "grant", GRANT), "--world", "bank")
    codes = [call_as(shop, a, "grant", key, gold=5) for key in keys]
    return codes != [200, 200], f"after the publish that adds `grant`, a plain key and a UUIDv7 got {codes}"


rig.isolate()
rig.run(story)
