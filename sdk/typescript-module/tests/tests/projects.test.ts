// Each of these builds a module of its own, from a few lines.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { OWNER, reducer, seconds, t, table } from "@reprise/module";
import { testPlayer, TestWorld } from "@reprise/module/testing";
import { home, project } from "./project.js";

const TABLE = `const vein = table("vein", { columns: { id: t.u8, due: t.timestamp }, key: "id"`;

const REFUSED: [source: string, message: RegExp][] = [
  ["export const a = reducer({ async run() {} });", /cannot be `async`.*, at src\/index.ts:2$/],
  ["\nconst a = reducer({ run() {} });", /must export this one.*, at src\/index.ts:3$/],
  ["export const a = reducer({ onwer: true, run() {} });", /no option `onwer`.*index.ts:2$/],
  ["export const a = reducer({ args: { x: Number }, run() {} });", /`x` needs a type.*index.ts:2$/],
  [`${TABLE} });\nvein.count();`, /only while a reducer runs.*, at src\/index.ts:3$/],
  [`${TABLE}, indexes: { a: "age" } });`, /`vein` has no column `age`, at src\/index.ts:2$/],
  [`${TABLE}, due: "due" });`, /exactly one `timer` must take its rows/],
  [
    'table("note", { columns: { id: t.u8, owner: t.identity }, key: "id", visible: "owner = :caller" });',
    /Declare an index/,
  ],
  ['table("note", { columns: { id: t.u8 }, key: "id", visible: "onwer = :caller" });', /`onwer`/],
  [`${TABLE}, due: "due", indexes: { due: ["id", "due"] } });`, /index `due`.* another name/],
  ['new Date(0).toLocaleDateString("en-US", { timeZone: "Asia/Tokyo" });', /no `Intl`.*index.ts:2/],
  ['"a".localeCompare("A", undefined, { sensitivity: "base" });', /`localeCompare` takes no/],
  ['(1000).toLocaleString("de");', /`toLocaleString` takes no/],
  [
    'const { Shut } = refusals("Shop", "Shut");\nrefusals("Bank", "Shut");',
    /declare `Bank` before `Shop.Shut` is used.*index.ts:3$/,
  ],
  [
    'refusals("Shop", { Poor: t.u8 }).Poor(5);\nrefusals("Bank", "Poor");',
    /declare `Bank` before `Shop.Poor` is used.*index.ts:3$/,
  ],
  ["for (;;);", /budget/],
  ['(async () => { throw new Error("early"); })();', /Error: early, at src\/index.ts:2/],
  ['(async () => { await 1; throw new Error("late"); })();', /Error: late, at src\/index.ts:2/],
  ['queueMicrotask(() => { throw new Error("queued"); });', /Error: queued, at src\/index.ts:2/],
  ['Promise.reject("first"); Promise.reject("second").catch(() => {});', /threw "first"/],
  ["await 1;", /Top-level await.*src\/index.ts:2/s],
  ["let 1;", /src\/index.ts:2:4/],
  ['import fs from "node:fs"; fs.rm;', /Could not resolve "node:fs"/],
];

for (const [source, message] of REFUSED) {
  test(`a script is refused with ${message}`, () =>
    assert.rejects(TestWorld.start({}, project(source)), message));
}

test("a script loads if it handles its rejected promises, however late", async () => {
  const game = { caught: reducer({ returns: t.u8, run: () => 0 }) };
  const folder = project(`let count = 0;
    const failed = Promise.reject(new Error("no"));
    (async () => { await 1; try { await failed; } catch { count++; } })();
    Promise.all([Promise.reject(1), Promise.reject(2)]).then(() => {}).catch(() => count++);
    export const caught = reducer({ returns: t.u8, run: () => count });`);

  assert.equal(await (await TestWorld.start(game, folder)).call(OWNER, game.caught), 2);
});

