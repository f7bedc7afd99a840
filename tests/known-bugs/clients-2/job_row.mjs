// A repeating job's reducer counts its rounds in the job's own row, and ends the repeats at the third. Then it sweeps
// a table that fits one slice. The control writes the row after the sweep.
import { build, call, cluster, isControl, publish, sleep, sql, text, verdict } from "./rig.mjs";

const count = `const round = job.round + 1; paydays.update({ ...paydays.get(job.id), round, every: round < 3 ? job.every : null });`;
const sweep = `paydays.sweep(job, purses, 100, (it) => purses.update({ ...it, gold: it.gold + 10 }));`;
const source = `import { reducer, t, table, timer } from "@reprise/module";
const purses = table("purse", { columns: { id: t.u32, gold: t.u32 }, key: "id" });
const paydays = table("payday", {
  columns: { id: t.u8, due: t.timestamp, every: t.option(t.duration), cursor: t.bytes, round: t.u32 },
  key: "id", due: "due", every: "every", cursor: "cursor",
});
export const begin = reducer({ run(tx) {
  purses.insert({ id: 1, gold: 0 });
  paydays.insert({ id: 0, due: tx.time, every: 300_000n, cursor: new Uint8Array(), round: 0 });
} });
export const pay = timer(paydays, (tx, job) => { if (job.round === 3) return; ${isControl ? sweep + count : count + sweep} });`;
const [, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
await call("begin");
await sleep(4000);
const gold = text(await sql("SELECT gold FROM purse")).match(/\d+/)[0];
verdict(gold !== "30", `three paydays should give 30 gold. The purse has ${gold}, and the job's rounds are ${text(await sql("SELECT round FROM payday"))}`);
