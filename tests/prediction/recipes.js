// Plays each recipe of `examples/recipes`.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import * as recipes from "../../examples/recipes/client/recipes.js";
import { administer, Interpolator, insist, options, predicted, World } from "./rig.js";

const { until } = recipes;
const arrive = () => World.connect({ ...options, predict: predicted, timestamps: true });
const [admin, ada, bob, eve, joe] = await Promise.all([administer(), ...[1, 2, 3, 4].map(arrive)]);
const order = (name, values) => insist(() => admin.reducer(name)(values));

// A player sees only those nearby, whatever they ask for.
for (const [world, x] of [
  [ada, 0],
  [bob, 51],
])
  await order("spawn", { owner: world.identity, x, y: 0 });
const draw = await recipes.watchBodies(ada, Interpolator);
const across = (world, time) => draw(time).find((it) => it.owner === world.identity)?.x;
assert.equal(across(bob), undefined);
assert.equal((await ada.sql("SELECT * FROM body WHERE x > 0")).rows.length, 0);

// Her own step shows at once, and another's is drawn part of the way.
const step = ada.reducers.walk({ dx: 1, dy: 0 });
assert.deepEqual([across(ada), ada.tables.body.get(ada.identity).x], [1, 0]);
await step;
assert.equal(across(bob), 51);
await sleep(150);
await bob.reducers.walk({ dx: -1, dy: 0 });
await until(ada, () => ada.tables.body.get(bob.identity).x === 50);
const arrivedAt = ada.clock.updatedAt;
assert.deepEqual(
  [100, 50, 0].map((ago) => across(bob, arrivedAt - ago)),
  [51, 50.5, 50],
);

for (const [world, points] of [
  [ada, 5],
  [bob, 9],
  [eve, 7],
])
  await order("award", { owner: world.identity, points });
const ranks = await recipes.watchRanks(ada);
assert.deepEqual([ranks.rank(), ranks.top().map((it) => it.points)], [3, [9, 7, 5]]);
await order("award", { owner: ada.identity, points: 3 });
await until(ada, () => ranks.rank() === 2);
assert.equal((await recipes.watchRanks(joe)).rank(), undefined);

await order("grant", { owner: ada.identity, kind: "ore", count: 2 });
for (const { identity } of [bob, eve])
  await order("grant", { owner: identity, kind: "gold", count: 9 });
for (const price of [7, 4]) await ada.reducers.sell({ kind: "ore", price });
await assert.rejects(ada.reducers.sell({ kind: "ore", price: 1 }), /not enough ore/);
await assert.rejects(joe.reducers.buy({ kind: "ore", most: 9 }), /not enough gold/);
assert.deepEqual((await recipes.watchPrices(bob, "ore"))(), [4, 7]);
const paid = await Promise.all([bob, eve].map((it) => it.reducers.buy({ kind: "ore", most: 9 })));
assert.deepEqual(paid.sort(), [4, 7]);
await assert.rejects(bob.reducers.buy({ kind: "ore", most: 9 }), /sold out/);

void recipes.findRival(eve, 2000);
const keys = await Promise.all([recipes.findRival(ada, 1000), recipes.findRival(bob, 1090)]);
assert.deepEqual([keys[0].length, keys[0], eve.tables.summons.size], [24, keys[1], 0]);

const fail = () => assert.fail("there was a seat");
for (const world of [ada, bob]) await recipes.waitForSeat(world, fail);
const ahead = new Map();
const seated = [];
for (const world of [eve, joe]) {
  seated.push(recipes.waitForSeat(world, (count) => ahead.set(world, count)));
  while (!ahead.has(world)) await sleep(5);
}
assert.deepEqual([...ahead.values()], [0, 1]);
ada.close();
await seated[0];
await until(joe, () => ahead.get(joe) === 0);
bob.close();
await seated[1];

// Eve reloads her page, so her new session begins before her old one ends. She is still to be paired, and has no seat.
const reloaded = await World.connect({ ...options, token: eve.token });
const late = await arrive();
const paired = recipes.findRival(reloaded, 3000);
while ((await admin.sql("SELECT * FROM seeker WHERE rating = 3000")).rows.length === 0)
  await sleep(5);
for (const world of [late, reloaded]) {
  const seat = recipes.waitForSeat(world, (count) => ahead.set(world, count));
  seated.push(seat.then(() => assert.ok(ahead.has(world), "she was let in at once")));
  while (!ahead.has(world)) await sleep(5);
}
eve.close();
await seated[2];
assert.equal((await admin.sql("SELECT * FROM seeker")).rows.length, 1);
assert.equal(await recipes.findRival(late, 3000), await paired);
process.exit();
