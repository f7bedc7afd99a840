// An old client watches a result that a publish leaves as it was.
//
// word   B5304. A column named `desc` is converted, and the query only sorts with DESC. The control's is named `worth`.
// wider  B4807. `gold` is widened with no question asked, and the query selects it. The control's query does not.
import { cluster, generate, isControl, join, project, reprise, run, sleep, write } from "./rig.mjs";

const isWord = process.argv[2] === "word";
const column = isWord ? (isControl ? "worth" : "desc") : "gold";
const game = (type, more = "") => `
import { migration, t, table } from "@reprise/module";
export const items = table("item", { columns: { id: t.u32, name: t.string, ${column}: ${type} }, key: "id", public: true });
${more}`;
const convert = `export const convert = migration(items, { id: t.u32, name: t.string, ${column}: t.u8 }, (old) => ({ ...old, ${column}: old.${column} * 1000 }));`;
const sql = isWord ? "SELECT id, name FROM item ORDER BY id DESC LIMIT 5" : `SELECT id, ${isControl ? "name" : "gold"} FROM item`;

run(async () => {
  const { urls } = await cluster(1);
  const folder = await project("game", { "src/index.ts": game(isWord ? "t.u8" : "t.u32") });
  await reprise("publish", folder, "--world", "game");
  await reprise("sql", "--world", "game", "INSERT INTO item VALUES (1, 'lamp', 9)");
  const world = await join(await generate(folder), urls, "game");
  await world.subscribe(sql);
  write(folder, { "src/index.ts": isWord ? game("t.u32", convert) : game("t.u64") });
  await reprise("publish", folder, "--world", "game", ...(isWord ? ["--break-clients"] : []));
  await sleep(1000);
  try {
    await world.sql("SELECT id FROM item");
  } catch (error) {
    if (error.code !== "outdated_client") throw error;
    return `a client that watched \`${sql}\` was closed: ${error.message}`;
  }
});
