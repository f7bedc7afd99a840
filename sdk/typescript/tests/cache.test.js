// What the conformance suite cannot reach, since its players all have bindings.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Cache } from "../src/cache.ts";
import { Signal } from "../src/signal.ts";

function schemaWith(...variants) {
  const id = { name: "id", type: { kind: "u8" } };
  const columns = [id, { name: "kind", type: { kind: "enum", fields: variants } }];
  const indexes = [{ name: "key", columns: [id], unique: true }];
  return {
    tables: [{ name: "item", kind: "rows", visibility: "public", columns, indexes }],
    reducers: [],
  };
}

test("cached values of an enum take its new form when it gets its first payload", () => {
  const ore = { name: "Ore", type: { kind: "struct", fields: [] } };
  const cache = new Cache();
  cache.schema = schemaWith(ore);
  const [query, length, putOfTwoBytes] = [0, 3, 8];
  cache.update([], [[query, 0, "items"]], Uint8Array.of(query, length, putOfTwoBytes, 7, 0));
  assert.deepEqual([...cache.table("item").rows.values()], [{ id: 7, kind: "Ore" }]);
  cache.announce();

  cache.carryOver(schemaWith(ore, { name: "Gem", type: { kind: "u8" } }), [[]]);

  assert.deepEqual([...cache.table("item").rows.values()], [{ id: 7, kind: { tag: "Ore" } }]);
});

test("a callback that was added twice is removed once by each unsubscribe", () => {
  const [signal, heard] = [new Signal(), []];
  const hear = (word) => heard.push(word);
  signal.add(hear);

  signal.add(hear)();
  signal.emit("hello");

  assert.deepEqual(heard, ["hello"]);
});
