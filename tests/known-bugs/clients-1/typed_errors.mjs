// `other` (B1904): a reducer fails with a bank's error, and the game asks whether it is the shop's. In the control
// the two variants have different names.
// `long` (B1905): a reducer fails with a list of the 120 items that are missing. The control has 60.
import { bindings, build, cluster, isControl, publish, text, through, verdict } from "./rig.mjs";

const name = isControl ? "Overdrawn" : "TooPoor";
const [nodes, module] = await Promise.all([cluster(), build(`
import { fail, reducer, refusals, t } from "@reprise/module";
const Shop = refusals("ShopError", { TooPoor: t.u32, Missing: t.list(t.u64) });
const Bank = refusals("BankError", { ${name}: t.i32 });
export const borrow = reducer({ run: () => fail(Bank.${name}(5)) });
export const craft = reducer({
  args: { count: t.u32 },
  budgetUs: 10_000,
  run: (_, { count }) => fail(Shop.Missing(Array.from({ length: count }, (_, id) => BigInt(id)))),
});`)]);
await publish(module);
const { World, ShopError } = await bindings(module);
const world = await World.connect(through(nodes));

if (process.argv.includes("long")) {
  const count = isControl ? 60 : 120;
  const { error } = await world.reducers.craft.attempt({ count });
  const found = ShopError.of(error)?.value.length;
  // A failure that says that the value is too large would be right too.
  verdict(found !== count && error.message.startsWith("Missing"), `the reducer failed with ${count} missing items, and the game read ${found ?? "no typed error"}`);
}
const found = ShopError.of((await world.reducers.borrow.attempt()).error);
verdict(found, `the reducer failed with BankError.${name}(5), and ShopError.of gave ${text(found) ?? "none"}`);
