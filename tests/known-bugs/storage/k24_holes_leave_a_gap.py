#!/usr/bin/env python3
"""While the archive is away, each log is damaged in a different entry, from before the world's snapshot. Every entry is still on two disks.
With the argument `control`, nothing is damaged."""
from rig import *

archive = TMP + "/archive"
os.mkdir(archive)
c = Cluster("--archive", archive, "--archive-interval=1s", "--snapshot-log-bytes=50000")
c.publish("ember")
c.call("ember", "write", text="first")
c.await_archive("ember")
os.rename(archive, archive + ".away")
open(archive, "w").close()

positions = [c.call("ember", "write", text=f"note {it:02}.")["position"] for it in range(40)]
proven = lambda node: set(glob.glob(c.data(node) + "/snapshot-1-*.proven.manifest"))
early = set().union(*map(proven, "abc"))
until("later snapshots", lambda: c.call("ember", "write", text="x" * 900) and all(proven(it) - early for it in "abc"))
time.sleep(3)
c.kill(*"abc")
for node, text in [] if sys.argv[1:] == ["control"] else zip("abc", [b"note 10.", b"note 20.", b"note 30."]):
    [name] = [it for it in glob.glob(c.data(node) + "/log-*") if text in open(it, "rb").read()]
    with open(name, "r+b") as log:
        log.seek(log.read().index(text))
        log.write(b"m")

os.remove(archive)
os.rename(archive + ".away", archive)
c.start(*"abc")
c.call("ember", "write", text="last")
c.await_archive("ember")
restores = lambda position, **more: c.cli("restore", "--world=ember", "--archive", archive, f"--at={position}", "--dry-run", **more).returncode == 0
assert restores(positions[0] - 1)
is_whole = until(None, lambda: restores(positions[25], quiet=True) or time.sleep(1), 20)
c.cli("backups", "--archive", archive)
restores(positions[25])
verdict(not is_whole, f"position {positions[25]} cannot be restored, though two disks had each entry", "the archive has no gap")
