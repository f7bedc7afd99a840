"""Drills run one after another while matches are made, pay a hub and expire, and the archive is pruned. None should fail. It takes the seconds to run for."""
import collections, itertools, random
from steps import *

cluster = brisk_cluster(*["--archive-retention", "20s", "--archive-snapshot-interval", "2s", "--snapshot-log-bytes", "20000"] * ("prune" in WORDS))
cluster.publish("hub", "bank", "arena", wasm=small_module("coins.rs")); cluster.must("world", "template", "arena", "--expire-after", "2")


def play():
    for n in itertools.count():
        key = n % 8 if "keys" in WORDS else n
        if cluster.ask("PUT", f"/v1/worlds/arena/matches/k{key}")[0] in (200, 201):
            cluster.ask("POST", f"/v1/worlds/arena--k{key}/call/pay", {"to": "hub", "n": n})
            cluster.ask("POST", "/v1/worlds/hub/call/pay", {"to": f"arena--k{key}", "n": 2 * n})
        cluster.ask("POST", "/v1/worlds/hub/call/pay", {"to": "bank", "n": 2 * n + 1}); cluster.ask("POST", "/v1/worlds/hub/call/write", {"text": "x" * 5000})
        time.sleep(random.random() * 1.2)


threading.Thread(target=play, daemon=True).start()
time.sleep(5); began, ends = time.monotonic(), collections.Counter()
while time.monotonic() - began < int(WORDS[0]):
    at = random.choice(["latest", "3s ago"])
    code, text = cluster.run("restore", "--all", "--dry-run", "--at", at)
    ends[at, code] += 1; time.sleep(0.5)
    if code:
        say(at, *sorted({it[:300] for it in text.splitlines() if not it.startswith(("|", "deleted", "checked")) and "may have exchanged" not in it})[:4])
verdict(any(code for _, code in ends), f"drills fail: {dict(ends)}", dict(ends))
