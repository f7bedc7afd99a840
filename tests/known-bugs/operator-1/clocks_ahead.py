"""The machines reboot with their clocks two days ahead. A timer that is due in a day must not fire.
In the control only one of the three clocks is ahead.
"""
from rig import *

it = Cluster(archive=None)
it.publish("ember")
it.call("ember", "write", text="first")
it.call("ember", "later", n=1, after=86_400)
it.stop()
ahead = wrong_clock(2 * 86_400)
for node in it.nodes:
    it.env = {} if CONTROL and node.name != "c" else ahead
    shutil.rmtree(node.data + "-marks")
    open(node.data + "/leads", "w").close()
    node.start()
need(until(lambda: it.notes("ember")), "the world does not go on")
verdict(until(lambda: "rang 1" in (it.notes("ember") or []), 15), "a timer that was due in a day fired at the restart")
