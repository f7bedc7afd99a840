#!/usr/bin/env python3
"""N22. One node founds a cluster, and two join it. A world is made afterwards."""
from nodes import *

Node.founders = 1
nodes = [Node(it, ["--survey-interval-ms", "300"]) for it in "abc"]
for node in nodes:
    node.start()
    assert until(node.is_ready, 60), node.log()
bank(nodes)
voters = lambda: nodes[0].ask("GET", "/v1/worlds")[1]["worlds"][0]["voters"]
until(lambda: len(voters()) == 3, 15)
verdict(len(voters()) < 3, f"the cluster has three nodes, and the world's writes are on {voters()}")
