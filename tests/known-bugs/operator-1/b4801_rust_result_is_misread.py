"""B4801: a Rust client reads a live sum of 150 as 2^63 + 150 once its column has grown from u32 to i64. --control grows it to u64."""
import time

from rig import CONTROL, Cluster, module, verdict
from rust_client import start


def edition(kind):
    return module(("columns: { id: t.u32, gold: t.i32 }", f"columns: {{ id: t.u32, gold: t.{kind} }}"))


cluster = Cluster(archive=None)
cluster.publish("vale", wasm=edition("u32"))
cluster.must("sql", "INSERT INTO item VALUES (1, 100), (2, 50)", "--world", "vale")
finish = start(cluster, """const SQL: &str = "SELECT SUM(gold) AS total FROM item";
    let total = || client.read(|core| core.cache().result(SQL)?.rows::<(Option<u64>,)>().ok()?[0].0);
    client.subscribe([SQL]).await.unwrap();
    assert_eq!(total().await, Ok(Some(150)));
    pause().await;
    println!("{}", total().await.ok().flatten().unwrap_or(0));""")
cluster.publish("vale", wasm=edition("u64" if CONTROL else "i64"))
time.sleep(3)
found = finish()
verdict(found not in ("150", "0"), f"the sum is 150, and the client reads {found} with no error")
