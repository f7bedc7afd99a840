"""Calls write cold rows and then fail, so the world's rows stay as they are. One client watches a single row.
With the argument `control`, no one does."""
from harness import *

ROWS, row = 300_000, bytes(4) + text(bytes(250))
write = lambda step, then: f"""
    (call $input (i32.const 1000))
    (loop $again
      (i32.store (i32.const 0) (i32.add (i32.load (i32.const 1032)) (i32.mul (local.get $i) (i32.const {step}))))
      (i32.store8 (i32.const 100) (i32.const {step}))
      (drop (call $upsert (i32.const 0) (i32.const 0) (i32.const {len(row)})))
      (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 1000))))
    {then}"""
declare = lambda name: reducer(name, [("first", "u32")], budget_us=10_000)
wasm = module([table("t", [("id", "u32"), ("pad", "bytes")])], [(declare("fill"), write(1, "")), (declare("fail"), write(5, "unreachable"))],
              extra=f"(data (i32.const 0) {quoted(row)})")

with Cluster(1, ["--snapshot-replay-ms=3600000", "--snapshot-log-bytes=1000000000"]) as cluster:
    resident = lambda: int(open(f"/proc/{cluster.nodes[0]['pid']}/statm").read().split()[1]) * resource.getpagesize() >> 20
    cluster.must_publish("w", wasm)
    for first in range(0, ROWS, 1000):
        assert (answer := cluster.call("w", "fill", {"first": first}))[0] == 200, answer
    if sys.argv[1:] != ["control"]:
        watcher = Socket(cluster, "w", cluster.token)
        watcher.send(b"\3\1" + seq([b"\0" + text("SELECT * FROM t WHERE id = 0")]) + b"\0\0")
        watcher.frame()
    before = resident()
    for first in range(0, ROWS, 5000):
        assert "aborted" in str(answer := cluster.call("w", "fail", {"first": first})), answer
    used, grown = cluster.status("w")["used_bytes"] >> 20, resident() - before
assert used > 50, used
verdict(grown > used / 2, f"failed calls grew the node by {grown} MB, in a world of {used} MB")