test("a row may leave out an optional column when it is inserted, but not when it replaces one", async () => {
  const game = { write: reducer({ args: { how: t.string }, run() {} }) };
  const folder =
    project(`const columns = { id: t.u8, nick: t.option(t.string), pet: t.struct({ name: t.option(t.string) }) };
    const hero = table("hero", { columns, key: "id" });
    export const write = reducer({ args: { how: t.string }, run: (_, { how }) => ({
      insert: () => hero.update(hero.insert({ id: 1, pet: {} })),
      clear: () => hero.update({ id: 1, nick: undefined, pet: { name: null } }),
      update: () => hero.update({ id: 1, pet: { name: null } }),
      upsert: () => hero.upsert({ id: 1, nick: null, pet: {} }),
    })[how]() });`);
  const world = await TestWorld.start(game, folder);
  const write = (how: string) => world.call(OWNER, game.write, { how });

  await write("insert");
  await write("clear");

  await assert.rejects(write("update"), /`hero.nick` must be a value or null/);
  await assert.rejects(write("upsert"), /`hero.pet.name` must be a value or null/);
});

test("a typed error names its enum only if it must, and is never cut", async () => {
  const game = { refuse: reducer({ args: { place: t.u8 }, run() {} }) };
  const folder =
    project(`const Shop = refusals("ShopError", { Shut: t.unit, TooPoor: t.u8, Missing: t.bytes });
    const Bank = refusals("BankError", { Shut: t.unit, TooPoor: t.i8, Frozen: t.unit });
    export const refuse = reducer({ args: { place: t.u8 }, budgetUs: 10_000, run: (_, { place }) =>
      fail([Shop.Shut, Bank.TooPoor(5), Bank.Frozen][place] ?? Shop.Missing(new Uint8Array(1000))) });`);
  const world = await TestWorld.start(game, folder);
  const message = async (place: number) =>
    (await world.fail(OWNER, game.refuse, { place })).message;

  assert.equal(await message(0), "Shut(ShopError;) #");
  assert.equal(await message(1), "TooPoor(BankError;5) #85");
  assert.equal(await message(2), "Frozen");
  assert.match(await message(3), /^RangeError: the value of `ShopError.Missing` takes 1002 bytes/);
});

test("a typed error may be named as the module loads, if no later enum changes its message", async () => {
  const game = { refuse: reducer({ run() {} }) };
  const folder = project(`const Shop = refusals("ShopError", "Shut", "SoldOut");
    const { SoldOut } = Shop;
    refusals("BankError", "Shut");
    const { Shut } = Shop;
    refusals("InnError", "Shut");
    export const refuse = reducer({ run: () => fail(SoldOut + " " + Shut) });`);
  const world = await TestWorld.start(game, folder);

  assert.equal((await world.fail(OWNER, game.refuse)).message, "SoldOut Shut(ShopError;) #");
});

test("`TextDecoder` reads broken text and a BOM as Node does", async () => {
  const samples =
    "[[237,160,189,237,184,128],[192,128,65],[240,159,152],[226,130,65,255],[239,187,191,240,159,152,128],[244,144,128,128]]";
  const decode = `JSON.stringify([true, false].map((ignoreBOM) =>
    ${samples}.map((it) => new TextDecoder("utf-8", { ignoreBOM }).decode(new Uint8Array(it)))))`;
  const game = { decode: reducer({ returns: t.string, run: () => "" }) };
  const folder = project(
    `export const decode = reducer({ returns: t.string, budgetUs: 10_000, run: () => ${decode} });`,
  );

  const found = await (await TestWorld.start(game, folder)).call(OWNER, game.decode);

  assert.equal(found, new Function(`return ${decode}`)());
});

test("a panic in `onConnect` is logged when it refuses a call that has no session", async () => {
  const game = { act: reducer({ run() {} }) };
  const folder = project(`export const arrive = onConnect(() => { throw new Error("broken"); });
    export const act = reducer({ run() {} });`);
  const world = await TestWorld.start(game, folder);

  await assert.rejects(world.call(testPlayer(1), game.act), /broken/);

  const logged = (await world.logs()).map((it) => [it.level, it.reducer]);
  assert.deepEqual(logged, [["error", "arrive"]]);
});

