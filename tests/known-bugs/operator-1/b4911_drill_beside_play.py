"""B4911: the nightly drill runs beside play. Two worlds trade, and one between them in the alphabet takes over 30 s to replay.

`--jobs 1` stands for a fleet of more than eight worlds. In the control the trade stops before the drill.
"""
import itertools
from rig import *

cluster, stop = Cluster(count=1), threading.Event()
cluster.publish("a", "m", "z", wasm=busy_module())


def trade():
    for n in itertools.count():
        cluster.ask("POST", "/v1/worlds/a/call/pay", {"to": "z", "n": n})
        if stop.wait(0.5):
            break


def work(seconds):
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        cluster.call("m", "work")


threading.Thread(target=trade, daemon=True).start()
# The archive takes a snapshot every ten minutes at most, so the drill replays nearly all of this.
workers = [threading.Thread(target=work, args=[75]) for _ in range(6)]
[it.start() for it in workers]; [it.join() for it in workers]
if CONTROL:
    stop.set()
time.sleep(8); began = time.monotonic()
code, text = cluster.show("restore", "--all", "--dry-run", "--jobs", "1", seconds=400)
need(time.monotonic() - began > 36, "the replay was too quick")
verdict(code, "the drill fails on a sound archive")
