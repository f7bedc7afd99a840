// B1906. A job sweeps one guild's range of an index, and pays each member 10. The control sweeps the table, and tests the guild.
import { ask, build, cluster, isControl, publish, sleep, sql, text, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { reducer, t, table, timer } from "@reprise/module";
const purses = table("purse", { columns: { id: t.u32, guild: t.u32, gold: t.u32 }, key: "id", indexes: { guild: "guild" } });
const paydays = table("payday", { columns: { guild: t.u32, due: t.timestamp, cursor: t.bytes }, key: "guild", due: "due", cursor: "cursor" });
export const begin = reducer({ run: (tx) => void paydays.insert({ guild: 2, due: tx.time, cursor: new Uint8Array() }) });
export const pay = timer(paydays, (_, job) => {
  paydays.sweep(job, ${isControl ? "purses" : "purses.by.guild.equal(job.guild)"}, 100, (purse) => {
    ${isControl ? "if (purse.guild === job.guild)" : ""} purses.update({ ...purse, gold: purse.gold + 10 });
  });
});`)]);
await publish(module);
await sql("INSERT INTO purse VALUES (11, 1, 0), (12, 2, 0), (13, 2, 0)");
await ask(nodes[0], "POST", "worlds/game/call/begin");
await sleep(2000);
const gold = text((await sql("SELECT gold FROM purse ORDER BY id")).map((it) => it.gold));
const { count } = await ask(nodes[0], "GET", "worlds/game/failed-timers");
verdict(gold !== (count ? "[0,0,0]" : "[0,10,10]"), `the last two purses are the guild's; the gold is ${gold}, and ${count} timers failed`);
