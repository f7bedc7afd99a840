"""Commands for an overdue match, while the archive is away and the limit of one is reached.

B3107, `import`: a whole import lets players into both matches. The control lists the failed timers.
"""
from rig import *

cluster = Cluster(flags=["--archive-interval", "500ms"])
cluster.publish("vale")
cluster.must("world", "template", "vale", "--expire-after", 10, "--max-matches", 1)
cluster.call("vale", "put", id=1, gold=1)
os.rename(ARCHIVE, f"{ARCHIVE}-away")
open(ARCHIVE, "w").close()
for key in "xy":
    need(until(lambda key=key: cluster.nodes[0].ask("PUT", f"/v1/worlds/vale/matches/{key}")[0] == 200, 40, 0.5), "no match")


def is_open(key):
    return cluster.nodes[0].ask("POST", f"/v1/worlds/vale--{key}/call/version", {})[0] == 200


need(is_open("y") and not is_open("x"), "the first match is not overdue")
cluster.show(*(["timers", "list"] if CONTROL else ["import", "item"]), "--world", "vale--x", input='[{"id": 2, "gold": 2}]')
verdict(until(lambda: is_open("y") and is_open("x"), 6), "two matches are in play under a limit of one")
