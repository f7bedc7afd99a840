import assert from "node:assert/strict";
import { test } from "node:test";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const ANN = testPlayer(1);

const LEAST: game.Sample = {
  id: 0,
  bool: false,
  u8: 0,
  u16: 0,
  u32: 0,
  u64: 0n,
  i8: -128,
  i16: -32768,
  i32: -(2 ** 31),
  i64: -(2n ** 63n),
  f32: -Infinity,
  f64: -1.5e300,
  string: "",
  bytes: new Uint8Array(),
  identity: "0".repeat(32),
  timestamp: -1n,
  duration: 0n,
  option: null,
  list: [],
  enum: "mage",
  union: { tag: "idle" },
};
const MOST: game.Sample = {
  id: 7,
  bool: true,
  u8: 255,
  u16: 65535,
  u32: 2 ** 32 - 1,
  u64: 2n ** 64n - 1n,
  i8: 127,
  i16: 32767,
  i32: 2 ** 31 - 1,
  i64: 2n ** 63n - 1n,
  f32: 0.25,
  f64: NaN,
  string: "a\0é힣🦉",
  bytes: Uint8Array.of(0, 255, 0),
  identity: "0123456789abcdeffedcba9876543210",
  timestamp: 2n ** 31n,
  duration: 2n ** 63n,
  option: "",
  list: [{ x: -1, tags: ["long".repeat(2000), ""] }],
  enum: "rogue",
  union: { tag: "chasing", value: 2n ** 32n },
};

test("every type is stored, found and returned whole at both ends of its range", async () => {
  const world = await TestWorld.start(game);

  for (const row of [LEAST, MOST]) assert.deepEqual(await world.call(ANN, game.keep, { row }), row);

  assert.deepEqual(await world.rows(game.samples), [LEAST, MOST]);
});

test("a value that does not fit names its column, and changes nothing", async () => {
  const world = await TestWorld.start(game);
  await world.call(ANN, game.keep, { row: LEAST });
  const misfits = {
    bool: ["1"],
    u8: ["256", "-1", "1.5", "NaN", "'1'", "1n", "undefined"],
    u32: ["2 ** 32", "-1"],
    i8: ["128", "-129"],
    i32: ["2 ** 31", "-(2 ** 31) - 1", "Infinity"],
    u64: ["-1n", "2n ** 64n", "-(2n ** 40n)", "2 ** 53", "-1"],
    i64: ["2n ** 63n", "-(2n ** 63n) - 1n", "2n ** 200n"],
    duration: ["-1n"],
    timestamp: ["new Date()"],
    f32: ["1e39", "1n"],
    string: ["null", "'\\ud83e'"],
    bytes: ["[1]"],
    identity: ["'0'", "'A'.repeat(32)", "'g'.repeat(32)", "'é'.repeat(32)"],
    option: ["1"],
    list: ["'ab'"],
    enum: ["'bard'", "0"],
    union: ["'idle'", "({ tag: 'fleeing' })"],
  };

  for (const [column, codes] of Object.entries(misfits)) {
    for (const code of codes) {
      const { message } = await world.fail(ANN, game.assign, { column, code });
      assert.match(
        message,
        new RegExp(`\`sample.${column}\` must be .*, at src/values.ts:\\d+$`),
        code,
      );
    }
  }
  const code = "[{ x: 0, tags: [] }, { x: 0, tags: ['a', 2] }]";
  const { message } = await world.fail(ANN, game.assign, { column: "list", code });

  assert.match(message, /`sample.list\[1\].tags\[1\]` must be a string, not 2,/);
  assert.deepEqual(await world.rows(game.samples), [LEAST]);
});

test("a getter may use a table while its row is being written", async () => {
  const world = await TestWorld.start(game);
  await world.call(ANN, game.keep, { row: LEAST });

  await world.call(ANN, game.nest);

  const [, outer, inner] = await world.rows(game.samples);
  assert.deepEqual(outer, { ...LEAST, id: 2, string: "xx" });
  assert.equal(inner?.list[0]?.tags[0]?.length, 9000);
});

test("a large set costs in proportion to its size", async () => {
  assert.equal(await (await TestWorld.start(game)).call(ANN, game.distinct), 2000);
});
