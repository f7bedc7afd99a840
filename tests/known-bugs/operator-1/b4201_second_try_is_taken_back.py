"""B4201: a lost cluster is restored to too early a time, and played on. That try is given up, and a later time is asked for.

A fair had paid the hub and ended between the two times. In the control the first try is not played on.
With `--same`, the second try is in the first's cluster, once all its worlds have been deleted.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "fair")
early = moment()
pay(old, "fair", "hub", 1); old.delete("fair")
[old.call("hub", "write", text=str(it)) for it in range(50)]
old.publish("newer"); old.call("newer", "write", text="founded")
late = moment()
old.call("hub", "write", text="too late"); old.call("newer", "write", text="too late"); old.archived("hub", "newer"); old.lose()
new = brisk_cluster()
new.must("restore", "--all", "--at", early)
if not CONTROL:
    release(new, "hub", "fair"); pay(new, "fair", "hub", 2)
new.archived("hub", "fair")
if "--same" in sys.argv:
    new.delete("hub", "fair")
else:
    new.lose(); new = brisk_cluster()
restore(new, "--all", "--at", late)
notes = [it for it in new.notes("hub") or [] if it.isdigit()]
found = (len(notes), new.got("hub"), new.worlds())
verdict(found != (50, [1], ["hub", "newer"]), "the hub has {} of its 50 writes and the coins {}, and the worlds are {}".format(*found))
