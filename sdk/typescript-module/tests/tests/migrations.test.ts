// An upgrade does what its plan says, or fails and changes nothing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { t, table } from "@reprise/module";
import { TestWorld } from "@reprise/module/testing";
import { project } from "./project.js";

const PET = "t.struct({ name: t.option(t.string) })";
const OLD = `id: t.u8, nick: t.option(t.string), pet: ${PET}`;
const FIRST = { id: 1, nick: "Bold", pet: { name: "Rex" } };
const pet = t.struct({ name: t.option(t.string) });

const release = (columns: string, more = "") =>
  project(`const hero = table("hero", { columns: { ${columns} }, key: "id" });
    const purse = table("purse", { columns: { id: t.u8 }, key: "id" });
    const shout = event("shout", { columns: { id: t.u8 } });
    ${more}`);

const converting = (columns: string, body: string) =>
  release(columns, `export const convert = migration(hero, { ${OLD} }, (old) => { ${body} });`);

const start = () =>
  TestWorld.start(
    {},
    release(OLD, `export const init = onInit(() => hero.insert(${JSON.stringify(FIRST)}));`),
  );

for (const use of [
  "purse.insert({ id: 1 })",
  "try { purse.get(1) } catch {}",
  "purse.count()",
  "purse.toArray()",
  "shout.emit({ id: 1 })",
  "old.id += Math.random() > 2",
  "old.id += Date.now() < 0",
]) {
  test(`a migration cannot run \`${use}\``, async () => {
    const next = converting(`${OLD}, gold: t.u8`, `${use}; return { ...old, gold: 0 };`);

    await assert.rejects((await start()).upgrade({}, next), /sees only its row/);
  });
}

test("a renamed column keeps its values, unless the migration gives others", async () => {
  const columns = `id: t.u8, title: t.option(t.string).was("nick"), pet: ${PET}`;
  const heroes = table("hero", {
    columns: { id: t.u8, title: t.option(t.string), pet },
    key: "id",
  });
  const results = {
    "{ ...old }": "Bold",
    "{ id: old.id, pet: old.pet }": "Bold",
    '{ ...old, nick: old.nick + "er" }': "Bolder",
    "{ ...old, title: null }": null,
  };

  for (const [result, title] of Object.entries(results)) {
    const world = await start();
    await world.upgrade({}, converting(columns, `return ${result};`));

    assert.deepEqual(await world.rows(heroes), [{ id: 1, title, pet: FIRST.pet }]);
  }
});

test("a migration cannot empty an optional value by leaving it out", async () => {
  const world = await start();
  const results = {
    "{ id: old.id, pet: old.pet, gold: 0 }": /nick` must be a value or null/,
    "{ ...old, nick: old.nik, gold: 0 }": /nick` must be a value or null/,
    "{ ...old, pet: {}, gold: 0 }": /pet.name` must be a value or null/,
  };

  for (const [result, message] of Object.entries(results)) {
    const next = converting(`${OLD}, gold: t.u8`, `return ${result};`);

    await assert.rejects(world.upgrade({}, next), message);
  }
});

test("a `default` or a `was` inside a column stops the upgrade that it is meant for", async () => {
  const world = await start();
  const withPet = (more: string) =>
    `id: t.u8, nick: t.option(t.string), pet: t.struct({ name: t.option(t.string)${more} })`;
  const releases = {
    [`${OLD}, needs: t.struct({ food: t.u8.default(9) })`]: /`default` on `needs.food`/,
    [`${OLD}, mana: t.option(t.u8.default(9))`]: /`default` on `mana.value`/,
    [withPet(", age: t.option(t.u8).default(9)")]: /`default` on `pet.age`/,
    [withPet(', tag: t.option(t.string).was("name")')]: /`was` on `pet.tag`/,
  };

  for (const [columns, message] of Object.entries(releases)) {
    await assert.rejects(world.upgrade({}, release(columns)), message);
  }
  await world.upgrade({}, release(withPet('.default("Spot")')));
});
