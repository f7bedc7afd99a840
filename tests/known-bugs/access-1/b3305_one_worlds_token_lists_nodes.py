#!/usr/bin/env python3
"""B3305. A token for one world, which does not exist, asks for readers' tokens. The control is that it may not list the nodes."""
from scene import *

nodes = cluster(4)
base.TOKEN = issue(nodes[0], "tenant", ["nowhere"])
assert nodes[0].ask("GET", "/v1/nodes")[0] == 403
urls = list(nodes[0].ask("GET", "/v1/reader-tokens")[1].get("tokens", {}))
verdict(nodes[3].url in urls, f"a token that may not list nodes was given the URLs of {len(urls)} of 4")
