#!/usr/bin/env python3
"""`reprise restore --all` brings back nothing if the cluster was lost while it had a match that was refused as too large.

The match never had a module, and so never sent or took a message. With `created` it is a world that is yet to be published to.
The control has neither.
"""
from machines import *


def story(rig):
    archive, path = ["--archive", f"{rig.folder}/archive"], rig.module(1, "./camp")
    nodes = rig.found(flags=archive)
    node = nodes[0]
    [rig.must("publish", path, "--world", it) for it in ("vale", "other")], rig.must("world", "template", "vale", "--expire-after", 600)
    for op in range(160):
        need(node.ask("POST", "/v1/worlds/vale/import/note", dict(id=op + 1, op=0, what="x" * 10_000, here="", at=0, time=0), 10)[0] == 200, "the rows")
    issued = json.loads(rig.must("--json", "token", "issue", "lobby", "--worlds", "vale*", "--write", "--quota-mb", 1))
    if "created" in WORDS:
        rig.must("world", "create", "later")
    elif not CONTROL:
        need(node.ask("PUT", "/v1/worlds/vale/matches/1", seconds=20, token=issued["token"])[0] == 413, "the match was not refused")
    time.sleep(15), [it.wipe() for it in nodes], [it.start() for it in nodes]
    until(lambda: all(it.ask("GET", "/v1/alive")[0] for it in nodes), 30)
    rig.must("cluster", "init", "--replace"), rig.await_ready()
    code, _ = rig.show("restore", "--all", *archive)
    back = sorted(rig.voters())
    code and rig.show("restore", "--all", "--except", "later" if "created" in WORDS else "vale--1", *archive)
    return not {"vale", "other"} <= set(back), f"the restore ended with {code}, and brought back {back}"


run(story)
