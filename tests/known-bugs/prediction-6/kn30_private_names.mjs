// KN-30. A guest lists the tables that its node has told it of. In the control the module has no private table.
import { cluster, generate, isControl, join, project, reprise, run, write } from "./rig.mjs";

const game = `
import { t, table } from "@reprise/module";
export const items = table("item", { columns: { id: t.u32 }, key: "id", public: true });`;
const secret = 'export const suspects = table("suspect", { columns: { id: t.u32 }, key: "id" });';

run(async () => {
  const { urls } = await cluster(1);
  const folder = await project("game", { "src/index.ts": game });
  const bindings = await generate(folder);
  write(folder, { "src/index.ts": isControl ? game : game + secret });
  await reprise("publish", folder, "--world", "game");
  const names = (await join(bindings, urls, "game")).schema.tables.map((it) => it.name);
  if (names.includes("suspect")) return `a guest is told of the tables ${names}`;
});
