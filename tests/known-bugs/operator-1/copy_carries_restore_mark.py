"""Two worlds are restored together. Later a copy is made of one, as it was when it opened. `restore --all` must then
find every world live. The control copies its latest state.
"""
from rig import *

cluster = Cluster()
cluster.publish("vale", "hub")
cluster.delete("vale", "hub")
opened = {it["world"]: it["opened_at"] for it in cluster.json("restore", "--world", "vale", "--with", "hub")[0]["worlds"]}
cluster.archived("vale")
cluster.must("restore", "--world", "vale", "--life", cluster.life("vale"), "--at", "latest" if CONTROL else opened["vale"], "--as", "copy")
cluster.archived("copy")
code, text = cluster.show("restore", "--all")
verdict(code != 0, f"every world is live, and `restore --all` says: {[it for it in text.splitlines() if it.startswith('failed')]}")
