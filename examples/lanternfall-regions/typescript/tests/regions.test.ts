import assert from "node:assert/strict";
import { test } from "node:test";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const ADA = testPlayer(1);

async function region(name: string): Promise<TestWorld> {
  const world = await TestWorld.named(name, game);
  await world.setSetting("routes", "ember,frost");
  await world.setSetting("shop_url", "https://pay.example/charges");
  await world.addSecret("shop_key");
  if (name === "ember") await world.call(ADA, game.enter, { name: "Ada", x: 4, y: 4 });
  return world;
}

/** The gold and the number of lanterns in a region, whose books must balance. */
async function wealth(world: TestWorld): Promise<[bigint, number]> {
  await world.checkInvariants();
  const gold = (await world.rows(game.purses)).reduce((sum, it) => sum + it.gold, 0n);
  return [gold, (await world.rows(game.items)).length];
}

test("belongings cross whole or come back whole", async () => {
  const [ember, frost] = [await region("ember"), await region("frost")];
  await ember.call(ADA, game.gather, { vein: 0n });
  await ember.call(ADA, game.craft);
  const afterCrossing = async () => {
    await ember.call(ADA, game.cross, { region: "frost" });
    await TestWorld.deliver(ember, frost);
    return [...(await wealth(ember)), ...(await wealth(frost))];
  };

  assert.deepEqual(await afterCrossing(), [1000n, 1, 0n, 0]);
  await frost.accept("ember");
  assert.deepEqual(await afterCrossing(), [0n, 0, 1000n, 1]);
});

test("a purchase is paid out once, whichever way the service confirms it", async () => {
  for (const answer of [{ status: 200 }, { unknown: "it hung" }]) {
    const ember = await region("ember");
    const id = await ember.call(ADA, game.buy_gold, { card: "card" });

    await ember.answerHttp(answer);
    await ember.webhook(game.payment, `{"region": "ember", "purchase": ${id}, "paid": true}`);

    assert.deepEqual([await wealth(ember), await ember.rows(game.purchases)], [[1500n, 0], []]);
  }
});
