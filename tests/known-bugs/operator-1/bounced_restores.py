"""Three worlds trade fast, and are deleted at different moments, so that messages bounce. They come back in random groups, some to a time.

It takes a seed, and perhaps `six` or `snapshots`. A restore to the end must pass, and the coins must agree after any that passes.
"""
import collections, itertools, random
from steps import *

random.seed(int(WORDS[0]))
flags = ["--max-revision", "6"] * ("six" in WORDS) + ["--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "20000"] * ("snapshots" in WORDS)
cluster, wasm, numbers, done = brisk_cluster(*flags), small_module("coins.rs"), itertools.count(1), collections.Counter()


def trade(worlds, stop, confirmed):
    while not stop.is_set():
        (sender, to), n = random.sample(worlds, 2), next(numbers)
        if cluster.nodes[n % 3].ask("POST", f"/v1/worlds/{sender}/call/pay", {"to": to, "n": n}, seconds=2)[0] == 200:
            confirmed.add(n)
        time.sleep(0.004)


def round_of(worlds):
    stop, confirmed, times, lives = threading.Event(), set(), [], {}
    threads = [threading.Thread(target=trade, args=(worlds, stop, confirmed), daemon=True) for _ in range(3)]
    [it.start() for it in threads]; time.sleep(0.5)
    gone = random.sample(worlds, random.randint(2, 3))
    for it in gone:
        lives[it] = cluster.life(it); times.append(moment()); cluster.must("outbox", "hold", "--world", it); cluster.delete(it); time.sleep(random.choice([0, 0.02, 0.5]))
    times.append(moment()); stop.set(); [it.join() for it in threads]; random.shuffle(gone)
    is_whole = True
    while gone:
        size = random.randint(1, len(gone)); some, gone = gone[:size], gone[size:]
        words = ["restore", "--world", some[0], *["--with", ",".join(some[1:])] * (size > 1), *[word for it in some for word in ("--life", lives[it])]]
        for at in [*[random.choice(times)] * (random.random() < 0.6), "latest"]:
            code, text = cluster.run(*words, "--at", at, *["--assume-idle"] * ("six" in WORDS))
            say(*words[:5], at, "->", code, text[:230] if code else "rolled back" * ("rolled_back" in text)); done[size > 1, at == "latest", code, "rolled_back" in text] += 1
            if not code:
                is_whole &= at == "latest" and "rolled_back" not in text
                break
        else:
            verdict(True, f"a restore to the end is refused: {text}")
    [cluster.must("outbox", "release", "--world", it) for it in worlds]; need(cluster.settled(*worlds), "coins wait")
    sent, got = {n: outcome for it in worlds for n, outcome in cluster.sent(it).items()}, [n for it in worlds for n in cluster.got(it)]
    unknown = {n for n, it in sent.items() if it.startswith("Unknown")}
    odd = ({n for n, it in sent.items() if it == "Delivered"} ^ set(got)) - unknown
    if odd or len(got) != len(set(got)) or is_whole and confirmed - set(sent):
        verdict(True, f"at odds {[(n, sent.get(n), n in got) for n in odd][:8]}, {len(got) - len(set(got))} doubled, {len(confirmed - set(sent))} undone")
    done["coins"] += len(got); done["unknown"] += len(unknown)


for turn in range(4):
    worlds = [f"{it}{turn}" for it in "abc"]
    cluster.publish(*worlds, wasm=wasm); round_of(worlds); round_of(worlds); cluster.delete(*worlds)
verdict(False, "", dict(done))
