"""495c5681 deleted a world, and the last file of its log is missing. A restore asks for a time after that file's writes.

It needs $REPRISE_PREVIOUS. The control loses no file.
"""
import glob
from rig import *

it = Cluster(program=PREVIOUS)
it.publish("ember")
it.call("ember", "write", text="early"); it.archived("ember"); time.sleep(1)
files = lambda: set(glob.glob(f"{ARCHIVE}/ember/*/log/*"))
early = files()
[it.call("ember", "write", text=f"late {number}") for number in range(20)]
moment = utc()
it.archived("ember"); it.delete("ember"); time.sleep(1); it.lose()
need(files() - early, "the log has no later file")
if not CONTROL:
    [os.remove(path) for path in files() - early]
it = Cluster()
code, _ = it.show("restore", "--world", "ember", "--at", moment)
verdict(code == 0 and len(it.notes("ember")) < 21, f"the restore exits 0 with {len(it.notes('ember') or [])} of the 21 writes from before --at")
