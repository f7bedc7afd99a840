// In Lanternfall, two players reach for the last ore. Each is shown getting it, and the loser is corrected once.

import assert from "node:assert/strict";
import { administer, connect, insist, Wire } from "./rig.js";

const admin = await administer();
await insist(() => admin.reducer("build_map")({ x: 0, y: 0, width: 1, height: 1 }));

async function arrive(name) {
  const wire = new Wire();
  const world = await connect(wire);
  const { rules, player, location, vein, purse, vitals } = world.tables;
  await insist(() => world.reducers.enter({ name, x: 4, y: 4 }));
  await insist(() => world.subscribe(rules, player, location, vein, purse, vitals));
  assert.equal(player.size, 1);

  const shown = [];
  purse.predicted.onUpdate(({ ore }, before) => shown.push(ore - before.ore));
  return { wire, world, shown };
}

const [winner, loser] = [await arrive("Ada"), await arrive("Bob")];
// The second time, the links break before either hears how it went.
for (const mend of [(wire) => wire.release(), (wire) => wire.cut()]) {
  await insist(() => admin.reducer("set_vein")({ vein: 0n, ore_left: 1 }));
  for (const { world, wire, shown } of [winner, loser]) {
    while (world.tables.vein.get(0n).ore_left !== 1) await new Promise(setImmediate);
    wire.hold();
    shown.length = 0;
  }

  const verdicts = [];
  for (const { world, shown } of [winner, loser]) {
    verdicts.push(world.reducers.gather.attempt({ vein: 0n }));
    assert.deepEqual([shown, world.tables.vein.predicted.get(0n).ore_left], [[1n], 0]);
    const left = () => insist(() => admin.sql("SELECT ore_left FROM vein WHERE id = 0"));
    while ((await left()).rows[0].ore_left > 0);
  }
  await Promise.all([winner, loser].map(({ wire }) => mend(wire)));

  const [won, lost] = await Promise.all(verdicts);
  assert.deepEqual([won.outcome, lost.error.message], ["committed", "the vein is empty"]);
  assert.deepEqual([winner.shown, loser.shown], [[1n], [1n, -1n]]);
}
process.exit();
