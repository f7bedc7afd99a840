// Veins give ore until they run out, and fill again a while later.

import { ensure, fail, isPrediction, reducer, t, timer } from "@reprise/module";
import { distance } from "./map.js";
import { spendStamina, whereabouts } from "./players.js";
import { currentRules, purseOf, purses, record, respawns, veins } from "./tables.js";

/** Takes one ore. Calls run one at a time, so of all who reach for the last, one gets it. */
export const gather = reducer({
  args: { vein: t.u64 },
  returns: t.struct({ ore: t.u64, ore_left: t.u32, mined: t.u64 }),
  predict: true,
  run(tx, args) {
    const here = whereabouts(tx);
    const rules = currentRules();
    const vein = veins.get(args.vein) ?? fail("no such vein");
    ensure(distance(here, vein.x, vein.y) <= rules.reach, "too far");
    ensure(vein.ore_left > 0, "the vein is empty");

    vein.ore_left -= 1;
    vein.mined += 1n;
    veins.update(vein);
    // No player sees the timers or the ledger, so a prediction leaves them out.
    if (vein.ore_left === 0 && !isPrediction()) {
      respawns.insert({ vein: vein.id, due: tx.time + rules.respawn_after });
    }

    const purse = purseOf(tx.caller);
    purse.ore += 1n;
    purses.update(purse);
    if (!isPrediction()) record((totals) => (totals.ore_gathered += 1n));

    spendStamina(tx, 1);
    return { ore: purse.ore, ore_left: vein.ore_left, mined: vein.mined };
  },
});

/** Fills a vein that ran out. */
export const refill = timer(respawns, (tx, { vein }) => {
  set_vein.run(tx, { vein, ore_left: currentRules().vein_ore });
});

/** Sets a vein's ore, and cancels any refill that it was waiting for. */
export const set_vein = reducer({
  args: { vein: t.u64, ore_left: t.u32 },
  owner: true,
  run(_tx, args) {
    const vein = veins.get(args.vein) ?? fail("no such vein");
    respawns.delete(vein.id);
    vein.ore_left = args.ore_left;
    veins.update(vein);
  },
});
