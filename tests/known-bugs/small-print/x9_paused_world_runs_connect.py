"""X9. A world that `reprise rewind` has paused still runs `connect` for a player's HTTP call. If the poison is in `connect`, it stops again.

Only a debug build can be poisoned, and only through a call's arguments, so here `connect` shows that it ran by refusing.
"""
from rig import *

wasm = module(("if let Some(session) = tx.session()", 'ensure!(tx.session().is_some(), "connect ran"); if let Some(session) = tx.session()'),
              ("/*MORE*/", "#[reducer] pub fn note(_tx: &mut Tx, text: String) -> Result { drop(text); Ok(()) }"))
nodes = cluster(env={"REPRISE_SABOTAGE": "panic"}); world(nodes, accounts=10, wasm=wasm)
a = nodes[0]
guest = a.ask("POST", "/v1/guest")[1]["token"]
a.call("note", text="{panic}")
assert until(lambda: all(it.status().get("stop") for it in nodes), 60)
say(must(nodes, "rewind", "--world", "w", "--data", a.data))

assert "paused" in str(a.call("add", id=5)), "the world is not paused"
answer = a.call("add", token=guest, id=5)
verdict("connect ran" in str(answer), f"a player's call to the paused world gets {answer}")
