// What must always be true: nothing is made or lost without an entry in the ledger. Each check reads
// whole tables in one transaction, which suits a world of up to a few hundred players.

import { ensure, invariant } from "@reprise/module";
import { FIRST_SLEEPER_ID } from "./sleepers.js";
import { currentLedger, items, listings, offers, purses, veins } from "./tables.js";

const BUDGET = { budgetUs: 10_000 };

/** The gold in all purses is what was minted and not burned. */
export const check_gold = invariant(() => {
  const { gold_minted, gold_burned } = currentLedger();
  balance("gold", sum(purses, "gold"), gold_minted, gold_burned);
}, BUDGET);

/** The ore in all purses is what the veins gave and crafting has not used. */
export const check_ore = invariant(() => {
  const { ore_gathered, ore_burned } = currentLedger();
  balance("mined ore", sum(veins, "mined"), ore_gathered, 0n);
  balance("ore", sum(purses, "ore"), ore_gathered, ore_burned);
}, BUDGET);

/** Every item that was crafted and not burned is in exactly one pack or offer. */
export const check_items = invariant(() => {
  const inPacks = items.by.key.range({ lt: FIRST_SLEEPER_ID });
  const held = new Set(inPacks.values().map((item) => item.id));
  for (const { id, item } of offers) {
    ensure(!held.has(item), `item ${item} is in two places`);
    ensure(listings.get(id), `offer ${id} is not listed`);
    held.add(item);
  }
  const [listed, offered] = [listings.count(), offers.count()];
  ensure(listed === offered, `${listed} listings show ${offered} offers`);

  const { items_crafted, items_burned } = currentLedger();
  balance("items", BigInt(held.size), items_crafted, items_burned);
}, BUDGET);

function sum<Column extends string>(
  rows: Iterable<Record<NoInfer<Column>, bigint>>,
  column: Column,
): bigint {
  let total = 0n;
  for (const row of rows) total += row[column];
  return total;
}

function balance(what: string, found: bigint, made: bigint, burned: bigint): void {
  ensure(
    found + burned === made,
    `found ${found} ${what}, but ${made} were made and ${burned} burned`,
  );
}
