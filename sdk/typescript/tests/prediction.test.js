// The parts of prediction and of the clock that need no module and no node.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/clock.ts";
import { Interpolator } from "../src/interpolator.ts";
import { filterOfQuery, filterOfRule } from "../src/prediction/filters.ts";
import { boundsOfSpan, END, EVERYTHING, startingWith } from "../src/prediction/keys.ts";
import { SortedIndex } from "../src/prediction/sorted-index.ts";
import { keyOf } from "../src/wire/values.ts";

const CALLER = "7".repeat(32);
const [owner, zone, x] = [
  { name: "owner", type: { kind: "identity" } },
  { name: "zone", type: { kind: "u8" } },
  { name: "x", type: { kind: "option", inner: { kind: "i16" } } },
];
const table = { name: "unit", visibility: "rule", columns: [owner, zone, x] };

/** The bounds of a scan of the index on (zone, x), from one key to another. */
function scanning(from, to) {
  const key = ([first, second]) =>
    keyOf(second === undefined ? [zone] : [zone, x], { zone: first, x: second });
  const spans = boundsOfSpan([zone, x], { from: key(from), to: key(to) + END });
  return (name) => spans.get(name) ?? EVERYTHING;
}

test("a query covers a scan only if it holds for every row that could be in it", () => {
  for (const [condition, from, to, verdict] of [
    ["zone = 1", [1], [1], true],
    ["zone = 1", [1], [2], undefined],
    ["zone = 1", [2], [3], false],
    ["zone = 1 AND x >= -5", [1, -5], [1, 9], true],
    ["zone = 1 AND x > -5", [1, -5], [1, 9], undefined],
    ["x >= -5", [1, -5], [2, 9], undefined],
    ["x < 5", [1, null], [1, 2], undefined],
    ["NOT x >= 5", [1, null], [1, null], false],
    ["x IS NULL OR x < 5", [1, null], [1, null], true],
    ["NOT (zone BETWEEN 3 AND 4 OR zone = 9)", [0], [2], true],
    ["zone = 2 OR zone = 1 AND x = 3", [2], [2], true],
    ["zone = 1 + 1", [1], [1], undefined],
    ["1 = zone - 1", [1], [1], undefined],
    ["CASE WHEN x = 0 OR zone = 1 OR x = 2 THEN FALSE END", [1], [1], undefined],
    ["zone < 300", [1], [1], undefined],
    ["zone = 1.5", [1], [1], undefined],
    ["zone = '1'::int", [1], [1], undefined],
    ["zone = 1 AND x IN (SELECT x FROM unit WHERE zone = 1 OR zone = 2)", [1], [1], undefined],
    ["x BETWEEN (SELECT 1) AND (SELECT 2) OR zone = 1", [1], [1], true],
  ]) {
    const { matches } = filterOfQuery(`SELECT * FROM unit WHERE ${condition}`, table, CALLER);
    assert.equal(matches(scanning(from, to)), verdict, condition);
  }
});

test("a rule covers only the rows that it is sure to show to the caller", () => {
  const ownedBy = (who) => (name) =>
    name === "owner" ? startingWith(keyOf([owner], { owner: who })) : EVERYTHING;
  const verdicts = (rule) =>
    [CALLER, "8".repeat(32)].map((who) => filterOfRule({ ...table, rule }, CALLER)(ownedBy(who)));

  const admin = "1".padStart(32, "0");
  assert.equal(filterOfRule({ ...table, rule: "owner = :caller" }, admin)(ownedBy(CALLER)), true);
  assert.deepEqual(verdicts(":caller = owner"), [true, false]);
  assert.deepEqual(verdicts("owner = :caller AND zone <> 1"), [undefined, false]);
  assert.deepEqual(verdicts("owner = :caller OR :caller IN (SELECT a FROM b)"), [true, undefined]);
  assert.equal(filterOfRule({ ...table, visibility: "private" }, CALLER)(ownedBy(CALLER)), false);
});

test("an index of many blocks scans as a sorted list does, through any changes", () => {
  let state = 1;
  const below = (end) => (state = (state * 48271) % 0x7fffffff) % end;
  const rows = new Map(Array.from({ length: 600 }, (_, id) => [`${id}.`, { zone: below(256) }]));
  const index = new SortedIndex([zone], rows);
  for (let step = 0; step < 30_000; step++) {
    // The table grows to thousands of rows, and is then nearly emptied.
    const [key, row] = [`${below(3000)}.`, step < 8000 ? { zone: below(256) } : undefined];
    index.replace(key, rows.get(key), row);
    if (row) rows.set(key, row);
    else rows.delete(key);
    if (step % 100 > 0) continue;

    const [from, to] = [below(256), below(258)].map((it) => String.fromCharCode(it));
    const all = Array.from(rows, ([key, row]) => index.entryOf(key, row).sortKey).sort();
    const wanted = all.filter((it) => from <= it && it < to);
    const scan = (isBackward) =>
      Array.from(index.scan({ from, to }, isBackward), (it) => it.sortKey);
    assert.deepEqual([scan(false), scan(true).reverse()], [wanted, wanted]);
  }
});

test("the clock follows the least late update, and bad times are refused", (context) => {
  let now = 0;
  performance.now = () => now;
  context.after(() => delete performance.now);
  const clock = new Clock(() => 100);
  assert.equal(clock.now(), undefined);

  for (const [stepMs, cameAt] of [
    [5000, 30],
    [50, 50],
    [50, 190],
  ])
    clock.stepped(stepMs, (now = cameAt));
  assert.deepEqual(
    [clock.updatedAt, clock.renderTime(40), clock.now()].map(Math.round),
    [5100, 5149, 5239],
  );

  const trail = new Interpolator(100);
  for (const misuse of [
    () => clock.renderTime(),
    () => trail.push(5n, 0),
    () => trail.at(NaN),
    () => new Interpolator(-1),
  ]) {
    assert.throws(misuse, { code: "bad_arguments", message: /must be a number of milliseconds/ });
  }
});
