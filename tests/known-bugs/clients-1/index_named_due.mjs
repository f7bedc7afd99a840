// B1924. A table of timers has an index on (owner, due) that is called `due`, as its due column is. The control calls it `of_owner`.
import { ask, build, cannot, cluster, isControl, reprise, text, verdict } from "./rig.mjs";

const name = isControl ? "of_owner" : "due";
const [nodes, module] = await Promise.all([cluster(), build(`
import { reducer, seconds, t, table, timer } from "@reprise/module";
const crafts = table("craft", {
  columns: { id: t.u32, owner: t.u64, due: t.timestamp },
  key: "id",
  due: "due",
  indexes: { ${name}: ["owner", "due"] },
});
export const finish = timer(crafts, () => {});
export const begin = reducer({ returns: t.u32, run(tx) {
  crafts.insert({ id: 1, owner: 7n, due: tx.time + seconds(60) });
  return crafts.by.${name}.equal(7n).count();
} });`)]);
const { code, all } = await reprise(["publish", module, "--world", "game"]);
if (code) all.includes("bad_module") ? verdict(false, all.trim()) : cannot(all);
const reply = await ask(nodes[0], "POST", "worlds/game/call/begin");
if (reply.status !== 200) cannot(text(reply));
verdict(reply.value !== 1, `the player has one craft, and the index finds ${reply.value}`);
