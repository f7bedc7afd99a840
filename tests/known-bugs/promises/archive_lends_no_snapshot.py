#!/usr/bin/env python3
"""N28. Node a is far behind, c is away, and b has lost its snapshot. The archive has a proven one, and the log since."""
import glob
from nodes import *

flags = ["--snapshot-replay-ms=5", "--snapshot-log-bytes=20000", "--archive", f"{FOLDER}/archive", "--archive-interval=500ms", "--archive-snapshot-interval=2s"]
a, b, c = nodes = cluster(3, flags)
bank(nodes)
a.kill()
saves = lambda: b.log().count("world 1: snapshot at position")
goal, pay = saves() + 6, lambda: b.ask("POST", "/v1/worlds/bank/call/transfer", {"from": 1, "to": 2, "amount": 1})[0] == 200
assert until(lambda: pay() and saves() >= goal, 120, pause=0)
position = b.status("bank")["position"]
assert until(lambda: reprise([b], "sql", "SELECT * FROM account", "--world", "bank", "--at", position, "--archive", f"{FOLDER}/archive")[0] == 0, 60, pause=1)

# So that no comparison has borne out the state that b is left with.
assert until(pay, 60)
c.kill()
assert until(lambda: not b.status("bank").get("serving"), 60)
[os.remove(it) for it in glob.glob(f"{b.data}/snapshot-1-*.pack")]
a.start()
took = until(pay, 30)
verdict(not took, "the world went on" if took else f"two seated copies can talk, and after 30 s a says: {a.status('bank').get('refusal')}")
