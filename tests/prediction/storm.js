// Three players make calls at random, through cut links, failovers, rejections and publishes.
//
// Whenever a player's calls have settled, their layer is empty. And no call is ever shown twice.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { ask, below, connect, insist, oneOf, place, show, Wire } from "./rig.js";

const outcomes = new Map();
let [isOver, checks] = [false, 0];

/** Keeps a copy of some rows by their callbacks alone. */
function follow(rows) {
  const copy = new Set(rows);
  rows.onInsert((row) => copy.add(row));
  rows.onUpdate((row, before) => assert.ok(copy.delete(before) && copy.add(row)));
  rows.onDelete((row) => assert.ok(copy.delete(row)));
  return copy;
}

async function play(wire, world) {
  const { cell, note, wallet } = world.tables;
  const zone = "SELECT * FROM cell WHERE zone = 1";
  const shown = [cell, note, wallet, world.result(zone)];
  const copies = shown.map((it) => follow(it.predicted));
  await insist(() => world.setView([cell, note, wallet, zone]));

  let [unsettled, offered] = [0, 0];
  wallet.predicted.onUpdate(({ coins }) => assert.ok(coins <= offered, `${coins} of ${offered}`));
  async function call(name, values, options) {
    const coins = values.fails === false ? values.coins : 0;
    [unsettled, offered] = [unsettled + 1, offered + coins];
    const { outcome } = await world.reducers[name].attempt(values, options);
    outcomes.set(outcome, (outcomes.get(outcome) ?? 0) + 1);
    if (--unsettled > 0) return;
    checks++;
    assert.equal(world.prediction.rows, 0);
    assert.deepEqual(
      shown.map((it) => show(it.predicted)),
      shown.map(show),
    );
    assert.deepEqual(copies.map(show), shown.map(show));
  }
  const moves = [
    () => call("earn", { coins: 1, fails: false }),
    () => call("earn", { coins: 1, fails: false }),
    () => call("earn", { coins: 1000, fails: true }),
    () => call("put", place(5)),
    () => call("put", place(5), { timeoutMs: below(3) }),
    () => call("put", { id: "wrong" }),
    () => call("survey", place(12)),
    () => call("stray", { how: oneOf(["roll", "stay"]) }),
    () => call("open_vault", { word: "please" }),
    () => world.setView([wallet, zone, ...oneOf([[], [cell, note]])]).catch(() => {}),
  ];
  while (!isOver) {
    const fate = below(8);
    if (fate < 2) wire.hold();
    const made = [];
    for (let count = 1 + below(6); count > 0; count--) {
      made.push(oneOf(moves)());
      if (below(2)) await sleep(below(15));
    }
    if (fate === 0) wire.cut();
    else await wire.release();
    if (below(3) > 0) await Promise.all(made);
  }
  await call("earn", { coins: 1, fails: false });
  return world.prediction;
}

async function progress() {
  for (const goal = checks + 30; checks < goal;) await sleep(10);
}

const wires = [new Wire(), new Wire(), new Wire()];
const worlds = await Promise.all(wires.map(connect));
const players = worlds.map((world, place) => play(wires[place], world));
for (const wish of [
  "kill the primary",
  "start it again",
  "publish the other language",
  "kill the primary",
  "start it again",
  "publish another column",
]) {
  await progress();
  await ask(wish);
}
await progress();
isOver = true;

const reports = await Promise.all(players);
assert.ok(reports.every((it) => it.predicted > 50 && it.rows === 0));
const outdated = "put: used `cell`, which has changed since the bindings were written";
assert.ok(reports.some((it) => it.unpredicted.has(outdated)));
assert.deepEqual([...outcomes.keys()].sort(), ["committed", "failed", "refused", "unknown"]);
process.exit();
