"""The machines reboot with their clocks twenty hours ahead. A timer that is due in twelve must not fire.
In the control only one of the three clocks is ahead.
"""
from rig import *

it = Cluster(archive=None)
it.publish("ember")
it.call("ember", "write", text="first")
it.call("ember", "later", n=1, after=43_200)
it.stop()
ahead = wrong_clock(72_000)
for node in it.nodes:
    it.env = {} if CONTROL and node.name != "c" else ahead
    shutil.rmtree(node.data + "-marks")
    open(node.data + "/leads", "w").close()
    node.start()
need(until(lambda: it.notes("ember")), "the world does not go on")
verdict(until(lambda: "rang 1" in (it.notes("ember") or []), 15), "a timer that was due in twelve hours fired at the restart")
