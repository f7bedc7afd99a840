// A reducer that asks how much of its budget is left.

import assert from "node:assert/strict";
import { test } from "node:test";
import { OWNER, reducer, t } from "@reprise/module";
import { TestWorld } from "@reprise/module/testing";
import { project } from "./project.js";

const toil = reducer({ returns: t.list(t.u32), run: () => [] });

test("a reducer that makes garbage until a tenth of its budget is left commits, and does as much each time", async () => {
  const world = await TestWorld.start(
    { toil },
    project(`export const toil = reducer({ returns: t.list(t.u32), budgetUs: 10_000, run(tx) {
      const [first, kept] = [tx.budgetLeft(), []];
      while (tx.budgetLeft() > 1000) kept.push(JSON.stringify({ kept: kept.length }));
      return [first, kept.length];
    } });`),
  );

  const [first = 0, turns = 0] = await world.call(OWNER, toil);

  assert.ok(first > 9900 && first < 10_000, `${first}`);
  assert.ok(turns > 1000, `${turns}`);
  assert.deepEqual(await world.call(OWNER, toil), [first, turns]);
});
