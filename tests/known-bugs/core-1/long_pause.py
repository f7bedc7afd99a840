#!/usr/bin/env python3
"""Nodes are paused for longer than a receipt lasts, with HTTP calls in flight. No caller retries after more than seconds.

It takes twelve minutes. With --quick, receipts last for 6 s. The control pauses for a third of a receipt's life.
"""
import collections, threading
from rig import *

QUICK = "--quick" in sys.argv
LIFE = 6 if QUICK else 600


def story(rig):
    nodes = rig.found(flags=["--receipt-lifetime-ms", "6000"] * QUICK)
    rig.publish()
    rig.await_ready()
    primary = nodes[0].status()["primary"]
    nodes.sort(key=lambda it: (it.name == primary) != ("primary" in WORDS))
    victim, other = nodes[:2]
    guest = other.ask("POST", "/v1/guest")[1]["token"]
    sent, stop = {}, threading.Event()

    def play(style):
        while not stop.is_set():
            op, began = next(rig.numbers), time.monotonic()
            key = f"key-{op}" if style == "retried" else None
            answers = [victim.act(op, key=key, token=guest, seconds=2)]
            while key and answers[-1][0] != 200 and len(answers) < 4:
                answers.append(other.act(op, key=key, token=guest))
            sent[op] = style, [it[0] for it in answers], round(time.monotonic() - began, 1)

    threads = [threading.Thread(target=play, args=[it]) for it in ["unkeyed", "retried"] * 12]
    [it.start() for it in threads]
    time.sleep(1)
    victim.pause()
    time.sleep(0.2)
    stop.set()
    [it.join() for it in threads]
    end = time.monotonic() + (LIFE / 3 - 2 if CONTROL else LIFE + (25 if QUICK else 60))
    while time.monotonic() < end:
        other.act(next(rig.numbers))
        time.sleep(0.5)
    victim.resume()
    rig.await_ready()
    time.sleep(12)
    rows = other.sql("SELECT op, at FROM journal WHERE kind = 16")[1]["rows"]
    twice = [op for op, n in collections.Counter(it["op"] for it in rows).items() if n > 1]
    for op in twice:
        say("call", op, "(style, answers, seconds)", sent[op], "ran at", [it["at"] for it in rows if it["op"] == op])
    return twice, f"{len(twice)} of {len(sent)} calls ran twice: {dict(collections.Counter(sent[it][0] for it in twice))}"


run(story)
