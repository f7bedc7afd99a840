"""B4912: the cluster is lost just after a rewind has ended. It needs $REPRISE_DEBUG for the poison, and restores with $REPRISE.

In the control the cluster lasts until the new world is archived.
"""
from steps import *

old = sabotaged(archive=ARCHIVE)
old.publish("hub", "vale", wasm=small_module("coins.rs"), accept=False); old.call("vale", "write", text="precious"); old.archived("hub", "vale")
poison(old, "vale"); old.must("rewind", "--world", "vale", "--data", old.nodes[0].data)
if CONTROL:
    old.archived("vale")
old.lose()
new = Cluster()
new.show("backups"); restore(new, "--all")
verdict(not any("precious" in new.notes(it) for it in new.worlds()), "restore --all exits with 0, and leaves out a world that no one had deleted")
