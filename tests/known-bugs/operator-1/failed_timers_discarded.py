"""1,400 timers of 50 kB fail, and are retried once the cause is mended. All must then ring.
In the control they are small, so that their room does not fill.
"""
from rig import *

COUNT = 1400
cluster = Cluster(count=1, archive=None)
cluster.publish("vale", wasm=module(
    ("n: t.u32, due: t.timestamp", "n: t.u32, load: t.string, due: t.timestamp"),
    ("after: t.u32 }, run(tx, { n, after }) { alarms.insert({ n,", "after: t.u32, load: t.string }, budgetUs: 10_000, run(tx, { n, after, load }) { alarms.insert({ n, load,"),
    ("!items.get(n)", "!items.get(0)"),
))
cluster.call("vale", "put", id=0, gold=0)
[cluster.call("vale", "later", n=it, after=0, load="x" * (50 if CONTROL else 50_000)) for it in range(COUNT)]
have_fired = lambda: cluster.rows("vale", "SELECT * FROM alarm LIMIT 1") == []
need(until(have_fired) and cluster.notes("vale") == [], "the timers have not failed")
cluster.must("sql", "DELETE FROM item", "--world", "vale")
say(cluster.must("timers", "retry", "--table", "alarm", "--world", "vale")[-300:])
need(until(have_fired), "the timers have not fired again")
verdict((rang := len(cluster.notes("vale"))) < COUNT, f"only {rang} of {COUNT} failed timers rang when they were retried")
