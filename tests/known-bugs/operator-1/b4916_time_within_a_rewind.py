"""B4916: a rewind is cut short after its deletion, and finished later. `restore --all --at` asks for a time in between. It needs $REPRISE_DEBUG.

In the control the time is just after the rewind.
"""
from steps import *

old = sabotaged(archive=ARCHIVE, flags=["--archive-interval", "500ms"])
old.publish("vale", wasm=small_module("coins.rs"), accept=False); old.call("vale", "write", text="precious"); poison(old, "vale")
words = ["rewind", "--world", "vale", "--data", old.nodes[0].data]
child = spawn([old.program, *words], env=old.variables(), stdout=subprocess.DEVNULL)
need(until(lambda: "vale" not in old.worlds(), pause=0.001), "vale has not been deleted"); child.kill()
at = moment(); old.must(*words)
at = moment() if CONTROL else at
time.sleep(2); old.lose()
new = Cluster()
restore(new, "--all", "--at", at)
status, _ = new.ask("POST", f"/v1/worlds/{new.worlds()[0]}/call/write", {"text": "played"}, seconds=3) if not CONTROL else (0, 0)
verdict(new.worlds() != ["vale"], f"the restore exits with 0, and has {new.worlds()} and no `vale`; a call there gets {status}")
