"""B3103: calls in a hub ship gold to a match, each by a timer that fires once. The match expires between two deliveries.

With --control, the calls send at once.
"""
import time

from scene import module_with, rig, rows

SHIPS = """
export const ships = table("ship", { columns: { id: t.u64, to: t.string, due: t.timestamp }, key: "id", auto: "id", due: "due" });
export const sail = timer(ships, (_tx, { to }) => {
  const n = Number(sent.count()) + 1;
  add(0, -1);
  sent.insert({ n, dest: to, fate: "", why: "" });
  ferry(to, { n, bad: false });
});
export const load = reducer({ args: { to: t.string, bad: t.bool }, run(tx, { to }) { ships.insert({ to, due: tx.time + 100_000n }); } });
"""


def story(cluster):
    a, _, _ = rig.played(cluster)
    cluster.must("publish", module_with(cluster, "ships", SHIPS), "--world", "hub")
    cluster.must("messages", "accept", "hub", "--world", "bank")
    cluster.must("world", "template", "bank", "--expire-after", 8)
    cluster.must("world", "match", "bank", "one")
    for _ in range(50):
        rig.need(a.call("hub", "pay" if rig.CONTROL else "load", to="bank--one", bad=False)[0] == 200, "no call")
        time.sleep(0.5)
    fates = [it["fate"] for it in rows(a, "SELECT fate FROM sent", "hub")]
    is_gone = "bank--one" not in rig.need(cluster.voters(), "no list")
    return is_gone, f"{fates.count('Delivered')} of 50 coins were delivered, two a second, and the match {'has expired with them' if is_gone else 'is there'}"


rig.isolate()
rig.run(story)
