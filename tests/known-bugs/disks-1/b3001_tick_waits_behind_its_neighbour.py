"""B3001: a game's tick stops for a whole burst of timers, if a slower timer shares its table.

With --control, the tick is alone in its table.
"""
import time

from scene import publish, rig

cluster = rig.Cluster(archive=None)
publish(cluster, "farm")
cluster.call("farm", "repeat", id=1, ms=50)
if not rig.CONTROL:
    cluster.call("farm", "repeat", id=2, ms=2000)
harvest = int(time.time()) + 12
for first in range(0, 80_000, 500):
    cluster.call("farm", "sow", first=first, second=harvest)
rig.need(time.time() < harvest, "sowing took too long")
rig.need(rig.until(lambda: cluster.rows("farm", "SELECT * FROM crop LIMIT 1") == [], 120, 0.5), "the burst does not end")
lasted = time.time() - harvest
rig.need(lasted > 4, f"the burst took only {lasted:.1f} s")
time.sleep(1)
gap = cluster.rows("farm", "SELECT * FROM beat WHERE id = 1")[0]["gap_ms"]
story = f"in a burst of {lasted:.1f} s, the longest gap between two ticks of 50 ms was {gap} ms"
rig.verdict(gap > 2000, story, story)
