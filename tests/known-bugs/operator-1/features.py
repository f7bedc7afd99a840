"""Takes every feature through one operation, and says which held. This is a check, and shows no bug of its own.

The operations are restart, roll, failover, move, publish, rotation, fork, restore, loss, recover, rewind and deletion.
A rewind needs $REPRISE_DEBUG. The control does nothing between the two halves.
"""
from rig import *
import base64, uuid

operation = "nothing" if CONTROL else WORDS[0]
b64 = lambda it: base64.urlsafe_b64encode(it).rstrip(b"=").decode()
shop, KEY = Service(), b"k" * 32
json.dump({"keys": [{"kty": "oct", "k": b64(KEY)}]}, open(f"{FOLDER}/keys.json", "w"))
claims = {"iss": shop.url, "aud": "game", "sub": "ann", "exp": int(time.time()) + 3600}
signed = b64(b'{"alg":"HS256"}') + "." + b64(json.dumps(claims).encode())
ANN = signed + "." + b64(hmac.digest(KEY, signed.encode(), "sha256"))
flags = ["--allow-http", shop.url, "--issuer", shop.url, "--audience", "game", "--issuer-keys", f"{FOLDER}/keys.json", "--guests", "allow"]
cluster = sabotaged(flags=flags, archive=ARCHIVE) if operation == "rewind" else Cluster(6 if operation == "move" else 3, flags)
world = "vale"
ask = lambda method, path, body=None, key=None, **more: cluster.ask(method, f"/v1/worlds/{world}/{path}", body, headers={"Idempotency-Key": key} if key else {}, seconds=90, **more)
dated = str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | 5))

cluster.publish("vale", "hub")
second = open(module(("run: () => 1", "run: () => 2")), "rb").read()
published = ask("POST", "publish", second, "release")
cluster.open_webhook("vale")
need(cluster.deliver("vale", "one")[0] == 200, "the webhook fails")
cluster.must("world", "template", "vale", "--expire-after", 600)
match = ask("PUT", "matches/party")
cluster.call("vale--party", "write", text="in the match")
cluster.call("vale", "pay", to="hub", n=1); cluster.call("hub", "pay", to="vale", n=2); cluster.settled("vale", "hub")
[cluster.must("outbox", "hold", "--world", it) for it in ("vale", "hub")]
cluster.call("vale", "pay", to="hub", n=3); cluster.call("hub", "pay", to="vale", n=4); cluster.call("vale", "pay", to="vale", n=5)
cluster.call("vale", "charge", url=shop.url, n=6)
cluster.call("vale", "put", id=7, gold=1); cluster.call("vale", "later", n=7, after=0); cluster.call("vale", "later", n=8, after=25)
bought = ask("POST", "call/write", {"text": "ann"}, dated, token=ANN)
imported = ask("POST", "import/item", '{"id": 20, "gold": 1}', "import")
exported = ask("GET", "export/item")[1]["rows"]
cluster.call("vale", "put", id=20, gold=2)
part = ask("POST", "import/item/part?id=9&after=0", '{"id": 21, "gold": 1}')
need({it[0] for it in (published, match, bought, imported, part)} == {200}, f"{published, match, bought, imported, part}")
until(lambda: ask("GET", "failed-timers")[1]["count"])

if operation == "restart":
    cluster.lose(); cluster.start()
elif operation == "roll":
    cluster.roll()
elif operation == "failover":
    cluster.must("failover", "--world", "vale--party"); cluster.primary("vale").kill(); time.sleep(5)
elif operation == "move":
    voters = next(it["voters"] for it in cluster.ask("GET", "/v1/worlds")[1]["worlds"] if it["name"] == "vale")
    [cluster.must("node", "drain", it) for it in voters]
    [it.stop() for it in cluster.nodes if it.name in voters]
elif operation == "publish":
    cluster.must("publish", module(("run: () => 1", "run: () => 2"), ("due: t.timestamp }", "due: t.timestamp, more: t.u8 }"), ("t.struct({ n: t.u32 })", "t.struct({ why: t.option(t.u8), n: t.u32 })")), "--world", "vale")
elif operation == "rotation":
    cluster.rotate("add", "switch", "finish")
elif operation == "fork":
    cluster.show("fork", "--world", "vale", "--as", world := "staging", "--open")
