#!/usr/bin/env python3
"""A world is made while c is off. Then a and b lose their disks, and d its log, so the directory goes back to c's. Only d's snapshots have the
world's rows."""
from rig import *

c = Cluster("--snapshot-log-bytes=50000", "--repair-grace-ms=600000")
c.start("d")
until("d to be up", lambda: [it["up"] for it in c.insist("GET", "nodes", nodes="c")["nodes"]] == [True] * 4)
# A node's disk learns that an entry is committed along with a later one.
c.insist("POST", "tokens/later", json.dumps({"worlds": ["*"]}), "c")
time.sleep(2)
c.kill("c")
c.publish("vault")
vault = next(it for it in c.insist("GET", "worlds")["worlds"] if it["name"] == "vault")
if "d" not in vault["voters"]:
    c.cli("copy", "add", "d", "--world", "vault")
files = lambda pattern: glob.glob(f"{c.data('d')}/{pattern}")
kept = lambda: [os.path.basename(it) for it in files(f"*snapshot-{vault['id']}-*.manifest")]
until("a proven snapshot", lambda: c.call("vault", "write", text="gold" * 200) and any("proven" in it for it in kept()))

c.kill(*"abd")
print("d has", kept())
c.wipe(*"ab")
[os.remove(it) for it in files("log-*")]
c.start(*"abcd")
until("the loss to be accepted", lambda: c.cli("recover", "--accept-loss").returncode == 0 or time.sleep(1))
assert not c.insist("GET", "worlds")["worlds"], "the directory did not go back"
until("d to give its copy up", lambda: not files(f"snapshot-{vault['id']}-*"))
print("d now has", kept())
verdict(not kept(), "the last snapshots of a world that no one deleted were erased, and not set aside", "they were set aside")
