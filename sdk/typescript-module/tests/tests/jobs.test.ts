// Jobs that sweep more than once.

import assert from "node:assert/strict";
import { test } from "node:test";
import { seconds, t, table } from "@reprise/module";
import { START, TestWorld } from "@reprise/module/testing";
import { project } from "./project.js";

const purses = table("purse", { columns: { id: t.u8, gold: t.u8 }, key: "id" });
const paydays = table("payday", {
  columns: { id: t.u8, due: t.timestamp, every: t.option(t.duration), cursor: t.bytes, paid: t.u8 },
  key: "id",
});

/** A job pays five purses, and then runs `atEnd`. */
const start = (every: string, sliceRows: number, atEnd = "", { before = "", visit = "" } = {}) =>
  TestWorld.start(
    {},
    project(`const purses = table("purse", { columns: { id: t.u8, gold: t.u8 }, key: "id" });
      const columns = { id: t.u8, due: t.timestamp, every: t.option(t.duration), cursor: t.bytes, paid: t.u8 };
      const paydays = table("payday", { columns, key: "id", due: "due", every: "every", cursor: "cursor" });
      export const init = onInit((tx) => {
        for (let id = 0; id < 5; id++) purses.insert({ id, gold: 0 });
        paydays.insert({ id: 0, due: tx.time, every: ${every}, cursor: new Uint8Array(), paid: 0 });
      });
      export const pay = timer(paydays, (tx, job) => {
        ${before}
        const hasEnded = paydays.sweep(job, purses, ${sliceRows}, (purse) => {
          purses.update({ ...purse, gold: purse.gold + 1 });
          job.paid++;
          ${visit}
        });
        if (hasEnded) { ${atEnd} }
      });`),
  );

const gold = async (world: TestWorld) => (await world.rows(purses)).map((it) => it.gold);

for (const sliceRows of [1, 2, 5, 9]) {
  test(`a repeating job visits every row in each period and does not drift, in slices of ${sliceRows}`, async () => {
    const world = await start("1000000n", sliceRows);

    await world.wait(seconds(2.5));

    assert.deepEqual(await gold(world), [3, 3, 3, 3, 3]);
    const [job] = await world.rows(paydays);
    assert.deepEqual([job?.due, job?.cursor.length, job?.paid], [START + seconds(3), 0, 15]);
  });
}

test("a job that has ended starts from the first row if it is set again", async () => {
  const world = await start("null", 2, "if (job.paid === 5) paydays.insert(job);");

  await world.wait(seconds(1));

  assert.deepEqual([await gold(world), await world.rows(paydays)], [[2, 2, 2, 2, 2], []]);
});

test("a job that takes several slices in one call visits each row once", async () => {
  const pay = "(it) => purses.update({ ...it, gold: it.gold + 1 })";
  const before = `if (paydays.sweep(job, purses, 2, ${pay})) return;`;
  const world = await start("null", 9, "", { before });

  await world.wait(seconds(1));

  assert.deepEqual([await gold(world), await world.rows(paydays)], [[1, 1, 1, 1, 1], []]);
});

test("a repeating job keeps what each of the slices of one call wrote to its row", async () => {
  const count = "() => paydays.update({ ...paydays.get(0), paid: paydays.get(0).paid + 1 })";
  const before = `while (!paydays.sweep(job, purses, 2, ${count})); return;`;
  const world = await start("1000000n", 9, "", { before });

  await world.wait(seconds(0.5));

  const [job] = await world.rows(paydays);
  assert.deepEqual([job?.due, job?.paid], [START + seconds(1), 5]);
});

test("two repeating jobs that one call sweeps each keep what is written to their rows", async () => {
  const count = (id: number) =>
    `() => paydays.update({ ...paydays.get(${id}), paid: paydays.get(${id}).paid + 1 })`;
  const before = `paydays.insert({ ...job, id: 1, due: tx.time + 9000000n, paid: 10 });
    paydays.sweep(paydays.get(1), purses, 9, ${count(1)});
    paydays.sweep(job, purses, 9, ${count(0)});
    return;`;
  const world = await start("1000000n", 9, "", { before });

  await world.wait(seconds(0.5));

  const paid = (await world.rows(paydays)).map((it) => it.paid);
  assert.deepEqual(paid, [5, 15]);
});

test("a repeating job stays if another reducer takes it to its end", async () => {
  const before = `if (job.id === 0) {
    const other = { ...job, id: 1, every: 1000000n };
    while (!paydays.sweep(other, purses, 2, () => {}));
  }
  return;`;
  const world = await start("null", 9, "", { before });

  await world.wait(seconds(0.5));

  assert.equal((await world.rows(paydays)).length, 1);
});

test("a job that is part way through one table cannot go on in another", async () => {
  const before = "if (job.paid > 0) paydays.sweep(job, paydays, 9, () => {});";
  const world = await start("null", 2, "", { before });

  await world.wait(seconds(1));

  assert.deepEqual(await gold(world), [1, 1, 0, 0, 0]);
  assert.match((await world.logs())[0]?.message ?? "", /part way through `purse`, and cannot/);
});

test("a job cannot sweep a range of an index", async () => {
  const world = await start("null", 9, "paydays.sweep(job, purses.by.key.equal(2), 9, () => {});");

  await world.wait(seconds(1));

  assert.match((await world.logs())[0]?.message ?? "", /`sweep` takes a whole table/);
});

for (const sliceRows of [2, 9]) {
  test(`a sweep in slices of ${sliceRows} keeps what its reducer wrote to the job's row`, async () => {
    const before = "if (job.every) paydays.update({ ...paydays.get(0), every: 7000000n });";
    const world = await start("1000000n", sliceRows, "", { before });

    await world.wait(seconds(0.5));

    const [job] = await world.rows(paydays);
    assert.deepEqual([job?.every, job?.paid], [seconds(7), 5]);
  });
}

test("a repeating job that a visit deletes stays deleted", async () => {
  const world = await start("1000000n", 2, "", { visit: "paydays.delete(0);" });

  await world.wait(seconds(3));

  assert.deepEqual([await gold(world), await world.rows(paydays)], [[1, 1, 0, 0, 0], []]);
});
