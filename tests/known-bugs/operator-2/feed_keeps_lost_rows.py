"""`changes --sql` has stored writes that an accepted loss then gives up. The feed is begun again, as its error advises.

SQLite stands in for the warehouse. In the control the copy that is left has every write.
"""
import sqlite3
from rig import *

warehouse = sqlite3.connect(":memory:", isolation_level=None)
FEED = ["changes", "-w", "ember", "--tables", "note", "--sql"]

def fill(*words):
    done = subprocess.run([REPRISE, *FEED, *map(str, words)], env=it.variables(), capture_output=True, text=True)
    say(f"changes {words}: exit {done.returncode} {done.stderr.strip()}")
    warehouse.executescript(done.stdout)
    return done.returncode

stored = lambda: warehouse.execute('SELECT max("position") FROM reprise_change').fetchone()[0]
it = Cluster(flags=["--drop-absent-after-ms", "600000"])
a, b, c = it.nodes
it.publish("ember")
it.call("ember", "write", text="kept")
time.sleep(2)
if not CONTROL:
    c.stop()
for number in range(5):
    it.call("ember", "write", text=f"at risk {number}")
it.archived("ember")
need(fill() == 0, "the first feed fails")

it.lose(); a.wipe(); b.wipe()
[node.start() for node in it.nodes]
need(until(lambda: it.run("recover", "--accept-loss") and it.notes("ember"), 120, 1), "the world does not go on")
it.ready()
it.call("ember", "write", text="after the loss")
it.archived("ember"); time.sleep(5)
if fill("--after", stored()) and fill():
    verdict(False, "", "the feed refuses both ways")
need(fill("--after", stored()) == 0, "the feed does not go on")

rows = {}
for position, op, after in warehouse.execute('SELECT "position", op, after FROM reprise_change ORDER BY "position", ordinal'):
    say(position, op, after)
    rows.clear() if op == "reset" else rows.update({json.loads(after)["id"]: json.loads(after)["text"]})
verdict(list(rows.values()) != it.notes("ember"), f"the world has {it.notes('ember')}, and reprise_change gives {list(rows.values())}")
