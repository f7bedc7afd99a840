import assert from "node:assert/strict";
import { test } from "node:test";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import * as bank from "../src/index.js";

const ANN = testPlayer(1);

async function bankWithTwoAccounts(balance: bigint): Promise<TestWorld> {
  const world = await TestWorld.start(bank);
  await world.call(ANN, bank.open, { first: 0, count: 2, balance });
  return world;
}

const balances = async (world: TestWorld) =>
  (await world.rows(bank.account)).map((it) => it.balance);

test("a transfer moves money that the payer has", async () => {
  const world = await bankWithTwoAccounts(100n);

  await world.call(ANN, bank.transfer, { from: 0, to: 1, amount: 70n });
  const failure = await world.fail(ANN, bank.transfer, { from: 0, to: 1, amount: 70n });

  assert.equal(failure.message, "not enough money");
  assert.deepEqual(await balances(world), [30n, 170n]);
  await world.checkInvariants();
});

test("a balance that would overflow undoes the whole transfer", async () => {
  const most = 2n ** 63n - 1n;
  const world = await bankWithTwoAccounts(most);

  const failure = await world.fail(ANN, bank.transfer, { from: 0, to: 1, amount: 1n });

  assert.match(failure.message, /`account.balance` must be a bigint .* at src\/index.ts:\d+$/);
  assert.deepEqual(await balances(world), [most, most]);
});
