// Small wrong answers by PostgreSQL's protocol: `zone` (B1910), `notnull` (B1911), `f32` (B1912), `commit` (B1913)
// and `discard` (B1914). Each scene has its statements, its control's, and the last one's right answer.
import { build, cannot, cluster, isControl, postgres, publish, sql, text, verdict } from "./rig.mjs";

const scenes = {
  zone: [
    ["SET TIME ZONE 'Asia/Tokyo'", "DELETE FROM visit WHERE began < '2027-01-31 12:00:00'::timestamptz"],
    ["SET TIME ZONE 'UTC'", "DELETE FROM visit WHERE began < '2027-01-31 03:00:00'::timestamptz"],
    "DELETE 1",
  ],
  notnull: [["SELECT banned NOTNULL FROM visit WHERE id = 1"], ["SELECT banned FROM visit WHERE id = 2"], "t"],
  f32: [["DELETE FROM visit WHERE COALESCE(weight, 0) > 0.1"], ["DELETE FROM visit WHERE weight > 0.1"], "DELETE 1"],
  commit: [["BEGIN", "DELETE FROM visit", "COMMIT"], ["BEGIN", "DELETE FROM visit", "ROLLBACK"], "ROLLBACK"],
  discard: [
    ["BEGIN ISOLATION LEVEL SERIALIZABLE", "DISCARD ALL", "DELETE FROM visit"],
    ["DISCARD ALL", "DELETE FROM visit"],
    "DELETE 2",
  ],
};
const name = process.argv[2];
const [statements, control, expected] = scenes[name] ?? cannot(`name one of ${Object.keys(scenes)}`);
const [nodes, module] = await Promise.all([cluster(), build(`
import { t, table } from "@reprise/module";
table("visit", { columns: { id: t.u32, began: t.timestamp, weight: t.option(t.f32), banned: t.option(t.bool) }, key: "id" });`)]);
await publish(module);
await sql("INSERT INTO visit VALUES (1, TIMESTAMP '2027-01-31 01:00:00', 0.1, FALSE), (2, TIMESTAMP '2027-01-31 05:00:00', 0.5, TRUE)");

const query = await postgres(nodes[0]);
const replies = [];
for (const it of isControl ? control : statements) replies.push(await query(it));
const last = replies.at(-1);
const answer = last.error ?? last.rows[0]?.[0] ?? last.tags[0];
const isRefused = name === "commit" ? last.error : name !== "discard" && replies.some((it) => it.error);
verdict(answer !== expected && !isRefused, `${text(isControl ? control : statements)} should give ${expected}, and gave ${answer}`);
