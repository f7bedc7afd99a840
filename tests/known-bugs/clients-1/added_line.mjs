// B1923. An administrator adds a line with the next id to an export. A player takes that id before it is imported.
// In the control the line has an id that stays free.
import { ask, build, cannot, cluster, isControl, must, publish, reprise, sql, text, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { reducer, t, table } from "@reprise/module";
const items = table("item", { columns: { id: t.u32, owner: t.string }, key: "id", auto: "id" });
export const craft = reducer({ run: () => void items.insert({ owner: "bob" }) });`)]);
await publish(module);
await sql("INSERT INTO item VALUES (1, 'ann')");
const file = `${await must("export", "item", "--world", "game")}${text({ id: isControl ? 9 : 2, owner: "ann" })}\n`;
if ((await ask(nodes[0], "POST", "worlds/game/call/craft")).status !== 200) cannot("the call failed");
console.log((await reprise(["import", "item", "--world", "game"], file)).all.trim());
const rows = await sql("SELECT * FROM item");
verdict(!rows.some((it) => it.owner === "bob"), `Bob made an item after the export, and the table now has ${text(rows)}`);
