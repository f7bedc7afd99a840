#!/usr/bin/env python3
"""N9. The directory's loss is accepted, so the next world's id is 2^32 + 1. Node c keeps how far it has run that world in the slot of world 1,
which has run further. The new world meets a poison input, which no copy runs. RECOVERY.md says that it can then be rewound with nothing lost."""
import time
from nodes import *

a, b, c = nodes = cluster(env={"REPRISE_SABOTAGE": "panic"})
pay = lambda world, amount: c.ask("POST", f"/v1/worlds/{world}/call/transfer", {"from": 1, "to": 2, "amount": amount})[0]
bank(nodes, "old")
[pay("old", 1) for _ in range(300)]
a.wipe(); b.wipe(); a.start(); b.start()
assert until(lambda: reprise(nodes, "recover", "--accept-loss") and pay("old", 1) == 200 and all(it.is_ready() for it in nodes), 60, pause=1)

bank(nodes); time.sleep(1)
pay("bank", int.from_bytes(b"\x80{panic}", "big") - (1 << 63))  # As it is packed, it holds the word that sets off the fault.
assert until(lambda: all(it.status("bank").get("stopped_at") for it in nodes), 30)
code, text = reprise(nodes, "rewind", "--world", "bank", "--data", a.data)
assert code == 0 or "may have run further" in text, text
verdict(code, text)
