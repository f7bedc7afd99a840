// B9937. One unit is so far off that the square of its distance overflows. In the control it is less far.
import { cluster, generate, isControl, join, project, reprise, run } from "./rig.mjs";

const game = `
import { reducer, t, table } from "@reprise/module";
export const units = table("unit", { columns: { id: t.u32, x: t.f64 }, key: "id", public: true });
export const walk = reducer({ args: { x: t.f64 }, run: (tx, { x }) => units.upsert({ id: 1, x }) });`;

run(async () => {
  const { urls } = await cluster(1);
  const folder = await project("game", { "src/index.ts": game });
  await reprise("publish", folder, "--world", "game");
  const world = await join(await generate(folder), urls, "game");
  await world.reducers.walk({ x: isControl ? 1e100 : 1e200 });

  try {
    await world.subscribe("SELECT id FROM unit ORDER BY x * x LIMIT 5 EVERY 100 MS");
  } catch (error) {
    if (!error.message.includes("out of range")) throw error;
    return `no one can watch the nearest units: ${error.message}`;
  }
});
