#!/usr/bin/env python3
"""B9603. Four clients each keep making calls and one-off queries while their node is drained, three times over. With
`copy` they play on a read copy that is removed instead. With --control nothing is drained or removed."""
import collections

from puppets import *

KINDS = ["typescript", "rust", "csharp", "cpp"]


def story(rig):
    for kind in KINDS:
        build(rig, kind)
    found(rig)
    spare, is_copy = rig.join("d"), "copy" in WORDS
    puppets, ops = [Puppet(rig, kind) for kind in KINDS], itertools.count(1)
    for player in range(3):
        node = spare if is_copy else next(it for it in rig.nodes if it.name in rig.voters()["w"])
        if is_copy:
            rig.must("copy", "add", "d", "--world", "w")
        need(until(lambda: node.sql("SELECT * FROM tally")[0] == 200 and node.is_ready(), 30), "the node does not serve")
        time.sleep(2)
        for it in puppets:
            since = time.monotonic()
            it.tell(player, "open", "w", node.url, 1)
            it.awaits("connected", since)
        words = ["node", "list"] if CONTROL else ["copy", "remove", "d", "--world", "w"] if is_copy else ["node", "drain", node.name]
        command, end = threading.Timer(0.3, rig.must, words), None
        command.start()
        for number in itertools.count(1):
            for it in puppets:
                it.tell(player, "query", number, "SELECT id, gold FROM purse")
                it.tell(player, "call", number, next(ops), 1, 0, 1, number, 0)
            time.sleep(0.02)
            end = end or not command.is_alive() and time.monotonic() + 6
            if end and time.monotonic() > end:
                break
        if not is_copy:
            rig.must("node", "resume", node.name)
    time.sleep(2)
    for it in puppets:
        say(it.kind, len(it.said("rows")), "answers,", dict(collections.Counter(it[1] for it in it.said("verdict"))), it.said("refused")[:2])
    refused = {it.kind: len(it.said("refused")) for it in puppets if it.said("refused")}
    return refused, f"so many queries failed: {refused}" if refused else "every query was answered"


run(story)
