"""In the new cluster, a closed copy is made of a world that had paid the hub and ended. Then comes `restore --all`.

The archive is whole. The control makes no copy.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "fair")
point = old.call("fair", "write", text="half time")
pay(old, "fair", "hub", 1); old.delete("fair")
[old.call("hub", "write", text=str(it)) for it in range(50)]
old.archived("hub"); old.lose()
new = brisk_cluster()
if not CONTROL:
    new.must("restore", "--world", "fair", "--at", point, "--as", "look", "--closed")
restore(new, "--all")
notes = [it for it in new.notes("hub") or [] if it.isdigit()]
verdict(len(notes) != 50 or new.got("hub") != [1], f"the hub has {len(notes)} of its 50 archived writes, and the coins {new.got('hub')}")
