#!/usr/bin/env python3
"""misfits.py SEED SECONDS NODES: records keyed writes that fit only one of two modules, through the faults of post.py.

The module keeps changing, and the backend's token keeps being issued again. Attempts and corrections share a key, and race.
Each run ends by spoiling its record, to show that the checks can fail.
"""
from machines import *
import collections, copy, post, random, threading, uuid
from post import OVER

KEYS, TOKENS = [], []


def attempt(rig, key, op, is_correction, answers):
    time.sleep(random.choice([0, 0, 0.02, 0.3, 1.5]) * random.random())
    text = f"INSERT INTO journal (op, kind, a, b, session, at, sheet) VALUES ({op}, {int(is_correction)}, 0, 0, 0, 0, 0)"
    text += "; UPDATE purse SET extra = 1 WHERE id = 0" * (not is_correction)
    code, it = random.choice(rig.nodes).sql(text, "w", random.choice([0.05, 5, 5]), key=key, token=random.choice(TOKENS[-2:] + TOKENS[-1:] * 6))
    answers.append((is_correction, code, it.get("position"), it.get("error")))


def backend(rig):
    while not OVER.wait(0.02):
        dated = uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62))
        key, op, answers = random.choice([f"plain-{dated.int}", str(dated), f"{{{dated}}}", dated.urn]), next(rig.numbers), []
        share = random.choice([0, 0.3])
        threads = [threading.Thread(target=attempt, args=(rig, key, op, random.random() < share, answers)) for _ in range(5)]
        [it.start() for it in threads], [it.join() for it in threads], KEYS.append((op, key, answers))


def publisher(rig):
    for edition in itertools.cycle([2, 1]):
        if OVER.wait(random.random() * 1.5):
            return
        random.choice(rig.nodes).ask("POST", "/v1/worlds/w/publish?reuse=annex,purse.extra" + "&destroy=annex,purse.extra" * (edition == 1), open(rig.module(edition), "rb").read(), 10)


def issue(rig):
    random.choice(rig.nodes).ask("DELETE", "/v1/tokens/backend")
    token = random.choice(rig.nodes).ask("POST", "/v1/tokens/backend", {"worlds": ["w"], "write": True})[1].get("token")
    return token and not TOKENS.append(token)


def issuer(rig):
    while not OVER.wait(random.random() * 20):
        until(lambda: issue(rig), 60)


def check(keys, rows):
    counts, broken, ran = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)
    [ran[it["op"]].append(bool(it["kind"])) for it in rows]

    def owe(promise, fact, *evidence):
        counts[promise] += 1
        fact or broken[promise].append(evidence)

    for op, key, answers in keys:
        evidence = op, key, answers, ran[op]
        owe("RUN-8 once", len(ran[op]) < 2, *evidence)
        owe("RUN-8 one outcome", len({it[2] for it in answers if it[1] == 200}) < 2, *evidence)
        for is_correction, code, _, _ in answers:
            code == 200 and owe("DUR-2", is_correction in ran[op], *evidence)
            code in (400, 404, 409, 422) and owe("RUN-7", is_correction not in ran[op], *evidence)
    return counts, broken


def story(rig):
    rig.module(2), rig.found(flags=["--snapshot-log-bytes", "4096"]), [rig.join(it) for it in "defgh"[:post.COUNT - 3]]
    rig.publish(), need(issue(rig), "no token")
    threads = [threading.Thread(target=job, args=(rig,), daemon=True) for job in [backend] * 30 + [publisher, issuer]]
    [it.start() for it in threads]
    try:
        post.faults(rig)
    finally:
        OVER.set(), [mend(it) for it in rig.nodes]
    [it.join() for it in threads]
    rows = rig.nodes[0].sql("SELECT op, kind FROM journal WHERE op > 0", "w", 20)[1]["rows"]
    counts, broken = check(KEYS, rows)
    say(len(KEYS), "keys,", len(TOKENS), "tokens,", dict(counts), collections.Counter(x[:2] for it in KEYS for x in it[2]), post.RECORD["faults"])
    [print(promise, len(cases), str(cases[:2])[:2500]) for promise, cases in broken.items()]
    spoilt = copy.deepcopy(KEYS)
    [answers.append((False, 200, 0, None)) for _, _, answers in spoilt]
    caught = check(spoilt, rows + [dict(op=it[0], kind=0) for it in KEYS[::2]])[1]
    need(all(len(caught[it]) > len(broken.get(it, [])) for it in counts), "a check cannot fail")
    troubles = post.RECORD["exits"] + [it for it in post.RECORD["faults"] if not it[1] or it[1] > 30]
    return broken or troubles, f"broken: {sorted(broken) + troubles}"


isolate()
Node.__init__ = equip
run(story)
