"""An operator's random commands, against a model. `restore --all` must give back the worlds that were there at its point, with their rows and terms.

It takes a seed, and then any of `rename`, `accept`, `rewind`, `sleepy`, `cut` (the new cluster is lost during its restore), `clocks`, `six` (revision 6) and `one` (a lone node). The coins are counted after every restore that took no --accept-loss.
"""
import itertools, random, re
from steps import *

random.seed(int(WORDS[0]))
wasm, numbers, moments, payees, payers, is_exact = small_module("coins.rs"), itertools.count(1), [], {}, {}, True
more = {"program": os.environ["REPRISE_DEBUG"], "env": {"REPRISE_SABOTAGE": "panic"}} if "rewind" in WORDS else {}
flags = ["--sleep-after-ms", "1000", "--archive-snapshot-interval", "1s"] * ("sleepy" in WORDS) + ["--max-revision", "6"] * ("six" in WORDS)
def clock(): return {"env": wrong_clock(random.choice([-3600, -20, 20, 3600]))} if "clocks" in WORDS else {}
def found(): return brisk_cluster(*flags, count=1 if "one" in WORDS else 3, **more, **clock())
def origin(world): return cluster.notes(world)[0]


def terms(world):
    it = cluster.ask("GET", f"/v1/worlds/{world}/copies")[1]
    return {name: it.get(name) for name in ("template", "match")}


def state():
    return {it: [cluster.notes(it), cluster.sent(it), cluster.got(it), terms(it)["template"], bool(terms(it)["match"])] for it in cluster.worlds()}


def now(): return state(), {it: cluster.life(it) for it in cluster.worlds()}
def traders(): return [it for it in cluster.worlds() if not it.startswith(("copy", "arena")) or "--" in it]


def attempt(*words):
    code, text = cluster.run(*words)
    say("$", *words, "->", code, text[:700] if code or "--all" in words else "")
    return code == 0


def count():
    [cluster.must("outbox", "release", "--world", it) for it in traders()]
    need(cluster.settled(*traders()), "coins wait")
    live = {origin(it): it for it in traders()}
    if is_exact and len(live) == len(traders()):
        sent, got = {n: outcome for it in traders() for n, outcome in cluster.sent(it).items()}, [n for it in traders() for n in cluster.got(it)]
        lost = [n for n, it in sent.items() if payees[n] in live and n not in got and not it.startswith("Refused")]
        made = [n for n in got if got.count(n) > 1 or payers[n] in live and sent.get(n, "Refused").startswith("Refused")]
        if lost or made:
            verdict(True, f"lost {lost}, made {made}: {state()}")


def restore_all(is_lost):
    global cluster
    at, wanted, lives = random.choice(moments[-4:]) if moments and (not is_lost or random.random() < 0.5) else ("latest", *now())
    if is_lost:
        cluster.archived(*cluster.worlds()); time.sleep(1.5); cluster.lose(); cluster = found(); say("lost")
    else:
        say("delete all"); cluster.delete(*cluster.worlds())
    words = ["restore", "--all", "--at", at, *["--assume-idle"] * ("six" in WORDS)]
    for name in re.findall(r"failed: (\S+): .*two clusters", cluster.run(*words, "--dry-run")[1]):
        words += ["--life", lives[name]] if name in lives else ["--except", name]
    code, text = cluster.run(*words, "--dry-run")
    while "cut" in WORDS and is_lost and random.random() < 0.7:
        child = spawn([REPRISE, *words], env=cluster.variables(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda child=child: child.poll() is not None or cluster.worlds(), pause=0.01); time.sleep(random.random() ** 2 * 1.5)
        say("cut at exit", child.poll()); child.kill(); time.sleep(random.choice([0, 0.3, 1.2])); cluster.lose(); cluster = found()
    if not attempt(*words):
        verdict(True, f"restore --all is refused, and its drill gave {code}: {text}")
    got = state()
    if got != wanted:
        verdict(True, "wanted, and got: " + str({it: (wanted.get(it), got.get(it)) for it in {*got, *wanted} if wanted.get(it) != got.get(it)}))


cluster, ended = found(), []
cluster.publish("arena", wasm=wasm); cluster.must("world", "template", "arena", "--expire-after", "3000") if "six" not in WORDS else None
for step in range(70):
    live = traders()
    kind = "new" if len(live) < 2 else random.choice("new match pay pay pay pay write moment moment delete back back with with revive copy lose all rewind rename".split() + ["lose"] * 3 * ("cut" in WORDS))
    one = random.choice(live) if live else None
    at = random.choice(moments[-3:])[0] if moments else "latest"
    accept = ["--accept-loss"] if "accept" in WORDS and random.random() < 0.5 else []
    if kind in ("new", "match"):
        kind = "new" if "six" in WORDS else kind
        name = random.choice("abcde") if kind == "new" else "arena--" + random.choice("xy")
        if name not in live:
            cluster.publish(name, wasm=wasm) if kind == "new" else cluster.must("world", "match", "arena", name[-1])
            cluster.call(name, "write", text=f"{name}{step}"); say("new", name)
    elif kind == "pay":
        to, n = random.choice([it for it in live if it != one]), next(numbers)
        payers[n], payees[n] = origin(one), origin(to); say("pay", one, to, n)
        if random.random() < 0.3:
            cluster.must("outbox", "hold", "--world", one); cluster.call(one, "pay", to=to, n=n)
            moments.append((moment(), *now())); say("moment, as it waits", moments[-1][0]); count()
        else:
            pay(cluster, one, to, n)
    elif kind == "write":
        cluster.call(one, "write", text=str(step))
    elif kind == "moment":
        moments.append((moment(), *now())); say("moment", moments[-1][0])
    elif kind == "delete":
        ended.append((one, cluster.life(one), origin(one))); cluster.delete(one); say("delete", one)
    elif kind == "back" or kind == "rename" and kind in WORDS and "--" not in one:
        life, name = cluster.life(one), ["--as", f"r{step}"] if kind == "rename" else []
        cluster.delete(one)
        if attempt("restore", "--world", one, "--life", life, "--at", random.choice([at, "latest"]), *name, *accept):
            is_exact &= not accept
        else:
            attempt("restore", "--world", one, "--life", life, "--accept-loss")
    elif kind == "with":
        some = random.sample(live, random.randint(2, len(live)))
        lives = [word for it in some for word in ("--life", cluster.life(it))]
        cluster.delete(*some); words = ["restore", "--world", some[0], "--with", ",".join(some[1:])]
        if not attempt(*words, "--at", at):
            attempt(*words, *lives, "--accept-loss")
    elif kind == "revive" and ended:
        name, life, first = ended.pop(random.randrange(len(ended)))
        if name not in live and first not in map(origin, live):
            attempt("restore", "--world", name, "--life", life)
    elif kind == "copy":
        cluster.archived(one)
        attempt(*random.choice([["fork"], ["restore", "--life", cluster.life(one)]]), "--world", one, "--as", f"copy{step}")
    elif kind == "rewind" and kind in WORDS:
        poison(cluster, one); need(attempt("rewind", "--world", one, "--data", cluster.nodes[0].data), "no rewind"); cluster.publish(one, wasm=wasm)
    elif kind in ("lose", "all") and (moments or kind == "lose"):
        restore_all(kind == "lose")
    if "clocks" in WORDS:
        moments.clear()
    if kind not in ("new", "match", "pay", "write", "moment"):
        count()
verdict(False, "")
