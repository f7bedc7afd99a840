"""B4905: at revision 6 an idle world is deleted by mistake. After the upgrade, `restore --all --at` asks for a time before that.

With `last` the first nodes are $REPRISE_LAST, and otherwise they have `--max-revision 6`. In the control they are at revision 7.
"""
from steps import *

old = brisk_cluster(program=os.environ["REPRISE_LAST"]) if "last" in WORDS and not CONTROL else brisk_cluster(*[] if CONTROL else ["--max-revision", "6"])
old.publish("hub", "vault", wasm=small_module("coins.rs"), accept=False); old.call("vault", "write", text="precious")
at = moment(); time.sleep(2)
old.delete("vault"); old.call("hub", "write", text="later")
old.program, old.flags = REPRISE, []; old.roll(); old.archived("hub"); old.lose()
new = brisk_cluster()
restore(new, "--all", "--at", at)
verdict(new.notes("vault") != ["precious"], "the restore exits with 0, and leaves out a world that was live at that time")
