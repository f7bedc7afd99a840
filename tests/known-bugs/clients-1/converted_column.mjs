// B1907. As in the guide, a migration turns kilos into grams, and `u16` into `u32`, under a client that was built for kilos.
// With `same`, the type stays and a column is added. In the control the new column is an `f64`.
import { bindings, build, cluster, isControl, publish, sleep, sql, through, verdict } from "./rig.mjs";

const source = (columns, more = "") => `
import { migration, t, table } from "@reprise/module";
const veins = table("vein", { columns: { id: t.u32, ${columns} }, key: "id", public: true });
${more}`;
const columns = isControl ? "ore: t.f64" : process.argv.includes("same") ? "ore: t.u16, grade: t.option(t.u8)" : "ore: t.u32";
const grams = "export const grams = migration(veins, { id: t.u32, ore: t.u16 }, (old) => ({ ...old, grade: null, ore: old.ore * 1000 }));";
const [nodes, first, second] = await Promise.all([cluster(), build(source("ore: t.u16")), build(source(columns, grams))]);
await publish(first);
await sql("INSERT INTO vein VALUES (1, 9)");
const world = await (await bindings(first)).World.connect(through(nodes));
let end = "is open";
world.onClosed((reason) => (end = `closed with ${reason?.code}`));
await world.subscribe(world.tables.vein);

console.log((await publish(second, "--break-clients")).trim());
await sleep(2000);
const kilos = world.tables.vein.get(1)?.ore;
verdict(kilos === 9000, `the vein has 9 kilos; the client for kilos shows ${kilos}, and ${end}`);
