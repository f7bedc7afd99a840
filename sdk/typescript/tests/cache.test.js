// What the conformance suite does not reach, and what needs no node.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Cache } from "../src/cache.ts";
import { valueText } from "../src/matching.ts";
import { Signal } from "../src/signal.ts";
import { Writer } from "../src/wire/bytes.ts";
import { parse } from "../src/wire/evolution.ts";
import { pack } from "../src/wire/values.ts";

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

test("a plain variant that has gained an optional field is sent and found without it", () => {
  const price = parse("(Gold: {tip: option<u8>} | Gems: {count: u8})");
  const writer = new Writer();

  pack(writer, price, { tag: "Gold" }, "by");
  pack(writer, price, "Gold", "by");

  assert.deepEqual([...writer.finish()], [0, 0, 0, 0]);
  assert.equal(
    valueText(price, { tag: "Gold" }, "by"),
    valueText(price, { tag: "Gold", value: { tip: null } }, "by"),
  );
  assert.throws(() => pack(writer, price, { tag: "Gems" }, "by"), { code: "bad_arguments" });
});

test("a query may not name a column that a migration function has converted", () => {
  const table = (name, row) => ({ name, columns: parse(row).fields, indexes: [] });
  const takes = { name: "item", type: parse("{id: u8, ore: u8, gold: u8}") };
  const before = {
    tables: [table("got", "{id: u8}"), table("item", "{id: u8, ore: u8, gold: u8}")],
    reducers: [],
  };
  const after = {
    tables: [table("got", "{id: u8}"), table("item", "{id: u8, ore: u16, gold: u16}")],
    reducers: [{ trigger: "migration", parameters: [takes] }],
  };
  const watch = (schema, id, sql) => {
    const cache = new Cache();
    cache.table("item").expected = { id: "u8", ore: "u8", gold: "u8" };
    cache.schema = schema;
    cache.update([], [[0, id, sql]], new Uint8Array());
    return cache;
  };
  const refusal = { code: "outdated_client", message: /item\.gold/ };

  for (const [id, sql] of [
    [65535, "SELECT id, GOLD FROM item"],
    [65535, "SELECT SUM(gold) AS n FROM item"],
    [65535, "SELECT id, /* it's */ gold FROM item"],
    [0, 'SELECT a.* FROM "got" a JOIN "item" b ON a."id" = b."id" WHERE b."gold" > 100'],
  ]) {
    assert.throws(() => watch(after, id, sql), refusal);
    const cache = watch(before, id, sql);
    assert.throws(() => cache.carryOver(after, [[], []]), refusal);
  }
  watch(after, 65535, "SELECT id FROM item WHERE name = 'it''s gold'");
  watch(after, 65535, "SELECT gold FROM got");
  watch(after, 65535, "SELECT GOLD(*) AS n FROM item");
});

/** A cache whose bindings know `item` by these types, and whose world has it with those. */
function outdatedCache(expected, row) {
  const { fields: columns } = parse(row);
  const indexes = [{ name: "key", columns: columns.slice(0, 1), unique: true }];
  const cache = new Cache();
  cache.schema = { tables: [{ name: "item", kind: "rows", columns, indexes }], reducers: [] };
  cache.table("item").expected = expected;
  return cache;
}

test("rows are found whatever they hold in fields that the bindings lack", () => {
  const cache = outdatedCache(
    { id: "u8", at: "{x: u8}", by: "(Gold | Gems: {count: u8})" },
    "{id: u8, at: {x: u8, y: option<u8>}, by: (Gold: {tip: option<u8>} | Gems: {count: u8})}",
  );
  const early = cache.result("items");
  const put = (...row) => [0, row.length + 1, row.length * 4, ...row];
  const rows = [put(1, 5, 0, 0, 0), put(2, 5, 1, 9, 0, 1, 3), put(3, 6, 1, 9, 1, 4)];
  cache.update([], [[0, 0, "items"]], Uint8Array.from(rows.flat()));

  for (const shown of [cache.table("item"), early]) {
    const ids = (values) => [...shown.matching(values)].map(({ id }) => id);
    assert.deepEqual(ids({ at: { x: 5 } }), [1, 2]);
    assert.deepEqual(ids({ at: { x: 5, y: 9 } }), [1, 2]);
    assert.deepEqual(ids({ by: { tag: "Gold" } }), [1, 2]);
    assert.deepEqual(ids({ by: { tag: "Gems", value: { count: 4 } } }), [3]);
  }
});

test("a result of its own may not select a column that has become a bigint", () => {
  const cache = outdatedCache(
    { id: "u8", gold: "u32", ore: "u8", bag: "list<{gems: i8}>" },
    "{id: u8, gold: u64, ore: u32, bag: list<{gems: i64}>}",
  );
  const check = (sql) => cache.checkQuery(sql, cache.schema, true);

  for (const list of ["id, gold", "MAX(Gold) AS most", "bag", "*", "id, item.*", '"from", gold']) {
    assert.throws(() => check(`SELECT ${list} FROM item`), { code: "outdated_client" }, list);
  }
  check("SELECT id, ore FROM item WHERE gold > 5 ORDER BY gold LIMIT 3");
  check("SELECT COUNT(*) FROM item");
  cache.checkQuery("SELECT * FROM item", cache.schema);
});
