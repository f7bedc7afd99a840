"""The hub is restored first, to an earlier point. A closed copy of its last state is made, to look at. Then comes `restore --all`.

With `name` the last step names the shop. The control makes no copy.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "shop"); pay(old, "hub", "shop", 1)
at, life = moment(), old.life("hub")
pay(old, "hub", "shop", 2); old.archived("hub", "shop"); old.lose()
new = brisk_cluster()
new.must("restore", "--all", "--at", at, "--except", "shop")
if not CONTROL:
    new.must("restore", "--world", "hub", "--life", life, "--as", "look", "--closed")
restore(new, *(["--world", "shop"] if "name" in WORDS else ["--all"]))
release(new, "hub", "shop")
verdict(new.got("shop") != sorted(new.sent("hub")), f"with no --accept-loss, the hub sent {new.sent('hub')} and the shop got {new.got('shop')}")
