// Ore becomes lanterns, and lanterns go in a pack of limited size.

import { ensure, fail, type Infer, reducer, t } from "@reprise/module";
import { spendStamina, whereabouts } from "./players.js";
import { avatars, items, purseOf, purses, record } from "./tables.js";

/** The items that one player can carry. */
const PACK_ITEMS = 8;

/** Makes a lantern from one ore, and returns its id. Each is brighter than its maker's last. */
export const craft = reducer({
  returns: t.u64,
  run(tx) {
    const here = whereabouts(tx);
    const purse = purseOf(tx.caller);
    ensure(purse.ore > 0n, "no ore");
    purse.ore -= 1n;
    purses.update(purse);

    const avatar = avatars.get(here.id) ?? fail("no such player");
    avatar.crafted += 1;
    avatars.update(avatar);

    const id = record((totals) => {
      totals.ore_burned += 1n;
      totals.items_crafted += 1n;
    }).items_crafted;
    stow({ id, owner: tx.caller, brightness: avatar.crafted, engraving: avatar.name });

    spendStamina(tx, 1);
    return id;
  },
});

/** Puts an item in its owner's pack. If that is full, the oldest item there is burned. */
export function stow(item: Infer<typeof items>): void {
  const pack = items.by.owner.equal(item.owner);
  const oldest = pack.count(PACK_ITEMS) === PACK_ITEMS && pack.first();
  if (oldest) {
    items.delete(oldest.id);
    record((totals) => (totals.items_burned += 1n));
  }
  items.insert(item);
}
