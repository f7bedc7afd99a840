"""Random histories of accepted losses, restores, forks, wrong clocks and an upgrade: `recovery_histories.py SEED SECONDS [old] [clocks] [calm]`.

It needs no model. A step that should lose nothing must leave every world's rows and settings as they were, and no
name's position may ever go down.
"""
import random

from scene import *

seed, seconds = int(WORDS[0]), int(WORDS[1])
dice, FOUND, NAMES = random.Random(seed), [], ["ember", "frost", "grove"]
OLD = os.environ["REPRISE_OLD"] if "old" in WORDS else None
WASM = coins()
cluster = brisk_cluster("--sleep-after-ms", dice.choice([2000, 300000]), program=OLD or REPRISE)
count, highest, past, shift = 0, {}, [], 0


def found(text):
    say("FOUND:", text); FOUND.append(text)


def look(world):
    def ask():
        status, reply = cluster.ask("POST", f"/v1/worlds/{world}/sql", "SELECT * FROM note")
        return (reply,) if status in (200, 404) else None
    reply = (until(ask, 30) or [None])[0]
    if reply is None or "rows" not in reply:
        return {"broken": reply and reply["error"]["message"]}
    if reply["position"] < highest.get(world, 0):
        found(f"{world} went from position {highest[world]} to {reply['position']}")
    highest[world] = reply["position"]
    terms = cluster.ask("GET", f"/v1/worlds/{world}/copies")[1]
    return {"notes": sorted(it["text"] for it in reply["rows"]), "got": sorted(cluster.got(world) or []), "sent": cluster.sent(world),
            **{it: terms.get(it) for it in ("closed", "template")}, "match": bool(terms.get("match")),
            "quota": cluster.status(world).get("quota_bytes")}


def everything():
    return {it: look(it) for it in cluster.worlds()}


def compare(step, before, after):
    for world in sorted({*before, *after}):
        if before.get(world) != after.get(world):
            found(f"{step}: {world} was {before.get(world)} and is {after.get(world)}")


def sound():
    return [name for name, it in everything().items() if "broken" not in it]


def quiet():
    cluster.settled(*sound(), seconds=10); cluster.archived(*sound()); time.sleep(1.2)
    return everything()


def attempt(*words):
    code, text = cluster.show(*words)
    if code:
        say("REFUSED:", *words)
    return code == 0


def release_all():
    [cluster.run("outbox", "release", "--world", it) for it in sound()]


def play(steps):
    global count
    for _ in range(steps):
        count += 1
        live, world, kind = sound(), dice.choice(NAMES), dice.random()
        if world not in cluster.worlds() or world not in live:
            say("publish", world, cluster.run("publish", WASM, "--world", world)[0], cluster.run("messages", "accept", "*", "--world", world)[0])
            continue
        if kind < 0.4:
            world = dice.choice(live); say("write", world, count); cluster.call(world, "write", text=f"n{count}")
        elif kind < 0.6:
            to = dice.choice(live); say("pay", world, to, count); cluster.call(world, "pay", to=to, n=count); cluster.settled(world, seconds=10)
        elif kind < 0.68:
            world = dice.choice(live); say("delete", world, cluster.run("world", "delete", world, "--yes"))
        elif kind < 0.80:
            verb = dice.choice(["close", "open"]); say(verb, world, cluster.run("world", verb, world))
        elif kind < 0.85:
            say("quota", world, cluster.ask("PUT", f"/v1/worlds/{world}/quota?bytes={(100 + count) << 20}")[0])
        elif kind < 0.92:
            say("match", world, cluster.run("world", "template", world, "--expire-after", 3600)[0], cluster.run("world", "match", world, f"m{dice.randrange(2)}")[0])
        elif kind < 1 and not OLD_RUNS[0]:
            replace()


def replace():
    before = quiet()
    if worlds := sound():
        world = dice.choice(worlds)
        attempt("restore", "--world", world, "--replace"); release_all()
        compare(f"replace {world}", before, everything())


