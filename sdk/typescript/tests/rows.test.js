// Finding a table's rows by their values.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RowSet } from "../src/rows.ts";
import { parse } from "../src/wire/evolution.ts";

test("a sample's rows are found once they have moved up, and equal ones are both found", () => {
  const rows = new RowSet("zones");
  rows.schema = { columns: parse("{zone: u8}").fields };
  const [first, second] = [{ zone: 1 }, { zone: 2 }];
  const sample = (...places) => {
    for (const place of [0, 1]) rows.replace(`${place}`, places[place]);
    return [...rows.matching({ zone: 2 })].length;
  };

  assert.deepEqual([sample(first, second), sample(second), sample(second, second)], [1, 1, 2]);
});
