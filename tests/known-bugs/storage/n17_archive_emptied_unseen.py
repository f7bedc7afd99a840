#!/usr/bin/env python3
"""The archive is emptied while every node is down. The world's past is gone, and no node says so."""
from rig import *

archive = TMP + "/archive"
os.mkdir(archive)
c = Cluster("--archive", archive, "--archive-interval=1s", "--snapshot-log-bytes=50000")
c.publish("ember")
past = c.call("ember", "write", text="first")["position"]
for _ in range(3):
    proven = lambda node: set(glob.glob(c.data(node) + "/snapshot-1-*.proven.manifest"))
    early = set().union(*map(proven, "abc"))
    until("later snapshots", lambda: c.call("ember", "write", text="x" * 900) and all(proven(it) - early for it in "abc"))
    c.await_archive("ember")
    time.sleep(6)
restores = lambda: c.cli("restore", "--world=ember", "--archive", archive, f"--at={past}", "--dry-run", quiet=True).returncode == 0
assert restores()

c.kill(*"abc")
shutil.rmtree(archive + "/ember")
seen = {node: len(c.log(node)) for node in "abc"}
c.start(*"abc")
c.call("ember", "write", text="last")
c.await_archive("ember")
time.sleep(10)
complaints = [line for node in "abc" for line in c.log(node)[seen[node]:].splitlines() if "ERROR" in line and "archive" in line]
print(*complaints, sep="\n")
verdict(not restores() and not complaints, f"position {past} cannot be restored, and no alarm has rung", "an alarm rang, or the past is still there")
