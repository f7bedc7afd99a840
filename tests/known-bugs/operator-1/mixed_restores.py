"""Nodes go to and fro between $REPRISE_LAST and this release at revision 6, while either command restores and forks worlds with messages waiting.

At the end all are upgraded, the cluster is lost, and `restore --all` must give the same rows. It takes a seed.
"""
import itertools, random
from steps import *

random.seed(int(WORDS[0]))
programs, worlds, numbers = [os.environ["REPRISE_LAST"], REPRISE], list("abc"), itertools.count(1)
cluster = brisk_cluster("--max-revision", "6", "--sleep-after-ms", "1500", "--archive-snapshot-interval", "1s", program=programs[0])
cluster.publish(*worlds, wasm=small_module("coins.rs"))
def rows(world): return [cluster.notes(world), cluster.sent(world), cluster.got(world)]


def same(what, wanted, world):
    if rows(world) != wanted:
        verdict(True, f"after {what}, {world} has {rows(world)} and not {wanted}")


for turn in range(14):
    node, cluster.program = random.choice(cluster.nodes), random.choice(programs)
    node.stop(); cluster.start()
    program, (one, other), kind = random.choice(programs), random.sample(worlds, 2), random.choice(["one", "with", "fork", "folder"])
    pay(cluster, one, other, next(numbers)); cluster.must("outbox", "hold", "--world", one); cluster.call(one, "pay", to=other, n=next(numbers))
    before, lives = {it: rows(it) for it in worlds}, {it: cluster.life(it) for it in worlds}
    if kind in ("fork", "folder"):
        words = ["fork", "--world", one, "--as", f"copy{turn}", *["--data", node.data] * (kind == "folder")]
    else:
        cluster.delete(*[one, other][:1 + (kind == "with")])
        words = ["restore", "--world", one, "--life", lives[one], *["--with", other, "--life", lives[other]] * (kind == "with")]
        program = REPRISE if kind == "with" else program
    code, text = cluster.run(*words, program=program)
    say(node.name, cluster.program, "|", program, *words, "->", code, text[:300] * bool(code))
    if code and words[0] == "restore":
        cluster.must(*words, "--accept-loss", program=REPRISE)
    [same(kind, before[it], it) for it in worlds]
    if not code and words[0] == "fork":
        same(kind, before[one], f"copy{turn}")
    [cluster.must("outbox", "release", "--world", it) for it in worlds]; cluster.settled(*worlds)
    sent, got = {n: outcome for it in worlds for n, outcome in cluster.sent(it).items()}, sorted(n for it in worlds for n in cluster.got(it))
    if sorted(sent) != got:
        verdict(True, f"sent {sent}, got {got}")
cluster.program, cluster.flags = REPRISE, ["--archive-interval", "500ms"]; cluster.roll(); time.sleep(4)
before = {it: rows(it) for it in cluster.worlds()}
cluster.archived(*before); cluster.stop()
for node in cluster.nodes:
    cluster.must("verify", "--data", node.data)
cluster = brisk_cluster()
code, text = cluster.show("restore", "--all")
[same("the loss", wanted, it) for it, wanted in before.items() if not code]
verdict(code, "restore --all is refused")
