// B2903. The guide's payday repeats, over a table that fits in one slice, and books what it has paid. Under 495c5681 that is 100 each time.
// In the control the reducer sets the total back itself, which is the step that the changelog lacks.
import { build, cannot, cluster, isControl, publish, sql, until, verdict } from "../clients-1/rig.mjs";

const source = `import { onInit, seconds, t, table, timer } from "@reprise/module";
export const purses = table("purse", { columns: { id: t.u32, gold: t.u32 }, key: "id" });
export const ledger = table("ledger", { columns: { id: t.u32, paid: t.u32 }, key: "id", auto: "id" });
export const paydays = table("payday", {
  columns: { id: t.u8, due: t.timestamp, every: t.duration, cursor: t.bytes, paid: t.u32 },
  key: "id", due: "due", every: "every", cursor: "cursor",
});
export const init = onInit((tx) => {
  for (let id = 0; id < 10; id++) purses.insert({ id, gold: 0 });
  paydays.insert({ id: 1, due: tx.time, every: seconds(0.5), cursor: new Uint8Array(), paid: 0 });
});
export const pay_everyone = timer(paydays, (tx, payday) => {
  const hasEnded = paydays.sweep(payday, purses, 100, (purse) => {
    purses.update({ ...purse, gold: purse.gold + 10 });
    payday.paid += 10;
  });
  if (hasEnded) ledger.insert({ paid: payday.paid });
  if (hasEnded && ${isControl}) paydays.update({ ...payday, paid: 0 });
}, { background: true });`;
const [, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
const booked = async () => (await sql("SELECT paid FROM ledger ORDER BY id LIMIT 4")).map((it) => it.paid);
if (!(await until(async () => (await booked()).length === 4, 30))) cannot("the job did not repeat");
const totals = await booked();
verdict(totals.some((it) => it !== 100), `four paydays of 100 were booked as ${totals.join(", ")}`);
