"""X9. A world that `reprise rewind` has paused still runs `connect` for a player's HTTP call. If the poison is in `connect`, it stops again.

Only a debug build can be poisoned, and only through a call's arguments, so this counts the runs of `connect` instead.
"""
from rig import *

wasm = module(("if let Some(session) = tx.session()", "bump(tx, 9)?; if let Some(session) = tx.session()"),
              ("/*MORE*/", "#[reducer] pub fn note(_tx: &mut Tx, text: String) -> Result { drop(text); Ok(()) }"))
nodes = cluster(env={"REPRISE_SABOTAGE": "panic"}); world(nodes, accounts=10, wasm=wasm)
a = nodes[0]
guest = a.ask("POST", "/v1/guest")[1]["token"]
a.call("note", text="{panic}")
assert until(lambda: all(it.status().get("stop") for it in nodes), 60)
say(must(nodes, "rewind", "--world", "w", "--data", a.data))

before = a.tally().get(9, 0)
status, answer = a.call("add", token=guest, id=5)
say("a player calls:", status, answer)
assert status not in (0, 200), "the world is not paused"
runs = a.tally().get(9, 0) - before
verdict(runs, f"the paused world refused a player's call, and `connect` left its trace {runs} times")
