"""B4006: an upgrade adds an `every` column, and a waiting timer then fires without pause. --control makes the column an option."""
import time

from rig import CONTROL, Cluster, module, need, verdict

period = "t.option(t.duration)" if CONTROL else "t.duration"
old, new = module(), module(("due: t.timestamp }", f"due: t.timestamp, every: {period} }}"), ('due: "due" }', 'due: "due", every: "every" }'),
                            ("seconds(after) }", "seconds(after), every: seconds(60) }"))
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=old)
cluster.call("vale", "later", n=1, after=20)
began = time.monotonic()
code, _ = cluster.show("publish", new, "--world", "vale")
need(code or "rang 1" not in cluster.notes("vale"), "the timer fired before the upgrade")
time.sleep(max(0, began + 23 - time.monotonic()))
[found] = cluster.rows("vale", "SELECT COUNT(*) AS times FROM note WHERE text = 'rang 1'")
verdict(found["times"] > 1, f"a timer that was set to fire once has fired {found['times']} times")
