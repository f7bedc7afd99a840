// K8-12. An administrator asks one world for a sum of 8,000 terms, while a player calls another. The control's has eight.
import { cluster, generate, isControl, join, project, reprise, run, sleep } from "./rig.mjs";

const game = `
import { reducer, t, table } from "@reprise/module";
export const items = table("item", { columns: { n: t.u32 }, key: "n", public: true });
export const wave = reducer({ run() {} });`;

run(async () => {
  const { urls, read } = await cluster(1, "--", "--gateways", "1");
  const folder = await project("game", { "src/index.ts": game });
  for (const name of ["office", "game"]) await reprise("publish", folder, "--world", name);
  const bindings = await generate(folder);
  const player = await join(bindings, urls, "game");
  const administrator = await join(bindings, urls, "office", { token: read().token });

  let isAsking = true;
  const sql = `SELECT * FROM item WHERE 0.5${"+1".repeat(isControl ? 8 : 8000)} > n`;
  administrator
    .sql(sql)
    .catch((error) => console.log("the query failed:", error.message.slice(0, 200)))
    .finally(() => (isAsking = false));
  let worstMs = 0;
  do {
    await sleep(20);
    const began = performance.now();
    await player.reducers.wave();
    worstMs = Math.max(worstMs, Math.round(performance.now() - began));
  } while (isAsking && worstMs <= 1000);
  console.log(`the slowest call took ${worstMs} ms`);
  if (worstMs > 1000) return `beside one query of an administrator, a call in another world took ${worstMs} ms`;
});