elif operation == "restore":
    cluster.delete("vale"); cluster.show("restore", "--world", "vale")
elif operation == "loss":
    cluster.archived("vale", "hub", "vale--party"); cluster.lose(); cluster = Cluster(3, flags); cluster.show("restore", "--all")
elif operation == "recover":
    time.sleep(2); cluster.lose(); [it.wipe() for it in cluster.nodes[1:]]; [it.start() for it in cluster.nodes]
    until(lambda: time.sleep(6) or cluster.show("recover", "--accept-loss") and until(lambda: all(it.is_ready() for it in cluster.nodes), 10), 90)
elif operation == "rewind":
    poison(cluster, "vale"); cluster.show("rewind", "--world", "vale", "--data", cluster.nodes[0].data, seconds=400); ask("POST", "publish", second)
elif operation == "deletion":
    cluster.delete("vale"); cluster.publish("vale", accept=False)
    left = (ask("GET", "outside")[1], ask("GET", "failed-timers")[1]["count"], ask("POST", "import/item/apply?id=9&after=1")[0], cluster.deliver("vale", "one")[0])
    say(left, ask("POST", "call/write", {"text": "ann"}, dated, token=ANN), cluster.notes("vale"), cluster.notes("vale--party"))
    cluster.must("world", "template", "vale", "--expire-after", 600)
    say("the key of the old template's match:", ask("PUT", "matches/party"))
    verdict(left[0]["secrets"] or left[0]["requests"] or left[1] or 200 in left[2:] or cluster.notes("vale") != ["ann"], "the new world has something of the old one")

facts, is_copy = {}, operation == "fork"
again = ask("PUT", "matches/party")
facts["matches"] = (is_copy or again[1].get("nonce") == match[1]["nonce"]) and "in the match" in cluster.notes("vale--party"), again
again = ask("POST", "call/write", {"text": "ann"}, dated, token=ANN)
facts["accounts"] = again[1].get("position") == bought[1]["position"] and cluster.notes(world).count("ann") == 1, again
upgrades, again = cluster.notes(world).count("upgraded"), ask("POST", "publish", second, "release")
facts["upgrades"] = again == published and cluster.notes(world).count("upgraded") == upgrades, published, again
nonce = {"Reprise-Nonce": cluster.status(world)["nonce"]}
post = lambda path, body, **more: cluster.ask("POST", f"/v1/worlds/{world}/import/item{path}", body, headers={**nonce, **more})
answers = post("", '{"id": 20, "gold": 1}', **{"Idempotency-Key": "import"}), post("", "".join(json.dumps({**it, "gold": 9}) for it in exported)), post("/apply?id=9&after=1", None)
gold = {it["id"]: it["gold"] for it in cluster.rows(world, "SELECT * FROM item")}
facts["imports"] = [it[0] for it in answers[:2]] == [200, 409] and gold[20] == 2 and (21 in gold) == (answers[2][0] == 200), answers, gold
answers = cluster.deliver(world, "one")[0], cluster.deliver(world, "two")[0]
if is_copy:
    facts["secrets"] = 200 not in answers, answers
    facts["messages"] = cluster.got("hub") == [1] and not shop.requests, cluster.sent(world)
else:
    [cluster.must("outbox", "release", "--world", it) for it in ("vale", "hub")]
    cluster.call("vale", "pay", to="hub", n=9); cluster.settled("vale", "hub")
    facts["secrets"] = [it for it in cluster.notes(world) if "hook" in it] == ["hook one", "hook two"] and [it.path for it in shop.requests] == ["/?key=sesame"], answers
    facts["messages"] = (cluster.got("hub"), sorted(cluster.got("vale"))) == ([1, 3, 9], [2, 4, 5]), cluster.sent("vale"), cluster.sent("hub")
cluster.must("sql", "DELETE FROM item WHERE id = 7", "--world", world)
cluster.must("timers", "retry", "--table", "alarm", "--world", world)
rang = lambda: sorted(it for it in cluster.notes(world) if "rang" in it)
facts["timers"] = bool(until(lambda: rang() == ["rang 7", "rang 8"], 40)), rang()
[say(name, *it) for name, it in facts.items()]
broken = [name for name, it in facts.items() if not it[0]]
verdict(broken, f"{operation} breaks {broken}", "all held")
