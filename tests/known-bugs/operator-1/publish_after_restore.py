"""A keyed publish fails, since its upgrade reducer refuses. The cluster is lost and restored. The same request must fail again.

With `dropped`, the publish is sound, and the world is restored to a moment at which it was under way. Its retry must
not say that the module is live unless it is. The control only restarts the nodes.
"""
from rig import *

cluster, is_dropped = Cluster(), "dropped" in WORDS
cluster.publish("vale")
edits = [("run: () => 1", "run: () => 2")] + [('notes.insert({ text: "upgraded" })', 'ensure(false, "no")')] * (not is_dropped)
wasm = open(module(*edits), "rb").read()
publish = lambda: cluster.ask("POST", "/v1/worlds/vale/publish", wasm, seconds=90, headers={"Idempotency-Key": "release-2"})
say("first:", first := publish())
need(first[0] == (200 if is_dropped else 400), "the first answer is another")
began = cluster.primary("vale").ask("GET", "/v1/worlds/vale/status")[1]["upgrade"]["began"]
cluster.archived("vale")
if CONTROL:
    cluster.lose(); cluster.start()
elif is_dropped:
    cluster.delete("vale")
    need(cluster.show("restore", "--world", "vale", "--at", began)[0] == 0, "the restore failed")
else:
    cluster.lose(); cluster = Cluster()
    need(cluster.show("restore", "--all")[0] == 0, "the restore failed")
say("retry:", retry := publish())
time.sleep(3)
version = cluster.ask("POST", "/v1/worlds/vale/call/version", {})[1]["value"]
verdict(retry[0] == 200 and version != 2, f"the publish of version 2 first got {first[0]}, its retry got {retry}, and the world runs version {version}")