test("an error names its line in a file with a BOM, Windows' line ends and an unusual name", async () => {
  const folder = project('import "./my (é).js";');
  const lines = ["\ufeff// 🦉", 'const owl = "🦉é";', "throw new Error(owl);"];
  writeFileSync(join(folder, "src/my (é).ts"), lines.join("\r\n"));

  await assert.rejects(TestWorld.start({}, folder), /🦉é, at src\/my \(é\).ts:3/);
});

test("an upgrade renames, fills and converts columns", async () => {
  const world = await TestWorld.start(
    {},
    project(`
      const seam = table("seam", { columns: { id: t.u8, ore: t.u8 }, key: "id" });
      const bag = table("bag", { columns: { id: t.u8, kilos: t.u8 }, key: "id" });
      export const init = onInit(() => { seam.insert({ id: 1, ore: 9 }); bag.insert({ id: 1, kilos: 3 }); });`),
  );

  await world.upgrade(
    {},
    project(`
      const columns = { id: t.u8, left: t.u8.was("ore"), name: t.string.default("old") };
      const vein = table("vein", { columns, key: "id", was: "seam" });
      const bag = table("bag", { columns: { id: t.u8, grams: t.u32 }, key: "id" });
      export const weigh = migration(bag, { id: t.u8, kilos: t.u8 }, ({ id, kilos }) => ({ id, grams: kilos * 1000 }), { consumes: ["kilos"] });
      export const more = onUpgrade(() => bag.insert({ id: 2, grams: vein.count() }));`),
  );

  const veins = table("vein", { columns: { id: t.u8, left: t.u8, name: t.string }, key: "id" });
  const bags = table("bag", { columns: { id: t.u8, grams: t.u32 }, key: "id" });
  assert.deepEqual(await world.rows(veins), [{ id: 1, left: 9, name: "old" }]);
  assert.deepEqual(await world.rows(bags), [
    { id: 1, grams: 3000 },
    { id: 2, grams: 1 },
  ]);
});

test("a column that a migration does not say it consumes is dropped only with consent", async () => {
  const bag = (columns: string) => `const bag = table("bag", { columns: ${columns}, key: "id" });`;
  const world = await TestWorld.start({}, project(bag("{ id: t.u8, kilos: t.u8 }")));
  const forgetting = (options: string) =>
    project(`${bag("{ id: t.u8, grams: t.u32 }")}
      export const weigh = migration(bag, { id: t.u8, kilos: t.u8 }, ({ id }) => ({ id, grams: 0 }), ${options});`);

  await assert.rejects(world.upgrade({}, forgetting("{}")), /bag.kilos/);
  await assert.rejects(
    world.upgrade({}, forgetting('{ consumes: ["kilos"] }')),
    /reads no such column, at src\/index.ts:3/,
  );
  await world.upgrade({}, forgetting("{}"), ["bag.kilos"]);
});

