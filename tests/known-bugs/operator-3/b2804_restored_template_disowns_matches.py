"""B2804: a restored template refuses the keys of its matches that are still being played.

With --control, it is not restored.
"""
from scene import BRISK, hub_and_template, rig

cluster = hub_and_template(BRISK)
cluster.must("world", "match", "arena", "x")
cluster.archived("arena")
if not rig.CONTROL:
    cluster.delete("arena")
    cluster.must("restore", "--world", "arena")
if cluster.run("world", "match", "arena", "y")[0]:
    cluster.must("world", "template", "arena")  # 495c5681 restores no terms.
code, text = cluster.show("world", "match", "arena", "x")
rig.verdict(code and "arena--x" in cluster.worlds(), f"the key of a living match is refused: {text}")
