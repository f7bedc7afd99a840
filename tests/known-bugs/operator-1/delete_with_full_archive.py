"""The archive's disk fills while a world is idle. `world delete` must delete it, or change nothing.

It needs root, and a mount namespace of its own. The control fills nothing.
"""
from rig import *

os.mkdir(ARCHIVE)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", ARCHIVE], check=True)
atexit.register(subprocess.run, ["umount", "-l", ARCHIVE])
cluster = Cluster()
cluster.publish("vale")
cluster.call("vale", "write", text="a note")
cluster.archived("vale")
time.sleep(7)
CONTROL or subprocess.run(["dd", "if=/dev/zero", f"of={ARCHIVE}/filler", "bs=4k"], stderr=subprocess.DEVNULL)
code, _ = cluster.show("world", "delete", "vale", "--yes")
answer = cluster.nodes[0].ask("POST", "/v1/worlds/vale/call/write", {"text": "more"})
verdict(code != 0 and answer[0] != 200, f"the deletion failed, and a call now gets {answer}")
