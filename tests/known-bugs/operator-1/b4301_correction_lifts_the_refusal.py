"""B4301: a request is refused under a key, and a corrected one runs under it. The module is published, the token is
issued again, and the refused request is retried. It must not run. In the control no corrected request is sent.
"""
from rig import *

cluster = Cluster(count=1, archive=None)
cluster.publish("vale")


def issue():
    return cluster.ask("POST", "/v1/tokens/shop", {"worlds": ["*"], "write": True})[1]["token"]


def order(reducer):
    answer = cluster.ask("POST", f"/v1/worlds/vale/call/{reducer}", {"text": "paid"}, token=token, headers={"Idempotency-Key": "order-1"})
    say(reducer, answer)
    return answer[0]


token = issue()
need(order("give") == 404 and (CONTROL or order("write") == 200), "the first answers are not as expected")
cluster.publish("vale", wasm=module(("export const version", "export const give = reducer({ args: { text: t.string }, run(_tx, it) { notes.insert(it); } });\nexport const version")))
need(order("give") != 200, "it runs even under the first token")
need(cluster.ask("DELETE", "/v1/tokens/shop", seconds=40)[0] == 200, "not revoked")
token = issue()
verdict(order("give") == 200, f"a request that was refused under its key ran: the notes are {cluster.notes('vale')}")
