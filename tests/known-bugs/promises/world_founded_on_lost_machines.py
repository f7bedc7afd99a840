#!/usr/bin/env python3
"""K26. Two machines of five die, and a world is created before the directory has noticed. Both are then declared lost."""
from nodes import *

nodes = cluster(5, ["--repair-grace-ms", "3000"])
time.sleep(3)
stewards = {it["name"] for it in nodes[0].ask("GET", "/v1/nodes")[1]["nodes"] if it["directory"]}
living, dead = [it for it in nodes if it.name in stewards], [it for it in nodes if it.name not in stewards]
[it.kill() for it in dead]
created = {name: living[0].ask("PUT", f"/v1/worlds/{name}", seconds=10) for name in ("u", "v", "w", "x", "y")}
doomed = [name for name, (status, it) in created.items() if status == 200 and {node.name for node in dead} <= set(it["voters"])]
print(created)
if not doomed:
    verdict(False, "no creation was acknowledged on both dead machines")
time.sleep(5)
[must(living, "node", "lost", it.name) for it in dead]

took = until(lambda: any(it.status(doomed[0]).get("role") == "primary" for it in living), 45, pause=1)
print([it.status(doomed[0]).get("refusal") for it in living])
verdict(not took, "the world started" if took else "45 s after its two machines were declared lost, a world whose creation was acknowledged has not started")
