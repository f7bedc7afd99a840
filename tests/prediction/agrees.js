// With no one else writing, whatever is predicted comes true, whichever part of the world is in the view.

import assert from "node:assert/strict";
import { below, connect, insist, oneOf, place, show } from "./rig.js";

const number = () => below(7) - 3;
const text = () => `'${place(1).name.replaceAll("'", "''").replace("\0", "")}'`;
const COMPARISONS = ["=", "<>", "!=", "<", "<=", ">", ">="];

/** The client can work out which rows these have. */
const TESTS = [
  () => `zone ${oneOf(COMPARISONS)} ${below(4)}`,
  () => `${below(4)} ${oneOf(COMPARISONS)} "zone"`,
  () => `zone ${oneOf(["IN", "not in"])} (${below(4)}, ${below(4)})`,
  () => `c.id ${oneOf(COMPARISONS)} ${below(60)}`,
  () => `x ${oneOf(["", "NOT"])} BETWEEN ${number() - 2} AND ${number() + 2}`,
  () => `x BETWEEN ${-below(4)} AND ${below(6)} AND y BETWEEN ${-below(4)} AND ${below(6)}`,
  () => `x = ${number()} AND y >= ${number() - 2}`,
  () => `name ${oneOf(COMPARISONS)} ${text()}`,
  () => `mark IS ${oneOf(["", "NOT"])} NULL`,
  () => `mark ${oneOf(COMPARISONS)} ${below(3)}`,
];

function condition(depth = 0) {
  const inner = () => condition(depth + 1);
  const forms = [
    () => `NOT (${inner()})`,
    () => `(${inner()} OR ${inner()})`,
    () => `${inner()} and ${inner()}`,
  ];
  return (depth < 2 && below(3) === 0 ? oneOf(forms) : oneOf(TESTS))();
}

/** It cannot for these. */
const OPAQUE = [
  "SELECT * FROM cell ORDER BY id LIMIT 5",
  "SELECT * FROM cell WHERE zone = 1 ORDER BY id DESC LIMIT 2",
  "SELECT * FROM cell WHERE name LIKE 'a%'",
  "SELECT * FROM cell WHERE zone = 1 AND x < y",
  "SELECT * FROM cell WHERE zone IN (SELECT zone FROM note WHERE id < 4)",
  "SELECT * FROM cell WHERE zone = 1 -- OR zone = 2",
  "SELECT * FROM cell WHERE zone = 1 /* OR zone = 2 */",
  "SELECT c.* FROM cell c JOIN note n ON n.id = c.id WHERE n.zone = 1",
  "SELECT id, zone FROM cell",
];

const world = await connect();
const { cell, note, wallet } = world.tables;
let corrections = 0;
wallet.predicted.onUpdate(() => corrections++);
await insist(() => world.subscribe(wallet));
for (let made = 0; made < 150; made++)
  await world.reducers.put.attempt({ ...place(1), how: oneOf([2, 4]) });

const [judged, KINDS] = [new Map(), 5 + 12];
// Some kinds of read need the whole table in view, and by chance 150 rounds may have none of those.
for (let round = 0; round < (judged.size < KINDS ? 600 : 150); round++) {
  const queries = Array.from(
    { length: 1 + below(4) },
    () => `SELECT * FROM cell c WHERE ${condition()}`,
  );
  if (below(8) === 0) queries.push(String(cell));
  const opaque = below(3) === 0 ? [oneOf(OPAQUE)] : [];
  await insist(() => world.setView([wallet, note, ...queries, ...opaque]));
  const shown = [
    wallet,
    note,
    ...(opaque[0] ? [] : [cell]),
    ...queries.map((it) => world.result(it)),
  ];

  for (let batch = 0; batch < 8; batch++) {
    const [cached, before] = [shown.map(show), world.prediction.predicted];
    const calls = Array.from({ length: 1 + below(2) * below(4) }, () =>
      below(3) === 0 ? ["put", place(5)] : ["survey", place(12)],
    );
    const verdicts = calls.map(([name, values]) => world.reducers[name].attempt(values));
    const [foreseen, isWhole] = [
      shown.map((it) => show(it.predicted)),
      world.prediction.predicted - before === calls.length,
    ];
    assert.deepEqual(shown.map(show), cached, "the cache is left alone");

    corrections = 0;
    const outcomes = (await Promise.all(verdicts)).map((it) => it.outcome);
    assert.equal(world.prediction.rows, 0);
    assert.deepEqual(
      shown.map((it) => show(it.predicted)),
      shown.map(show),
    );
    if (!isWhole || outcomes.some((it) => it !== "committed")) continue;
    const story = JSON.stringify({ queries, opaque, calls });
    assert.deepEqual(shown.map(show), foreseen, story);
    assert.equal(corrections, 0, story);
    for (const [name, { how }] of calls) judged.set(`${name} ${how}`, story);
  }
}
assert.equal(judged.size, KINDS, `only these were ever predicted: ${[...judged.keys()]}`);
assert.ok(world.prediction.unpredicted.get("survey: read `cell` outside the view") > 100);
assert.ok(world.prediction.unpredicted.get("survey: read `note` outside the view") > 0);
process.exit();
