"""Four worlds trade without a pause while an operator deletes and restores some of them in place, or rewinds them, and nodes are killed.

It takes a seed. With `rewind` it needs $REPRISE_DEBUG, and each rewind is killed at random moments and run again. No command takes --accept-loss.
"""
import collections, itertools, random
from steps import *

random.seed(int(WORDS[0]))
wasm, worlds, numbers, stop, done = small_module("coins.rs"), list("abcd"), itertools.count(1), threading.Event(), collections.Counter()
cluster = brisk_cluster(**{"program": os.environ["REPRISE_DEBUG"], "env": {"REPRISE_SABOTAGE": "panic"}} if "rewind" in WORDS else {})
cluster.publish(*worlds, wasm=wasm)
confirmed, story = {}, []


def trade():
    while not stop.is_set():
        (sender, to), n = random.sample(worlds, 2), next(numbers)
        if random.choice(cluster.nodes).ask("POST", f"/v1/worlds/{sender}/call/pay", {"to": to, "n": n}, seconds=2)[0] == 200:
            confirmed[n] = sender, time.time()
        story.append((n, sender, to)); time.sleep(0.02)


def attempt(*words, **more):
    code, text = cluster.run(*words, **more)
    say(next(numbers), "$", *words, "->", code, text[:400] if code else "")
    done[words[0], code == 0] += 1
    return code == 0


threads = [threading.Thread(target=trade, daemon=True) for _ in range(2)]
[it.start() for it in threads]
undone = []
for turn in range(10):
    time.sleep(1)
    kind = random.choice(["one", "some", "all", "all-at", "with-at", *["rewind"] * 12 * ("rewind" in WORDS)])
    some = random.sample(worlds, {"one": 1, "rewind": 1, "some": 2}.get(kind, 4))
    if kind == "rewind":
        poison(cluster, some[0]); words = ["rewind", "--world", some[0], "--data", random.choice(cluster.nodes).data]
        for seconds in (random.random() * 2, random.random() * 1.5, 100):
            if attempt(*words, seconds=seconds):
                break
        need(cluster.notes(some[0]) is not None, "the world is not back"); cluster.publish(some[0], wasm=wasm)
    else:
        life, began, at = cluster.life(some[0]), time.time(), ["--at", moment()] * kind.endswith("at")
        for it in some:
            cluster.must("outbox", "hold", "--world", it); cluster.delete(it)
        # A joint restore to the end goes back too, which is B4909.
        undone += [(began - 2, time.time())] * (kind != "one")
        if random.random() < 0.3:
            node = random.choice(cluster.nodes); node.kill(); cluster.start()
        if kind == "one":
            words = ["--world", some[0], "--life", life]
        else:
            words = ["--all"] if kind == "all-at" else ["--world", some[0], "--with", ",".join(some[1:])]
        if not attempt("restore", *words, *at):
            verdict(True, f"the restore `{kind}` is refused")
    [cluster.must("outbox", "release", "--world", it) for it in some]
stop.set(); [it.join() for it in threads]; cluster.settled(*worlds)
sent, got = {n: outcome for it in worlds for n, outcome in cluster.sent(it).items()}, sorted(n for it in worlds for n in cluster.got(it))
say(collections.Counter(sent.values()), dict(done), cluster.worlds())
odd = {n for n, it in sent.items() if not it.startswith("Refused")} ^ set(got)
lost = [n for n, (_, when) in confirmed.items() if n not in sent and not any(start < when < end for start, end in undone)]
verdict(odd or lost or len(got) != len(set(got)), f"{[(*it, sent.get(it[0]), it[0] in got) for it in story if it[0] in odd][:8]}, {len(odd)} at odds, lost {lost}", f"{len(got)} coins")
