// B1915. A sheet whose ids begin at 0 is imported twice into a table whose key auto-increments. In the control they begin at 1.
import { build, cluster, isControl, publish, reprise, sql, text, verdict } from "./rig.mjs";

const [, module] = await Promise.all([cluster(), build(`
import { t, table } from "@reprise/module";
table("recipe", { columns: { id: t.u32, name: t.string }, key: "id", auto: "id" });`)]);
await publish(module);
const sheet = [{ id: isControl ? 1 : 0, name: "plank" }, { id: 10, name: "sword" }];
const codes = [];
for (const _ of [1, 2]) codes.push((await reprise(["import", "recipe", "--world", "game"], text(sheet))).code);
const rows = await sql("SELECT * FROM recipe ORDER BY id");
verdict(text(rows) !== text(codes[0] ? [] : sheet), `two imports of ${text(sheet)} exited with ${codes}, and left ${text(rows)}`);
