// B1918. A live query is lost while its subquery finds too many values, and then comes back with no rows.
// In the control it comes back with one.
import { bindings, build, cannot, cluster, isControl, publish, react, sleep, sql, through, until, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { t, table } from "@reprise/module";
for (const name of ["friend", "online"]) table(name, { columns: { id: t.u32 }, key: "id", public: true });`)]);
await publish(module);
if (isControl) await sql("INSERT INTO online VALUES (0)");
const world = await (await bindings(module)).World.connect(through(nodes));
const { useRows, render } = await react();
let shown;
function Friends() {
  shown = useRows(world, "SELECT * FROM online WHERE id IN (SELECT id FROM friend)");
  return null;
}
render(Friends);
if (!(await until(() => shown && !shown.isLoading, 10)) || shown.error) cannot(`the query did not load: ${shown?.error}`);

await sql(`INSERT INTO friend VALUES ${Array.from({ length: 1100 }, (_, id) => `(${id})`)}`);
if (!(await until(() => shown.error, 30))) cannot("the query was not lost");
let isBack = false;
world.onUpdate(({ missedEvents }) => (isBack ||= missedEvents));
await sql("DELETE FROM friend WHERE id > 0");
if (!(await until(() => isBack, 60))) cannot("the query did not come back");
await sleep(5000);
verdict(shown.error, `5 s after the query came back, the hook has ${shown.rows.length} rows and the error: ${shown.error?.message ?? "none"}`);
