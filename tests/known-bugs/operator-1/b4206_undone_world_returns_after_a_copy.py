"""B4206: `restore --all --at T` undoes a later world. The hub, its only world, is then mended with `--as`, and deleted. After another loss comes `restore --all`.

In the control the hub stays beside its copy.
"""
from steps import *

old = brisk_cluster()
old.publish("hub"); at = moment(); old.publish("newer"); pay(old, "hub", "newer", 1); old.archived("hub", "newer"); old.lose()
new = brisk_cluster()
new.must("restore", "--all", "--at", at); new.archived("hub")
new.must("restore", "--world", "hub", "--life", new.life("hub"), "--as", "mended")
if not CONTROL:
    new.delete("hub")
new.archived("mended"); new.lose()
last = brisk_cluster()
restore(last, "--all")
verdict("newer" in last.worlds(), f"the undone world is back, with the coins {last.got('newer')}, which no one has sent")
