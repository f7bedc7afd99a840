// B1902. A table is exported, a player uses up an item, and a release changes the key's column: `widened` (the default),
// `renamed` or `moved`. The export is then imported with one line added. The control has no release.
import { ask, build, cannot, cluster, isControl, must, publish, reprise, sql, text, verdict } from "./rig.mjs";

const source = (columns, key = "id") => `
import { reducer, t, table } from "@reprise/module";
const items = table("item", { columns: { ${columns} }, key: "${key}" });
export const use_up = reducer({ args: { id: t.u32 }, run: (_, { id }) => void items.delete(id) });`;
const releases = {
  widened: source("id: t.u64, owner: t.string"),
  renamed: source('number: t.u32.was("id"), owner: t.string', "number"),
  moved: source("owner: t.string, id: t.u32"),
};
const change = process.argv.find((it) => it in releases) ?? "widened";
const [nodes, first, second] = await Promise.all([cluster(), build(source("id: t.u32, owner: t.string")), build(releases[change])]);
await publish(first);
await sql("INSERT INTO item VALUES (1, 'ann'), (2, 'bob')");
let file = `${await must("export", "item", "--world", "game")}{"id": 3, "owner": "cy"}\n`;
if ((await ask(nodes[0], "POST", "worlds/game/call/use_up", { id: 2 })).status !== 200) cannot("the call failed");

if (!isControl) await publish(second);
if (!isControl && change === "renamed") file = file.replaceAll('"id"', '"number"');
const { code, all } = await reprise(["import", "item", "--world", "game"], file);
console.log(all.trim());
if (code && !/row_changed|export it again/.test(all)) cannot("the import failed for another reason");
const rows = await sql("SELECT * FROM item");
verdict(rows.some((it) => it.owner === "bob"), `Bob's item was deleted after the export, and the table now has ${text(rows)}`);
