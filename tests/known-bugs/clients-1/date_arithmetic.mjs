// B1901. An administrator deletes the visits that are over 30 days old. The control writes the earlier date out.
import { build, cluster, isControl, postgres, publish, sql, text, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { t, table } from "@reprise/module";
table("visit", { columns: { id: t.u32, began: t.timestamp }, key: "id" });`)]);
await publish(module);
await sql("INSERT INTO visit VALUES (1, DATE '2026-12-01'), (2, DATE '2027-01-15'), (3, DATE '2027-01-30')");

const query = await postgres(nodes[0]);
const reply = await query(`DELETE FROM visit WHERE began < ${isControl ? "'2027-01-01'::date" : "'2027-01-31'::date - 30"}`);
const left = (await sql("SELECT id FROM visit ORDER BY id")).map((it) => it.id);
verdict(text(left) !== (reply.error ? "[1,2,3]" : "[2,3]"), `one visit of three was over 30 days old; the answer was ${reply.error ?? reply.tags}, and ${text(left)} are left`);
