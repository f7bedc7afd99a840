"""B5102: a lost cluster's world that never had a module fails every later restore to a time, once the worlds that were
restored from that cluster have been deleted. --control keeps the restored one.
"""
import time

from rig import CONTROL, Cluster, until, verdict

FLAGS = ["--archive-interval", "1s"]
old = Cluster(flags=FLAGS)
old.publish("vale")
old.must("world", "create", "bare")
old.archived("vale")
until(lambda: "bare" in old.must("backups"))
time.sleep(3)
old.lose()

new = Cluster(flags=FLAGS)
new.must("restore", "--all")
new.publish("meadow")
if not CONTROL:
    new.delete("vale")
new.archived("meadow")
time.sleep(10)
code, text = new.show("restore", "--all", "--dry-run", "--at", "7s ago")
verdict("failed: bare" in text, "a world that never had a module fails the drill, and those that take messages fail with it")
