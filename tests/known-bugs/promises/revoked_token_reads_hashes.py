#!/usr/bin/env python3
"""N24. A token is revoked while node c is off. c comes back alone, and is asked for what only administrators may see."""
import nodes as rig
from nodes import *

a, b, c = nodes = cluster()
token = must(nodes, "token", "issue", "intern", "--worlds", "*").split()[-1]
bank(nodes)
assert until(lambda: c.status("bank").get("serving"), 60)
c.kill()
assert until(lambda: reprise([a, b], "token", "revoke", "intern")[0] == 0, 60)
a.kill(), b.kill(), c.start()
assert until(lambda: c.status("bank"), 60)

rig.TOKEN = token
until(lambda: c.status("bank").get("hash"), 5)
verdict(c.status("bank").get("hash"), f"after `revoke` has returned, the token is told that the state's hash is {c.status('bank').get('hash')}")
