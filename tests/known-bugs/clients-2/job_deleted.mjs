// A visit deletes its repeating job's row, to stop the repeats, in the first of three slices. The control does it in the last.
import { build, call, cluster, isControl, publish, sleep, sql, text, verdict } from "./rig.mjs";

const source = `import { reducer, t, table, timer } from "@reprise/module";
const purses = table("purse", { columns: { id: t.u32, gold: t.u32 }, key: "id" });
const paydays = table("payday", {
  columns: { id: t.u8, due: t.timestamp, every: t.duration, cursor: t.bytes },
  key: "id", due: "due", every: "every", cursor: "cursor",
});
export const begin = reducer({ run(tx) {
  for (let id = 0; id < 25; id++) purses.insert({ id, gold: 0 });
  paydays.insert({ id: 0, due: tx.time, every: 300_000n, cursor: new Uint8Array() });
} });
export const pay = timer(paydays, (tx, job) => void paydays.sweep(job, purses, 10, (it) => {
  purses.update({ ...it, gold: it.gold + 10 });
  if (it.id === ${isControl ? 22 : 2}) paydays.delete(job.id);
}));`;
const [, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
await call("begin");
await sleep(3000);
const jobs = (await sql("SELECT id FROM payday")).length;
verdict(jobs > 0, `the job was deleted in its first sweep. Jobs left: ${jobs}. The most gold: ${text(await sql("SELECT MAX(gold) FROM purse"))}`);
