"""B9912: a repeating job's reducer takes a slice of another job in the same table, and then its own. Each visit counts itself in its job's row.

In the control it takes only its own.
"""
from scene import *

SLICES = ["paydays.sweep(paydays.get(2)!, purses, 2, count(2));", "paydays.sweep(job, purses, 100, count(1));"]
MODULE = """import { reducer, t, table, timer } from "@reprise/module";
export const purses = table("purse", { columns: { id: t.u32 }, key: "id" });
export const paydays = table("payday", { columns: { id: t.u8, due: t.timestamp, every: t.duration, cursor: t.bytes, paid: t.u32 }, key: "id", due: "due", every: "every", cursor: "cursor" });
const count = (id: number) => () => { const it = paydays.get(id)!; paydays.update({ ...it, paid: it.paid + 1 }); };
export const go = timer(paydays, (tx, job) => { if (job.id == 1) { %s } });
export const start = reducer({ run: (tx) => {
  for (let id = 0; id < 9; id++) purses.insert({ id });
  const job = { every: 3600_000_000n, cursor: new Uint8Array(), paid: 0 };
  paydays.insert({ ...job, id: 1, due: tx.time });
  paydays.insert({ ...job, id: 2, due: tx.time + job.every });
} });
""" % " ".join(SLICES[1:] if CONTROL else SLICES)
with Cluster(1) as cluster:
    cluster.publish(MODULE)
    assert cluster.http("POST", "/v1/worlds/w/call/start", b"{}")[0] == 200
    time.sleep(2)
    jobs = cluster.rows("SELECT id, paid FROM payday ORDER BY id")
    verdict(jobs[0]["paid"] != 9, f"the first job has made nine visits, and the rows are {jobs}")
