"""`restore --all` is cut short. Before it is run again, the studio's pipeline publishes the same module as ever.
The world must end with its rows, or one of the commands must fail. The control publishes after the second run.
"""
from proxy import *

cluster = Cluster()
cluster.publish("vale")
[cluster.call("vale", "write", text=f"note {it}") for it in range(20)]
cluster.archived("vale")
cluster.lose(); cluster = Cluster()
need(cut_short(cluster, ["restore", "--all"], lambda line, is_answered: is_answered and line == "POST /v1/worlds/vale/restore"), "the restore was not cut short")
steps = [("publish", module(), "--world", "va*"), ("restore", "--all")]
codes = [cluster.show(*it)[0] for it in (steps[::-1] if CONTROL else steps)]
verdict(codes == [0, 0] and len(cluster.notes("vale")) < 20, f"both commands exit 0, and the world serves with {len(cluster.notes('vale'))} of 20 notes")
