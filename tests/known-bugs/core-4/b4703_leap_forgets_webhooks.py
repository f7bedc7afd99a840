#!/usr/bin/env python3
"""A webhook runs again seconds after it has committed, once the world's time has stepped by five days.

The clocks are slow, and are put right and accepted. With `reboot` they are ahead after a power cut instead. The control steps by three days.
"""
from machines import *
import hmac

STEP = (3 if CONTROL else 5) * 86400


def story(rig):
    nodes = rig.found(prepare=lambda it: (give_clock(it), set_clock(it, 0 if "reboot" in WORDS else -STEP)))
    node = nodes[0]
    rig.must("publish", rig.module(1, "./camp"), "--world", "w")
    for path, body in ("secrets/seal", "secret"), ("webhooks/hook", dict(scheme="hmac-sha256:seal", secret="seal")):
        need(node.ask("PUT", f"/v1/worlds/w/{path}", body, 10)[0] == 200, path)

    def send(op):
        seal = {"Seal": hmac.new(b"secret", b"%d" % op, "sha256").hexdigest()}
        need(until(lambda: node.ask("POST", "/v1/worlds/w/webhooks/hook", str(op), 10, headers=seal)[0] == 200, 30), "the webhook")
        need(until(lambda: node.ask("POST", "/v1/worlds/w/call/act", dict(op=op + 10, kind="write", to="", ms=0), 10, f"key-{op}")[0] == 200, 30), "the call")

    send(1), time.sleep(6)
    if "reboot" in WORDS:
        [it.power_off() for it in nodes], [(os.remove(f"{it.data}/leads"), set_clock(it, STEP), it.start()) for it in nodes], rig.await_ready()
    else:
        [set_clock(it, 0) for it in nodes], time.sleep(3), rig.show("node", "accept-clocks")
    time.sleep(6), send(2), send(1)
    say(rows := node.sql("SELECT op, time FROM note")[1]["rows"])
    hooks, calls = (sum(it["op"] == op for it in rows) for op in (1, 11))
    return hooks > 1, f"the webhook ran {hooks} times, and the keyed call beside it {calls}"


run(story)
