#!/usr/bin/env python3
"""N27. One copy runs one call differently. The call writes a row and raises an event, and the next call overwrites the row."""
from lib import *

MODULE = """
#[table(public)] pub struct Sign { #[key] id: u32, text: String }
#[event(public)] pub struct Painted { text: String }
#[reducer] pub fn paint(tx: &mut Tx, text: String) -> Result {
    tx.sign().upsert(&Sign { id: 1, text: text.clone() })?;
    tx.emit(&Painted { text });
    Ok(())
}
"""
with Cluster(3) as cluster:
    cluster.publish(cluster.build(MODULE))
    odd = cluster.nodes[2]
    os.kill(odd["pid"], signal.SIGKILL)
    time.sleep(1)
    os.environ["REPRISE_SABOTAGE"] = "split:x"
    cluster.restart(odd)
    for _ in range(120):
        with contextlib.suppress(Closed):
            watcher = Link(cluster.urls[2])
            break
        time.sleep(0.5)
    watcher.subscribe(["SELECT * FROM painted"])

    painter = Link(cluster.urls[0])
    painter.send(painter.call_bytes("paint", "{split:x}") + painter.call_bytes("paint", "plain"))
    assert b"xsplit:x}" in watcher.wait("update")[2], "the copy did not go wrong"
    for _ in range(40):
        painter.call("paint", "plain")
        time.sleep(0.25)
    is_caught = "differs from the majority" in cluster.log(odd)
    verdict(not is_caught, "the copy was caught" if is_caught else "a copy sent its watcher an event that never happened, and 10 s of comparisons did not catch it")
