#!/usr/bin/env python3
"""ORD-15, ORD-17 and ORD-19: flips a bit of a row in one node's memory, and has a write copy it. With `two`, the third voter is away."""
from rig import *


def flip(node, value):
    needle, flips = value.to_bytes(8, "big"), 0
    node.pause()
    with open(f"/proc/{node.process.pid}/mem", "r+b", 0) as memory:
        for line in open(f"/proc/{node.process.pid}/maps"):
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            if " rw-p " in line and len(line.split()) == 5 or "[heap]" in line or "[anon:" in line and " rw-p " in line:
                for base in range(start, min(end, start + (1 << 30)), 1 << 24):
                    data, at = os.pread(memory.fileno(), min(1 << 24, end - base), base), -1
                    while (at := data.find(needle, at + 1)) >= 0:
                        flips += os.pwrite(memory.fileno(), bytes([needle[3] ^ 4]), base + at + 3)
    node.resume()
    return flips


def story(rig):
    nodes, wrong = rig.found(), []
    rig.publish()
    need(nodes[0].sql("INSERT INTO sheet VALUES (0, 0)")[0] == 200, "a row")
    for turn in range(4):
        rig.await_ready()
        name = nodes[0].status()["primary"]
        primary, replica, third = sorted(nodes, key=lambda it: it.name != name)
        half = int.from_bytes(os.urandom(7), "big")
        need(primary.sql(f"UPDATE sheet SET round = {half}; UPDATE sheet SET round = round + round")[0] == 200, "a value that no log entry holds")
        "two" in WORDS and (third.kill() if turn < 2 else third.wipe())
        time.sleep(5)
        flips = CONTROL or need(flip([primary, replica][turn % 2], 2 * half), "a flip")
        op = next(rig.numbers)
        code = primary.act(op)[0]
        time.sleep(3)
        say(flips, code, [it.state() for it in rig.running()])
        third.process or third.start()
        read = lambda: [it.sql(f"SELECT sheet FROM journal WHERE op = {op}")[1].get("rows") for it in nodes]
        if not until(lambda: all(it.is_ready() for it in nodes) and (code != 200 or read() == [[{"sheet": 2 * half}]] * 3), 40):
            wrong.append((turn, read(), [it.state() for it in nodes]))
            break
    return wrong, f"turns that did not mend: {wrong}"


run(story)
