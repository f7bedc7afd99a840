// A release gives `every` to a new optional column, which is empty in each timer. The control just takes `every` away.
import { build, call, cluster, isControl, publish, reprise, sleep, sql, verdict } from "./rig.mjs";

const source = (columns, every) => `import { reducer, t, table, timer } from "@reprise/module";
const rents = table("rent", { columns: { id: t.u8, due: t.timestamp, gap: t.duration${columns} }, key: "id", due: "due"${every} });
export const begin = reducer({ run(tx) { for (let id = 0; id < 5; id++) rents.insert({ id, due: tx.time, gap: 300_000n }); } });
export const collect = timer(rents, () => {});`;
const [, first] = await Promise.all([cluster(), build(source("", ', every: "gap"'))]);
const second = await build(source(", period: t.option(t.duration)", isControl ? "" : ', every: "period"'));
await publish(first);
await call("begin");
console.log((await reprise(["publish", second, "--world", "game"])).all);
await sleep(2000);
const left = (await sql("SELECT id FROM rent")).length;
verdict(left < 5, `after a publish without --destroy, ${left} of 5 repeating timers are left`);
