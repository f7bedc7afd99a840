// A prediction that cannot know shows nothing and says why, and its call goes on as usual.

import assert from "node:assert/strict";
import { administer, connect, insist, options, predicted, Wire, World } from "./rig.js";

const world = await connect();
const { wallet, ticket } = world.tables;
const trace = (table) => table.get(world.identity)?.trace;

// That there is no wallet is known only once a query would have shown one.
const unseen = world.reducers.earn.attempt({ coins: 0, fails: true });
assert.deepEqual([...world.prediction.unpredicted], [["earn: read `wallet` outside the view", 1]]);
await unseen;
await insist(() => world.subscribe(wallet, ticket));

for (const [how, reason, outcome] of [
  ["roll", /drew a random number/, "committed"],
  ["draw", /drew an `auto` key of `ticket`/, "committed"],
  ["peek", /read `vault` outside the view/, "committed"],
  ["budget", /asked for its budget/, "committed"],
  ["spin", /ran for too long/, "failed"],
  ["panic", /panicked: .*astray/, "failed"],
]) {
  const before = trace(wallet);
  const verdict = world.reducers.stray.attempt({ how });
  assert.match([...world.prediction.unpredicted.keys()].at(-1), reason);
  assert.deepEqual([world.prediction.rows, trace(wallet.predicted)], [0, before]);
  assert.ok([outcome, "refused"].includes((await verdict).outcome));

  // Nothing is left in memory by a call that was stopped, or by one that ended.
  for (const next of ["stay", "grow", "stay"]) {
    const verdict = world.reducers.stray.attempt({ how: next });
    const foreseen = trace(wallet.predicted);
    assert.notEqual(foreseen, trace(wallet));
    if ((await verdict).outcome === "committed") assert.equal(trace(wallet), foreseen);
  }
}

await world.reducers.open_vault.attempt({ word: "please" });
assert.equal(world.prediction.unpredicted.get("open_vault: is not marked `predict`"), 1);
const { calls, predicted: count } = world.prediction;
assert.deepEqual([calls, count], [26, 18]);

// A call that a callback makes is predicted after the one that it hears of, and not before.
const coins = [];
wallet.predicted.onUpdate((row) => {
  coins.push(row.coins);
  if (coins.length === 1) verdicts.push(world.reducers.earn.attempt({ coins: 10, fails: false }));
});
const verdicts = [];
verdicts.push(world.reducers.earn.attempt({ coins: 1, fails: false }));
await Promise.resolve();
assert.deepEqual(coins, [1, 11]);
await Promise.all(verdicts);

// So many calls are predicted, and no more. Closing settles them.
const many = Array.from({ length: 70 }, () =>
  world.reducers.earn.attempt({ coins: 1, fails: false }),
);
assert.equal(world.prediction.unpredicted.get("earn: was behind too many unsettled calls"), 6);
world.close();
await Promise.all(many);
assert.deepEqual([world.prediction.rows, [...wallet.predicted]], [0, [...wallet]]);

for (const [predict, code, words] of [
  [true, "bad_arguments", /`predict` must be the default export of `predicted.js`/],
  [{ default: predicted }, "bad_arguments", /`predict` must be/],
  [() => "text", "bad_module", /could not be compiled/],
  [() => predicted().slice(0, 1000), "bad_module", /could not be compiled/],
  [() => Uint8Array.of(0, 97, 115, 109, 1, 0, 0, 0), "bad_module", /not a module for clients/],
  [() => predicted().fill(9, -1), "bad_module", /another release's client/],
]) {
  await assert.rejects(World.connect({ ...options, predict }), { code, message: words });
}

// A call that is in doubt when its link breaks is shown once and stays, whether or not it had run.
const [wire, admin] = [new Wire(), await administer()];
const far = await connect(wire);
await insist(() => far.reducers.earn({ coins: 0, fails: false }));
await insist(() => far.subscribe(far.tables.wallet, far.tables.cell));
const steps = [];
far.tables.wallet.predicted.onUpdate((row, before) => steps.push(row.coins - before.coins));
for (const hasRun of [true, false]) {
  [wire.isMute, steps.length] = [!hasRun, 0];
  wire.hold();
  const verdict = far.reducers.earn.attempt({ coins: 5, fails: false });
  const earned = `SELECT * FROM wallet WHERE owner = '${far.identity}' AND coins = 5`;
  while ((await insist(() => admin.sql(earned))).rows.length === 0);
  wire.cut();
  assert.deepEqual([(await verdict).outcome, steps], ["committed", [5]]);
}

// A game that writes to a row that it was shown does not end its client.
const cell = { how: 2, id: 1, name: "", zone: 1, x: 0, y: 0 };
await insist(() => far.reducers.put(cell));
await insist(() => far.reducers.survey({ ...cell, how: 4 }));
far.tables.cell.get(1).x += 0.5;
await insist(() => far.reducers.put({ ...cell, x: 2 }));
assert.equal(far.tables.cell.predicted.get(1).x, 2);

const plain = await World.connect(options);
await insist(() => plain.subscribe(plain.tables.wallet));
await insist(() => plain.reducers.earn({ coins: 3, fails: false }));
assert.deepEqual(
  [plain.prediction, plain.tables.wallet.predicted.get(plain.identity).coins],
  [undefined, 3],
);
process.exit();
