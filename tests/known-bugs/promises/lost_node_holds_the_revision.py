#!/usr/bin/env python3
"""K28. A node dies and is declared lost. The other three are then upgraded, from revision 3."""
from nodes import *

*living, dead = cluster(4, ["--repair-grace-ms", "3000"], {"REPRISE_MAX_REVISION": "3"})
bank(living)
revision = lambda: max(it.status("bank").get("revision") or 0 for it in living)
assert until(lambda: revision() == 3, 30)
dead.kill(); time.sleep(5)
must(living, "node", "lost", dead.name)
assert until(lambda: all(it.status("bank").get("serving") for it in living), 60)
for node in living:
    node.kill(); del node.env["REPRISE_MAX_REVISION"]; node.start()
    assert until(node.is_ready, 60)

took = until(lambda: revision() > 3, 30, pause=1)
print(must(living, "node", "list"))
verdict(not took, "the revision rose" if took else "30 s after every living node was upgraded, the lost one keeps the world at revision 3")
