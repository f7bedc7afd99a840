// The world's first state, and changing its rules.

import { milliseconds, onInit, reducer, seconds } from "@reprise/module";
import { build_map } from "./map.js";
import { ledger, ONLY_ROW, RULE_COLUMNS, rules } from "./tables.js";

/** Makes a world that can be played at once. */
export const init = onInit((tx) => {
  rules.insert({
    id: ONLY_ROW,
    max_step: 4,
    reach: 16,
    vein_ore: 20,
    respawn_after: seconds(1),
    rest_every: milliseconds(500),
    offer_lifetime: seconds(10),
  });
  ledger.insert({
    id: ONLY_ROW,
    players: 0n,
    gold_minted: 0n,
    gold_burned: 0n,
    ore_gathered: 0n,
    ore_burned: 0n,
    items_crafted: 0n,
    items_burned: 0n,
  });
  build_map.run(tx, { x: 0, y: 0, width: 2, height: 2 });
});

/** Replaces the rules. Timers that are already set keep their times. */
export const configure = reducer({
  args: RULE_COLUMNS,
  owner: true,
  run: (_tx, numbers) => rules.update({ id: ONLY_ROW, ...numbers }),
});