def replace_all():
    before = quiet()
    if before:
        attempt("restore", "--all", "--replace"); release_all()
        compare("replace all", before, everything())


def fork():
    before = quiet()
    for world in sound()[:2]:
        rows = sorted(it["text"] for line in objects(cluster.show("sql", "SELECT * FROM note", "--world", world, "--at", "latest", "--json")[1]) for it in line.get("rows", [line]))
        if rows != before[world]["notes"]:
            found(f"sql --at latest: {world} has {before[world]['notes']}, and not {rows}")
        if attempt("fork", "--world", world, "--as", "copy", *dice.choice([[], ["--data", cluster.nodes[0].data]])):
            if look("copy").get("notes") != before[world]["notes"]:
                found(f"the fork of {world} differs")
            cluster.run("world", "delete", "copy", "--yes")


def lose_cluster():
    global cluster
    before = quiet()
    if not before:
        return
    attempt("restore", "--all", "--dry-run")
    env = cluster.env; cluster.lose()
    cluster = brisk_cluster(*cluster.flags[2:], env=env); OLD_RUNS[0] = False
    if not attempt("restore", "--all"):
        attempt("restore", "--all", "--accept-loss")
    release_all()
    compare("a lost cluster", before, everything())


def lose_disks():
    then = quiet(); cluster.nodes[2].stop(); say("c is away")
    play(dice.randrange(1, 7))
    before = quiet()
    lose_two_disks(cluster)
    attempt("recover", "--accept-loss", "--allow-empty"); time.sleep(1); cluster.run("recover", "--accept-loss", "--allow-empty")
    cluster.ready(); past.clear()
    after = everything()
    for world, it in after.items():
        if it.get("notes") != then.get(world, {}).get("notes"):
            found(f"recover: {world} was {then.get(world)} and is {it}")
        if before.get(world, {}).get("closed") and not it.get("closed"):
            found(f"recover: {world} was closed, and is {it}")
    compare("recover's listing", dict.fromkeys(then, 1), dict.fromkeys(after, 1))


def note_moment():
    state = quiet()
    if state and "clocks" not in WORDS:
        past.append((moment(), state)); say("moment", past[-1][0])


def go_back():
    if not past:
        return
    (at, then), before = dice.choice(past), quiet()
    rows = lambda state: {name: [it.get(part) for part in ("notes", "got", "sent")] for name, it in state.items()}
    if attempt("restore", "--all", "--replace", "--at", at):
        release_all(); after = everything(); compare(f"back to {at}", rows(then), rows(after))
        for world in [it for it in after if then.get(it, {}).get("closed") and before.get(it, {}).get("closed") and not after[it].get("closed")]:
            found(f"back to {at}: {world} was closed then and since, and is open")
    else:
        compare("a refused restore", before, everything())


def clocks():
    global shift
    before, shift = quiet(), dice.choice([it for it in (0, 3600, 300, -600) if it != shift])
    say("clocks", shift); reboot(cluster, shift)
    compare("a reboot", before, everything())


def upgrade():
    before = quiet(); say("upgrade")
    cluster.program = REPRISE; cluster.roll(); OLD_RUNS[0] = False; time.sleep(8)
    compare("the upgrade", before, everything())


OLD_RUNS, began = [bool(OLD)], time.monotonic()
play(8)
if OLD:
    for _ in range(2):
        note_moment(); play(5)
    if dice.random() < 0.4 and "calm" not in WORDS:
        lose_disks(); play(3)
    note_moment(); play(2)
    dice.choice([upgrade, upgrade, lose_cluster])()
steps = [replace, replace_all, fork, lose_cluster] + [lose_disks] * 2 * ("calm" not in WORDS) + ([clocks] * 3 if "clocks" in WORDS else [note_moment, go_back] + [go_back] * 2 * bool(OLD))
while time.monotonic() - began < seconds:
    step = dice.choice(steps); say("==", step.__name__)
    step(); play(dice.randrange(0, 5))
verdict(FOUND, f"{len(FOUND)} differences, of which the first is {FOUND[:1]}")
