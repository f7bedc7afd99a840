"""B4802: a Rust client's `call` of 50 commits as -2^63 + 50 once the parameter has changed from u64 to i64. --control leaves it.

With `literal` nothing is published, and the id is written as `1`, which Rust takes for an i32. --control writes `1_u32`.
"""
import time

from rig import CONTROL, WORDS, Cluster, module, verdict
from rust_client import start


def edition(kind):
    return module(("columns: { id: t.u32, gold: t.i32 }", "columns: { id: t.u32, gold: t.i64 }"),
                  ("args: { id: t.u32, gold: t.i32 }", f"args: {{ id: t.u32, gold: t.{kind} }}"))


cluster = Cluster(archive=None)
cluster.publish("vale", wasm=edition("u64"))
finish = start(cluster, f"""pause().await;
    println!("{{}}", client.call("put", &({"1" if WORDS and not CONTROL else "1_u32"}, 50_u64)).await);""")
if not (WORDS or CONTROL):
    cluster.must("publish", edition("i64"), "--world", "vale", "--break-clients")
    time.sleep(1)
outcome, rows = finish(), cluster.rows("vale", "SELECT * FROM item")
verdict(rows not in ([], [{"id": 1, "gold": 50}]), f"put(1, 50) is {outcome}, and the table has {rows}")
