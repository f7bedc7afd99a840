// B1908. A publish renames a column while `export --format csv` is receiving its rows. A proxy holds those for that
// long, as a large table or a slow link would. In the control the publish comes first.
import { connect, createServer } from "node:net";
import { build, cannot, cluster, isControl, listen, publish, reprise, sql, text, verdict } from "./rig.mjs";

const source = (column) => `
import { t, table } from "@reprise/module";
table("player", { columns: { id: t.u32, ${column} }, key: "id" });`;
const [nodes, first, second] = await Promise.all([cluster(), build(source("guild: t.string")), build(source('clan: t.string.was("guild")'))]);
await publish(first);
await sql("INSERT INTO player VALUES (1, 'Owls'), (2, 'Foxes')");

let published = isControl && (await publish(second));
const slow = createServer((near) => {
  const far = connect(nodes[0].port, "127.0.0.1").on("error", () => {});
  near.on("error", () => {}).pipe(far);
  far.on("data", async (bytes) => {
    if (bytes.includes("Owls")) published ||= publish(second);
    await published;
    near.write(bytes);
  });
});
const url = `http://127.0.0.1:${await listen(slow)}`;
const { code, all } = await reprise(["export", "player", "--plain", "--format", "csv", "--world", "game", "--url", url]);
if (!published) cannot(`no rows came through the proxy: ${all}`);
verdict(code === 0 && !all.includes("Owls"), `the export exited with ${code}, and wrote ${text(all)}`);
