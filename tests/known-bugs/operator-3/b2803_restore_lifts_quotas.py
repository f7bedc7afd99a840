"""B2803: a restore drops a quota that came from a token's grant or from a template.

With --control, the owner has set the same quotas by name.
"""
from scene import BRISK, hub_and_template, lose_and_restore, quiet_moment, rig

WORLDS = ("tenant", "arena--x")
cluster = hub_and_template(BRISK)


def set_quota(world):
    rig.need(cluster.ask("PUT", f"/v1/worlds/{world}/quota?bytes={2 << 20}")[0] == 200, "the quota was refused")


def quotas():
    return [cluster.must("quota", "--world", it) for it in WORLDS]


token = cluster.json("token", "issue", "tenant", "--worlds", "tenant", "--write", "--quota-mb", 2, "--max-worlds", 1)[0]["token"]
cluster.must("publish", rig.module(), "--world", "tenant", "--token", token)
set_quota("arena")
cluster.must("world", "match", "arena", "x")
for world in WORLDS if rig.CONTROL else ():
    set_quota(world)
before = quotas()
cluster.archived(*cluster.worlds())
quiet_moment()
cluster = lose_and_restore(cluster)
rig.verdict(quotas() != before, f"{before} became {quotas()}")
