import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const ANN = testPlayer(1);
const SOURCE = readFileSync("src/mistakes.ts", "utf8").split("\n");

/** The place of the line that has this comment. */
const at = (comment: string) =>
  `src/mistakes.ts:${SOURCE.findIndex((it) => it.includes(comment)) + 1}`;

const EXPECTED: Record<game.Mistake, [kind: string, message: string]> = {
  undefined: [
    "Panic",
    `'grams' of undefined, at ${at("line of `undefined`")}, from ${at("caller of `undefined`")},`,
  ],
  error: ["Panic", `^Error: on purpose, at ${at("line of `error`")},`],
  value: ["Panic", `^the script threw { code: 7n }, at ${at("line of `value`")},`],
  refusal: ["Error", "^no$"],
  subclass: ["Error", "^outbid$"],
  loop: [
    "OutOfBudget",
    `budget at ${at("line of `loop`")}, from ${at("caller of each")}, .*declare a larger one`,
  ],
  scan: ["OutOfBudget", `budget at ${at("line of `scan`")}, .* \\d\\d% in the database`],
  recursion: ["Panic", `Maximum call stack size exceeded, at ${at("const recurse")}`],
  memory: ["OutOfMemory", "32 MiB"],
  promise: ["Panic", `cannot use \`async\`.* use a timer, at .*${at("void idle()")}`],
  microtask: ["Panic", "use a timer"],
  timeout: ["Panic", "setTimeout is not defined; use a table with a `due` column"],
  key: ["Panic", `\`ban.who\` must be 32 lower-case .*, not "ann", at ${at("line of `key`")},`],
  bounds: ["Panic", "`range` takes `gt` or `gte`"],
  declaration: ["Panic", "declare a table at the top of a file"],
};

for (const [name, [kind, message]] of Object.entries(EXPECTED)) {
  test(`the mistake "${name}" says what to fix, and changes nothing`, async () => {
    const world = await TestWorld.start(game);

    const failure = await world.fail(ANN, game.err, { name });

    assert.match(failure.message, new RegExp(message));
    assert.equal(failure.kind, kind);
    assert.deepEqual(await world.rows(game.bans), []);
    assert.equal((await world.call(ANN, game.context)).calls, 1);
  });
}

test("a result that does not fit names its reducer", async () => {
  const { message } = await (await TestWorld.start(game)).fail(ANN, game.misreturn);

  assert.match(message, /`misreturn\(\)` must be a whole number from 0 to 255, not 256/);
});

test("calls nest as deeply as libraries need", async () => {
  const world = await TestWorld.start(game);

  for (const [way, depth] of Object.entries({ call: 500, map: 100, getter: 60, generator: 60 })) {
    assert.equal(await world.call(ANN, game.dive, { way, depth }), depth, way);
  }
});
