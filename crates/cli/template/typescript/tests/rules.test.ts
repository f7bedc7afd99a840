// `reprise test` runs the rules in the same sandbox as a node does. The test chooses who calls and
// the random seed, and time passes only in `world.wait(..)`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const ANN = testPlayer(1);

async function worldWithAnn(seed: number): Promise<TestWorld> {
  const world = await TestWorld.start(game);
  await world.setSeed(seed);
  await world.connect(ANN);
  return world;
}

test("a player walks within the field", async () => {
  const world = await worldWithAnn(1);

  await world.call(ANN, game.walk, { x: 3, y: 4 });
  const failure = await world.fail(ANN, game.walk, { x: 300, y: 4 });

  const [ann] = await world.rows(game.players);
  assert.deepEqual([ann?.x, ann?.y], [3, 4]);
  assert.equal(failure.message, "that is outside the field");
});

test("a player stays until their last connection goes", async () => {
  const world = await worldWithAnn(1);

  await world.connect(ANN);
  await world.disconnect(ANN);

  const [ann] = await world.rows(game.players);
  assert.equal(ann?.connections, 1);
});

test("the seed decides where a player starts", async () => {
  const start = async (seed: number) => (await worldWithAnn(seed)).rows(game.players);

  assert.deepEqual(await start(1), await start(1));
  assert.notDeepEqual(await start(1), await start(2));
});
