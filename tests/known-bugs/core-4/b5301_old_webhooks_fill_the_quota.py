#!/usr/bin/env python3
"""The ids of webhooks that are weeks old fill a world's quota, and it refuses new ones from then on.

A world with a quota of 1 MiB takes a burst of webhooks once a week, and deletes the rows that they make. The weeks pass by its
machines' clocks. In the control only the last week has a burst.
"""
from machines import *
import concurrent.futures, hmac

WEEKS, BURST = int(WORDS[0]) if WORDS else 5, 1500


def story(rig):
    nodes = rig.found("abc", ["--world-quota-mb", "1"], give_clock)
    node = nodes[0]
    # The operator's machine keeps the same time.
    os.environ |= node.env
    rig.must("publish", rig.module(1, "./camp"), "--world", "w")
    for path, body in ("secrets/seal", "secret"), ("webhooks/hook", dict(scheme="hmac-sha256:seal", secret="seal")):
        need(node.ask("PUT", f"/v1/worlds/w/{path}", body, 10)[0] == 200, path)

    def send(op):
        seal = {"Seal": hmac.new(b"secret", b"%d" % op, "sha256").hexdigest()}
        return node.ask("POST", "/v1/worlds/w/webhooks/hook", str(op), 10, headers=seal)

    for week in range(WEEKS):
        if week:
            [set_clock(it, week * 7 * 86400) for it in nodes], time.sleep(3), rig.must("node", "accept-clocks"), time.sleep(3)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            answers = list(pool.map(send, range(week * BURST, (week + 1) * BURST) if not CONTROL or week == WEEKS - 1 else ()))
        refused = [it for it in answers if it[0] != 200]
        need(node.sql("DELETE FROM note WHERE id > 0")[0] == 200, "the rows were not deleted")
        say(f"week {week}: {len(refused)} refused, {node.status()['used_bytes']} bytes used", *refused[:1])
    return refused, f"{len(refused)} of the last week's {BURST} webhooks were refused"


run(story)
