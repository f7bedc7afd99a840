"""A service answers an HTTP call in a lawful but less usual way. Each control gives the usual form of that answer.

`escaped`: it quotes the request's URL in JSON, with `/` escaped as PHP does. The secret must be blanked.
`page`: it answers 503 once, with a page of 300 kB. The call must be tried again.
`headers`: it answers 200 with 110 headers. The call must not be repeated.
`gzip`: it quotes the secret in a compressed body. The module must not get the secret.
"""
from rig import *
import gzip, urllib.parse

kind, SECRET = WORDS[0], "q7+Zk/4711+geheim"


def answer(request):
    if kind == "escaped":
        text = json.dumps({"error": "bad key in /?key=" + urllib.parse.quote(SECRET)})
        return 400, {}, (text if CONTROL else text.replace("/", "\\/")).encode()
    if kind == "gzip":
        return (400, {}, SECRET.encode()) if CONTROL else (400, {"Content-Encoding": "gzip"}, gzip.compress(SECRET.encode()))
    if kind == "page":
        return (503, {}, b"x" * (300 if CONTROL else 300_000)) if len(shop.requests) == 1 else (200, {}, b"ok")
    return 200, {f"X-{it}": "1" for it in range(10 if CONTROL else 110)}, b"ok"


shop = Service(answer)
cluster = Cluster(flags=["--allow-http", shop.url], archive=None)
cluster.publish("vale")
cluster.must("secret", "set", "key", "--world", "vale", input=SECRET)
cluster.call("vale", "charge", url=shop.url, n=1)
cluster.settled("vale", seconds=10)
outcome = cluster.sent("vale")[1]
need(shop.requests, "no call was made")
if outcome.startswith("400 \x1f\x8b"):
    outcome = gzip.decompress(outcome[4:].encode("latin-1")).decode()
is_bug = "geheim" in outcome if kind in ("escaped", "gzip") else outcome != "200 ok" if kind == "page" else len(shop.requests) > 1
verdict(is_bug, f"after {len(shop.requests)} attempts the module has {outcome!r}")
