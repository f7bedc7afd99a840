#!/usr/bin/env python3
"""B9602. Four clients with `timestamps` begin on the one upgraded node, which stops. Five seconds later each makes a
call, and reads the time of the update that it brings. With --control the other nodes are upgraded too."""
from puppets import *

KINDS = ["typescript", "rust", "csharp", "cpp"]


def story(rig):
    need(OLD, "this needs $REPRISE_OLD")
    for kind in KINDS:
        build(rig, kind)
    a, *_ = found(rig, old="" if CONTROL else "abc")
    a.stop().program = rig.program
    rig.await_ready(a.start())
    puppets = [Puppet(rig, kind) for kind in KINDS]
    for it in puppets:
        it.tell("p", "open", "w", a.url, 1)
        it.awaits("connected")
        it.tell("p", "view", 1, "SELECT * FROM purse")
        it.awaits("viewed")

    def errors(number):
        """For how many seconds before its call each client's update is dated, if it has a time."""
        for it in puppets:
            since, wall = time.monotonic(), time.time()
            it.tell("p", "call", number, number, 0, 0, 1, 1, 0)
            need(it.awaits("verdict", since)[1] == "committed", "a call did not commit")
            stamp = int(it.said("update", since)[-1][-1]) / 1e6
            yield it.kind, stamp and round(wall - stamp, 1)
    say("on the upgraded node:", dict(errors(1)))
    a.stop()
    time.sleep(5)
    early = {kind: seconds for kind, seconds in errors(2) if seconds > 1}
    return early, f"updates are dated so many seconds before their changes: {early}" if early else "no update has a wrong time"


run(story)
