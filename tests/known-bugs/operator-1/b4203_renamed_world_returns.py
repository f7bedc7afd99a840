"""B4203: a lost shop is restored under a new name, and so takes its own place. `restore --all` then follows, in that cluster or, with `--again`, after another loss.

In the control it keeps its name.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "shop"); pay(old, "hub", "shop", 1); old.archived("hub", "shop"); old.lose()
new = brisk_cluster()
name = "shop" if CONTROL else "store"
restore(new, "--world", "shop", "--as", name)
if "--again" in sys.argv:
    restore(new, "--world", "hub"); release(new, "hub", name); pay(new, "hub", name, 2)
    new.archived("hub", name); new.lose(); new = brisk_cluster()
restore(new, "--all"); release(new, *new.worlds())
holders = [it for it in new.worlds() if 1 in new.got(it)]
verdict(len(holders) != 1, f"with no --accept-loss, the one coin is in {holders}")
