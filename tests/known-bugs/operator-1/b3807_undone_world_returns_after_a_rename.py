"""`restore --all --at` undoes a world that had traded with the hub. The hub is later renamed, and that cluster is lost too.

With `copy` a closed copy of the hub's old life is made instead. In the control the hub is restored under its own name.
"""
from steps import *

old = brisk_cluster()
old.publish("hub"); at, first = moment(), old.life("hub")
old.publish("late"); pay(old, "hub", "late", 1); pay(old, "late", "hub", 2); old.archived("hub", "late"); old.lose()
new = brisk_cluster()
new.must("restore", "--all", "--at", at); new.archived("hub")
if "copy" in WORDS:
    new.must("restore", "--world", "hub", "--life", first, "--as", "look", "--closed")
else:
    life = new.life("hub"); new.delete("hub"); new.must("restore", "--world", "hub", "--life", life, "--as", "hub" if CONTROL else "harbour")
had = new.worlds(); new.archived(*had); new.lose()
last = brisk_cluster()
restore(last, "--all")
verdict(last.worlds() != had, f"{had} came back as {last.worlds()}, and `late` has coins that no one sent: {last.got('late')}")
