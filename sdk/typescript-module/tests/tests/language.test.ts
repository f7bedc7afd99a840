import assert from "node:assert/strict";
import { test } from "node:test";
import { OWNER } from "@reprise/module";
import { TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

for (const name of Object.keys(game.CASES)) {
  test(`the case "${name}" gives what it does in Node, for every pair of operands`, async () => {
    const world = await TestWorld.start(game);

    for (let left = 0; game.answers(name, left).length > 0; left++) {
      const found = await world.call(OWNER, game.evaluate, { name, left });

      assert.deepEqual({ left, found }, { left, found: game.answers(name, left) });
    }
  });
}
