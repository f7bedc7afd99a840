"""A second cluster that shares the archive restores a world to try things on, while the real one is idle but live.
Both are lost. `restore --all` must bring back the real one, or ask which. In the control the real one is played on.
"""
from rig import *

start = lambda: Cluster(count=1, flags=["--archive-interval", "500ms"])
live = start()
live.publish("vale")
live.call("vale", "write", text="real")
live.archived("vale")
trial = start()
trial.must("restore", "--world", "vale")
trial.must("sql", "DELETE FROM note", "--world", "vale")
trial.call("vale", "write", text="trial")
trial.archived("vale")
time.sleep(5)
if CONTROL:
    live.call("vale", "write", text="played on")
    live.archived("vale")
need("real" in live.notes("vale"), "the real world is not live")
live.lose(); trial.lose()
cluster = start()
code, text = cluster.show("restore", "--all")
need(code == 0 or "--life" in text, "the restore failed")
verdict(code == 0 and "real" not in cluster.notes("vale"), "`restore --all` took the other cluster's trial for the world")
