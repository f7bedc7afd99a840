"""A node passes a webhook on to voters of the last release, whose binary is $REPRISE_OLD. This shows no bug.

The proof of the client's address never expires, so the reducer must not see it. With `--control`, every node is new.
"""
import re

from rig import *

it = Cluster(archive=None, program=REPRISE if CONTROL else os.environ["REPRISE_OLD"])
it.publish("ember", wasm=module(("text(request.body)}` }); });", "JSON.stringify(request.headers)}` }); });")))
it.open_webhook("ember")
it.program, entrance = REPRISE, Node(it, "d")
it.flags.append("--reader")
entrance.start()
need(until(entrance.is_ready), "the new node has not joined")

headers = {"X-Signature": hmac.new(b"sesame", b"paid", "sha256").hexdigest()}
need(until(lambda: entrance.ask("POST", "/v1/worlds/ember/webhooks/hook", "paid", headers=headers)[0] == 200), "not delivered")
seen = " ".join(it.notes("ember"))
say(seen)
need("reprise-no-forward" in seen, "the request was not passed on")
hashes = set(re.findall("[0-9a-f]{64}", seen)) - {headers["X-Signature"]}
verdict(hashes, "a reducer was shown the proof of a client's address")
