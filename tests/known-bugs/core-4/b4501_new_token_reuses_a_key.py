#!/usr/bin/env python3
"""B4501. Once a token has been issued again under its name, another call under a used key runs, where 409 is owed.

The control keeps the first token.
"""
from machines import *


def story(rig):
    node = rig.found()[0]
    rig.publish()
    issue = lambda: node.ask("POST", "/v1/tokens/backend", {"worlds": ["w"], "write": True})[1]["token"]
    pay = lambda op: node.act(op, key="order-1", token=token, seconds=10)
    token = issue()
    need((first := pay(1))[0] == 200, first)
    if not CONTROL:
        need(node.ask("DELETE", "/v1/tokens/backend", seconds=30)[0] == 200, "not revoked")
        token = issue()
    say(first, "again", pay(1), "another", other := pay(2), "the first again", pay(1))
    ran = [it["op"] for it in node.sql("SELECT op FROM journal WHERE op > 0")[1]["rows"]]
    return ran != [1], f"another call under the key got {other[0]}, and these ran: {ran}"


run(story)
