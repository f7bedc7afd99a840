import assert from "node:assert/strict";
import { test } from "node:test";
import { OWNER } from "@reprise/module";
import { TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const newsOf = async (world: TestWorld) => (await world.rows(game.news)).map((it) => it.text);

test("a message runs in another world, and its sender learns the outcome", async () => {
  const [west, east] = [await TestWorld.named("west", game), await TestWorld.named("east", game)];
  await east.accept("west");

  await west.call(OWNER, game.give, { to: "east", gold: 5 });
  await west.call(OWNER, game.give, { to: "east", gold: 0 });
  await west.call(OWNER, game.give, { to: "north", gold: 1 });
  await TestWorld.deliver(west, east);
  await west.refuseMessages("north");

  assert.deepEqual(await newsOf(east), ["east has 5 from west: für dich"]);
  assert.deepEqual(await newsOf(west), [
    "gave 5",
    "Refused: that is no gift",
    "Refused: there is no world `north`",
  ]);
  assert.deepEqual(await west.failedOutcomes(), []);
});

test("an HTTP call is answered by the test, and a webhook is given its raw request", async () => {
  const world = await TestWorld.start(game);
  await world.setSetting("shop", "https://pay.example/charges");
  assert.match((await world.fail(OWNER, game.charge)).message, /no secret `key`/);
  await world.addSecret("key");

  await world.call(OWNER, game.charge);
  const calls = (await world.httpCalls()).map(({ method, body }) => `${method} ${body}`);
  await world.answerHttp({ status: 200, body: "paid" });
  await world.answerHttp({ unknown: "it hung" });
  await world.webhook(game.refunded, "back", { kind: "refund" });

  assert.deepEqual(calls, ["POST 199", "GET "]);
  assert.deepEqual(await newsOf(world), ["7: paid", "refund back"]);
});
