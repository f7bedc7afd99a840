// K8-11. A publish changes what a predicted reducer writes, and changes no table. The control's publish only adds a reducer.
import { cluster, delayed, generate, isControl, join, project, reprise, run, sleep, write } from "./rig.mjs";

const game = (gold, more = "") => `
import { reducer, t, table } from "@reprise/module";
export const heroes = table("hero", { columns: { owner: t.identity, gold: t.u32 }, key: "owner", public: true });
export const dig = reducer({ predict: true, run: (tx) => heroes.upsert({ owner: tx.caller, gold: ${gold} }) });
${more}`;

run(async () => {
  const { urls } = await cluster(1);
  const folder = await project("game", { "src/index.ts": game(1) });
  await reprise("publish", folder, "--world", "game");
  const world = await join(await generate(folder), [await delayed(urls[0])], "game");
  const { hero } = world.tables;
  await world.subscribe(hero);
  write(folder, { "src/index.ts": isControl ? game(1, "export const wave = reducer({ run() {} });") : game(2) });
  await reprise("publish", folder, "--world", "game");
  await sleep(1000);

  const call = world.reducers.dig();
  await sleep(1);
  const guess = hero.predicted.get(world.identity)?.gold;
  await call;
  const { gold } = hero.get(world.identity);
  if (guess !== undefined && guess !== gold) return `after the upgrade, a call was predicted to write ${guess}, and wrote ${gold}`;
});
