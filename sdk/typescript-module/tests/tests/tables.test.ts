import assert from "node:assert/strict";
import { test } from "node:test";
import { seconds } from "@reprise/module";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const ANN = testPlayer(1);

async function filled(half: number): Promise<TestWorld> {
  const world = await TestWorld.start(game);
  assert.equal(await world.call(ANN, game.fill, { half }), (2 * half + 1) ** 2);
  return world;
}

const upTo = (last: number) => Array.from({ length: last }, (_, place) => place + 1);
const logged = async (world: TestWorld) => (await world.logs()).map((line) => line.message);

// The square has the ids 1 to 3 at x = -1, 4 to 6 at x = 0, and 7 to 9 at x = 1.
const EXPECTED: Record<game.Search, number[]> = {
  all: upTo(9),
  backward: [9, 8, 7],
  equal: [4, 5, 6],
  between: [5, 6],
  below: [3, 2, 1],
  box: [4, 5, 7, 8],
  unique: [8, 0],
  first: [7, 0],
  helpers: [3, 6],
  counts: [9, 4, 2],
  composite: [13, 23, 1, 0],
  moving: upTo(9),
  changing: [1, 3, 77, 7, 9],
};

for (const [name, ids] of Object.entries(EXPECTED)) {
  test(`the search "${name}" finds its rows`, async () => {
    assert.deepEqual(await (await filled(1)).call(ANN, game.search, { name }), ids);
  });
}

test("a loop over many batches meets each row once, although it moves them all", async () => {
  const world = await filled(7);

  assert.deepEqual(await world.call(ANN, game.search, { name: "all" }), upTo(225));
  assert.deepEqual(await world.call(ANN, game.search, { name: "moving" }), upTo(225));
});

test("a clash in a unique index can be caught, and is otherwise a refusal", async () => {
  const world = await filled(1);

  const caught = await world.call(ANN, game.clash, { isCaught: true });
  const { kind, message } = await world.fail(ANN, game.clash, { isCaught: false });

  assert.equal(caught, "monster.name");
  assert.deepEqual([kind, message], ["Error", "`monster` already has a row with that name"]);
});

test("timers run when they are due, once or again and again", async () => {
  const world = await TestWorld.start(game);
  await world.call(ANN, game.schedule);

  await world.wait(seconds(3));

  assert.deepEqual(await logged(world), ["bell 1 0", "bell 2 0", "bell 1 0", "bell 1 0"]);
  assert.equal((await world.rows(game.bells)).length, 1);
});

test("a job visits each row once, a slice at a time", async () => {
  const world = await filled(5);
  await world.call(ANN, game.order);

  await world.wait(seconds(1));

  assert.deepEqual(await logged(world), ["paused at 50", "paused at 100", "ended at 121"]);
  assert.ok((await world.rows(game.monsters)).every(({ y }) => Math.abs(y - 1000) <= 5));
  assert.deepEqual(await world.rows(game.marches), []);
});
