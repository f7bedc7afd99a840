"""After `restore --all --at T --except annex`, a match pays its prize through a web service and expires. The command is then run for the annex.

In the control both runs are to `latest`.
"""
from steps import *

service = Service()
wasm = module(('notes.insert({ text: `rang ${n}` });', 'http({ url: notes.get(1000n)!.text, body: `${n}` }, answered, n); sent.insert({ n, outcome: "waiting" });'),
              ("export const put =", "export const aim = reducer({ args: { text: t.string }, run(_tx, it) { notes.insert({ id: 1000n, ...it }); } });\nexport const put ="))
old = brisk_cluster("--allow-http", service.url)
old.publish("fair", "annex", wasm=wasm, accept=False); old.call("fair", "aim", text=service.url)
old.must("world", "template", "fair", "--expire-after", "25"); until(lambda: old.run("world", "match", "fair", "k")[0] == 0)
old.call("fair--k", "later", n=7, after=20)
at = [] if CONTROL else ["--at", moment()]
time.sleep(1.5); old.archived("fair", "fair--k", "annex"); old.lose()
need(not service.requests, "the prize was paid too soon")
new = brisk_cluster("--allow-http", service.url)
new.must("restore", "--all", *at, "--except", "annex"); new.must("outbox", "release", "--world", "fair--k")
need(until(lambda: service.requests), f"the prize was not paid: {new.sent('fair--k')}")
need(until(lambda: "fair--k" not in new.worlds(), 90), "the match did not expire")
restore(new, "--all", *at)
if "fair--k" in new.worlds():
    new.must("outbox", "release", "--world", "fair--k"); until(lambda: len(service.requests) > 1, 15)
keys = {it.headers["Idempotency-Key"] for it in service.requests}
verdict(len(keys) > 1, f"the second run revived the ended match, which paid its one prize under the keys {keys}")
