// B4804. An old client reads the 9 gold of a hero, after one of two changes.
//
// elsewhere  `gold` becomes `coins`, a new column takes its name, and that module begins a new world. The control's is `gems`.
// units      An upgrade reducer turns gold into hundredths. In the control a migration does, which closes the client.
import { cluster, generate, isControl, join, project, reprise, run, write } from "./rig.mjs";

const game = (columns, row, more = "") => `
import { migration, onInit, onUpgrade, t, table } from "@reprise/module";
export const heroes = table("hero", { columns: { id: t.u32, ${columns} }, key: "id", public: true });
export const start = onInit(() => heroes.insert({ id: 1, ${row} }));
${more}`;

const added = isControl ? "gems" : "gold";
const conversion = isControl
  ? "migration(heroes, { id: t.u32, gold: t.u32 }, (old) => ({ ...old, gold: old.gold * 100 }))"
  : "onUpgrade(() => heroes.update({ id: 1, gold: heroes.get(1)!.gold * 100 }))";
const [source, name] = {
  elsewhere: [game(`coins: t.u32, ${added}: t.u32`, `coins: 9, ${added}: 0`), "new"],
  units: [game(`gold: ${isControl ? "t.u64" : "t.u32"}`, "gold: 900", `export const convert = ${conversion};`), "old"],
}[process.argv[2]];

run(async () => {
  const { urls } = await cluster(1);
  const folder = await project("game", { "src/index.ts": game("gold: t.u32", "gold: 9") });
  await reprise("publish", folder, "--world", "old");
  const bindings = await generate(folder);
  write(folder, { "src/index.ts": source });
  await reprise("publish", folder, "--world", name, ...(isControl ? ["--break-clients"] : []));
  try {
    const world = await join(bindings, urls, name);
    await world.subscribe(world.tables.hero);
    const { gold } = world.tables.hero.get(1);
    if (gold !== 9) return `an old client stays open, and reads ${gold} gold for 9`;
  } catch (error) {
    if (error.code !== "outdated_client") throw error;
  }
});
