// The properties of one object draw from a seeded generator that is handed to a helper. In the control, each has its own.
import { cluster, delayed, generate, isControl, join, project, reprise, run, sleep } from "./rig.mjs";

const [object, closure] = isControl ? ["new Dice()", "seeded(1)"] : ["dice", "random"];
const game = `
import { reducer, t, table } from "@reprise/module";
export const heroes = table("hero", { columns: { owner: t.identity, value: t.u32 }, key: "owner", public: true });

class Dice { seed = 1; next() { return (this.seed = (this.seed * 48271) % 2147483647); } }
const dice = new Dice();
const roll = (from: Dice, sides: number) => from.next() % sides;
const DAMAGE = { sword: roll(${object}, 100), bow: roll(${object}, 100) };

const seeded = (seed: number) => () => (seed = (seed * 48271) % 2147483647);
const random = seeded(1);
const below = (draw: () => number, end: number) => draw() % end;
const PRICE = { sword: below(${closure}, 100), bow: below(${closure}, 100) };

export const shoot = reducer({ predict: true, run: (tx) => heroes.upsert({ owner: tx.caller, value: DAMAGE.bow }) });
export const buy = reducer({ predict: true, run: (tx) => heroes.upsert({ owner: tx.caller, value: PRICE.bow + 100 }) });`;

run(async () => {
  const { urls } = await cluster(1);
  const folder = await project("game", { "src/index.ts": game });
  await reprise("publish", folder, "--world", "game");
  const world = await join(await generate(folder), [await delayed(urls[0])], "game");
  const { hero } = world.tables;
  await world.subscribe(hero);

  const wrong = [];
  for (const name of ["shoot", "buy"]) {
    const call = world.reducers[name]();
    await sleep(1);
    const guess = hero.predicted.get(world.identity)?.value;
    await call;
    const { value } = hero.get(world.identity);
    if (guess !== value) wrong.push(`\`${name}\` was predicted to write ${guess}, and wrote ${value}`);
  }
  console.log(world.prediction);
  if (wrong.length > 0 && world.prediction.predicted > 0) return wrong.join("; ");
});
