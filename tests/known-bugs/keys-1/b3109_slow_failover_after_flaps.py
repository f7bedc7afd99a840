"""B3109: the network flaps, and is calm again. When a primary's machine then freezes, its failover takes a second.

With --control, it does not flap.
"""
import time

from scene import rig


def story(cluster):
    nodes, took = rig.played(cluster), []
    for _ in range(3):
        for node in [] if rig.CONTROL else nodes[:2] * 7:
            cluster.cut([node])
            time.sleep(0.55)
            cluster.cut()
            time.sleep(0.5)
        rig.need(rig.until(lambda: all(it.write() for it in nodes), 30), "no writes")
        time.sleep(1)
        primary = next(it for it in nodes if it.status().get("role") == "primary")
        primary.pause()
        took.append(rig.until(next(it for it in nodes if it is not primary).write, 20, 0.01) or 20)
        primary.resume()
        cluster.await_ready()
        time.sleep(6)
    return min(took) > 0.6, f"three failovers took {took} s"


rig.isolate()
rig.run(story)
