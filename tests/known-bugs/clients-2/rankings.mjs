// Random rankings under a rule, live and one-off, against a model.
import { bindings, build, cluster, publish, sql, text, through, verdict } from "./rig.mjs";

const INDEXES = [`p: "points"`, `p: ["level", "points"]`, `p: ["points", "level"]`, `p: ["zone", "points"], l: "level"`];
const source = `import { reducer, t, table } from "@reprise/module";
const columns = { id: t.u32, owner: t.identity, cloaked: t.bool, level: t.u8, zone: t.u8, points: t.u32 };
const all = [${INDEXES.map((it, n) => `table("s${n}", { columns, key: "id", indexes: { ${it}, owner: "owner" }, visible: "NOT cloaked OR owner = :caller" })`)}];
export const put = reducer({ args: columns, run(_, row) { for (const it of all) it.upsert(row); } });`;
const [nodes, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
const world = await (await bindings(module)).World.connect(through(nodes));
world.onClosed((reason) => verdict(true, `closed: ${reason}`));
const dice = (sides) => Math.floor(Math.random() * sides);
const pick = (list) => list[dice(list.length)];
const rows = new Map();
function put() {
  const owner = pick([world.identity, "1".repeat(32)]);
  const row = { id: dice(40), owner, cloaked: dice(3) === 0, level: dice(3), zone: dice(3), points: dice(12) };
  rows.set(row.id, row);
  return world.reducers.put(row);
}
function condition() {
  const [c, a, b] = [pick(["level", "level", "zone", "points"]), dice(3), dice(3)];
  return pick([
    [`${c} = ${a}`, (it) => it[c] === a],
    [`${c} IN (${a}, ${b})`, (it) => it[c] === a || it[c] === b],
    [`${c} >= ${a} AND ${c} <= ${a}`, (it) => it[c] === a],
    [`${c} > ${a}`, (it) => it[c] > a],
    [`${c} <> ${a}`, (it) => it[c] !== a],
    [`(level = ${a} AND zone = 0 OR level = ${b} AND points > 5)`, (it) => (it.level === a && it.zone === 0) || (it.level === b && it.points > 5)],
    ["cloaked", (it) => it.cloaked],
    ["NOT cloaked", (it) => !it.cloaked],
  ]);
}
let checks = 0, refusals = 0;
for (const end = Date.now() + 40_000; Date.now() < end; ) {
  const tests = Array.from({ length: 1 + dice(2) }, condition);
  const [sign, limit] = [pick([1, -1]), 1 + dice(4)];
  const order = [...pick([[], ["level"], ["zone"], ["level", "zone"], ["cloaked"]]).map((it) => [it, pick([1, -1])]), ["points", sign], ...pick([[], [["id", sign]]])];
  const query = `SELECT * FROM s${dice(4)} WHERE ${tests.map((it) => it[0]).join(" AND ")} ORDER BY ${order.map(([c, s]) => c + (s < 0 ? " DESC" : ""))} LIMIT ${limit}`;
  const compare = (a, b) => order.reduce((found, [c, s]) => found || s * (a[c] - b[c]), 0);
  const keys = (list) => text(list.map((it) => order.map(([c]) => it[c])));
  const result = world.result(query);
  if (await world.subscribe(query).then(() => false, () => ++refusals)) continue;
  for (let i = 0; i < 5; i++, checks++) {
    await Promise.all([put(), put(), put()]);
    const seen = [...rows.values()].filter((it) => (!it.cloaked || it.owner === world.identity) && tests.every((test) => test[1](it)));
    const [model, live] = [keys(seen.sort(compare).slice(0, limit)), keys([...result].sort(compare))];
    const once = i ? model : keys(await sql(query, world.token));
    if (live !== model || once !== model) verdict(true, `${query}: the model has ${model}, the view ${live}, a query ${once}`);
  }
  await world.unsubscribe(query);
}
verdict(false, `${checks} comparisons agreed, and ${refusals} queries were refused`);