test("an upgrade is refused if its migration takes other columns than the world has", async () => {
  const bag = (columns: string) => `const bag = table("bag", { columns: ${columns}, key: "id" });`;
  const world = await TestWorld.start({}, project(bag("{ id: t.u8, kilos: t.u8 }")));

  const upgrading = world.upgrade(
    {},
    project(`${bag("{ id: t.u8, kilos: t.u32 }")}
      export const weigh = migration(bag, { id: t.u8, kilos: t.u16 }, (old) => old);`),
  );

  await assert.rejects(upgrading, /`weigh`.*`kilos/s);
});

test("a release whose rule lacks its index can be upgraded from, and not to", async () => {
  const note = (more: string) =>
    project(`table("note", { columns: { id: t.u8, owner: t.identity }, key: "id",
      visible: "owner = :caller", ${more} });`);
  const release = join(home, "release.wasm");
  execFileSync(process.env.REPRISE_BIN ?? "reprise", ["build", note(""), "--out", release]);
  const world = await TestWorld.start({}, release);

  await world.upgrade({}, note('indexes: { owner: "owner" }'));

  await assert.rejects(world.upgrade({}, release), /Declare an index/);
});

test("a timer that fails is kept with its line, and runs when it is retried after a fix", async () => {
  const hatching = (body: string) =>
    project(`const egg = table("egg", { columns: { id: t.u64, due: t.timestamp }, key: "id", due: "due" });
      export const init = onInit((tx) => egg.insert({ id: 2n ** 60n, due: tx.time + 1n }));
      export const hatch = timer(egg, (tx, { id }) => { ${body} });`);
  const eggs = table("egg", { columns: { id: t.u64, due: t.timestamp }, key: "id", due: "due" });
  const world = await TestWorld.start({}, hatching('throw new Error("cold");'));

  await world.wait(seconds(1));
  const failed = await world.failedTimers(eggs);
  await world.upgrade({}, hatching("console.log(String(id));"));
  await world.retryFailedTimers();
  await world.wait(seconds(1));

  assert.deepEqual(
    failed.map(({ row, kind, message }) => [row.id, kind, message]),
    [[2n ** 60n, "Panic", "Error: cold, at src/index.ts:4"]],
  );
  assert.equal((await world.logs())[0]?.message, String(2n ** 60n));
  assert.deepEqual(await world.failedTimers(eggs), []);
});

test("libraries from npm run", async () => {
  const game = { check: reducer({ returns: t.string, run: () => "" }) };
  const folder = project(`
    import _ from "lodash";
    import { z } from "zod";
    const Order = z.object({ items: z.array(z.object({ kind: z.string(), count: z.number().int() })) });
    export const check = reducer({ returns: t.string, budgetUs: 5000, run() {
      const { items } = Order.parse({ items: [{ kind: "ore", count: 2 }, { kind: "ore", count: 3 }] });
      const totals = _.mapValues(_.groupBy(_.cloneDeep(items), "kind"), (it) => _.sumBy(it, "count"));
      return JSON.stringify(totals) + Order.safeParse({}).success;
    } });`);

  assert.equal(
    await (await TestWorld.start(game, folder)).call(OWNER, game.check),
    '{"ore":5}false',
  );
});

test("static data may fill the memory that `package.json` declares", async () => {
  const game = { height: reducer({ returns: t.u8, run: () => 0 }) };
  const folder = project(`const heights = new Uint8Array(60e6).fill(7);
    export const height = reducer({ returns: t.u8, run: () => heights[59e6]++ });`);
  const declare = (reprise: object) =>
    writeFileSync(join(folder, "package.json"), `\ufeff${JSON.stringify({ reprise })}`);

  await assert.rejects(TestWorld.start(game, project("new Uint8Array(60e6);")), /`memory_mib`/);
  declare({ memory_mib: 80, prepare_ms: 400 });
  const world = await TestWorld.start(game, folder);

  assert.equal(await world.call(OWNER, game.height), 7);
  assert.equal(await world.call(OWNER, game.height), 7);
});

test("a table may have 256 columns", async () => {
  const game = { last: reducer({ returns: t.u32, run: () => 0 }) };
  const folder = project(`const all = (value) => Object.fromEntries(
      Array.from({ length: 256 }, (_, place) => ["c" + place, value(place)]));
    const wide = table("wide", { columns: all(() => t.u32), key: "c254", indexes: { last: "c255" } });
    export const init = onInit(() => { wide.insert(all((it) => it)); });
    export const last = reducer({ returns: t.u32, run() {
      wide.update({ ...wide.get(254), c255: 9 });
      return wide.get(254).c255 + wide.get(254).c100;
    } });`);

  assert.equal(await (await TestWorld.start(game, folder)).call(OWNER, game.last), 109);
});
