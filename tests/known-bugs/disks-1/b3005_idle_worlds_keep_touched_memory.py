"""B3005: a node caps a world for memory that idle worlds' calls once used, and does not free that first.

With --control, those worlds have had no such call.
"""
from scene import attempt, publish, rig

cluster = rig.Cluster(count=1, archive=None, flags=["--memory-mb=1500"])
node, idle = cluster.nodes[0], [f"idle{it}" for it in range(7)]
publish(cluster, "large", *idle)
for world in () if rig.CONTROL else idle:
    attempt(node, world, "find_path", mib=100)
    cluster.call(world, "find_path", mib=60)


def grow(chunks):
    while rig.until(lambda: attempt(node, "large", "lay_out", first=chunks) == "ok", 15):
        chunks += 10
    return chunks


capped_at = grow(0)
for world in idle:
    cluster.call(world, "chat", text="")
sizes = [it * 20_000 >> 20 for it in (capped_at, grow(capped_at))]
story = f"the world was capped at {sizes[0]} MiB, and at {sizes[1]} MiB after an empty call to each idle world"
rig.verdict(sizes[1] > sizes[0] + 100, story, story)
