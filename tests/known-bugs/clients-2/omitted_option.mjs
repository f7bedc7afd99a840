// A reducer inserts a row without its optional column, which is allowed, and passes the row that it gets back to
// `update`. The control's table numbers its rows.
import { build, call, cluster, isControl, publish, text, verdict } from "./rig.mjs";

const source = `import { reducer, t, table } from "@reprise/module";
const heroes = table("hero", { columns: { id: t.u32, gold: t.u32, nick: t.option(t.string) }, key: "id"${isControl ? ', auto: "id"' : ""} });
export const join = reducer({ run() {
  const hero = heroes.insert({ id: 0, gold: 0 });
  heroes.update({ ...hero, gold: 10 });
} });`;
const [, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
const reply = await call("join");
verdict(Boolean(reply.error), `updating the row that insert gave: ${text(reply)}`);
