// Players each make a few calls and close. With `busy`, others keep the world's thread full meanwhile.
// The control awaits the calls before it closes.
import { bindings, build, cluster, isControl, publish, sleep, sql, through, verdict } from "./rig.mjs";

const source = `import { reducer, t, table } from "@reprise/module";
const saves = table("save", { columns: { id: t.u32 }, key: "id" });
const work = (turns) => { let sum = 0; for (let i = 0; i < turns; i++) sum = (sum + i) % 7; return sum; };
export const save = reducer({ args: { id: t.u32, turns: t.u32 }, budgetUs: 10_000, run(_, { id, turns }) { work(turns); saves.insert({ id }); } });
export const think = reducer({ returns: t.u32, budgetUs: 10_000, run: () => work(30_000) });`;
const [nodes, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
const { World } = await bindings(module);
const [isBusy, each, turns] = [process.argv.includes("busy"), Number(process.env.EACH ?? 3), Number(process.env.TURNS ?? 0)];
let isOver = false, thoughts = 0;
for (let i = 0; isBusy && i < 8; i++) {
  const other = await World.connect(through(nodes));
  for (let j = 0; j < 4; j++) (async () => { while (!isOver) (await other.reducers.think.attempt({})).outcome === "committed" ? thoughts++ : await sleep(5); })();
}
await sleep(1000);
let made = 0, refused = 0;
for (let i = 0; i < 21; i++) {
  const world = await World.connect(through([nodes[i % 3]]));
  const calls = Array.from({ length: each }, () => world.reducers.save.attempt({ id: made++, turns }));
  if (isControl) refused += (await Promise.all(calls)).filter((it) => it.outcome !== "committed").length;
  world.close();
}
await sleep(1000);
isOver = true;
await sleep(2000);
const ran = (await sql("SELECT id FROM save")).length;
verdict(ran + refused < made, `${made} calls were made before closing, ${refused} were refused, and ${ran} ran, beside ${thoughts} of others`);
