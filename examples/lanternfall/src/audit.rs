//! What must always be true: nothing is made or lost without an entry in the ledger.
//!
//! The simulator calls these between faults, and the owner may at any time. Each reads whole
//! tables in one transaction, which suits a world of up to a few hundred players.

use std::collections::BTreeSet;

use reprise_module::prelude::*;

use crate::sleepers::FIRST_SLEEPER_ID;
use crate::tables::*;

/// The gold in all purses is what was minted and not burned.
#[reducer(invariant, budget_us = 10_000)]
pub fn check_gold(tx: &mut Tx) -> Result {
    let ledger = Ledger::current(tx);
    let held = tx.purse().iter().map(|purse| purse.gold).sum();
    balance("gold", held, ledger.gold_minted, ledger.gold_burned)
}

/// The ore in all purses is what the veins gave and crafting has not used.
#[reducer(invariant, budget_us = 10_000)]
pub fn check_ore(tx: &mut Tx) -> Result {
    let ledger = Ledger::current(tx);
    let mined = tx.vein().iter().map(|vein| vein.mined).sum();
    balance("mined ore", mined, ledger.ore_gathered, 0)?;

    let held = tx.purse().iter().map(|purse| purse.ore).sum();
    balance("ore", held, ledger.ore_gathered, ledger.ore_burned)
}

/// Every item that was crafted and not burned is in exactly one pack or offer.
#[reducer(invariant, budget_us = 10_000)]
pub fn check_items(tx: &mut Tx) -> Result {
    let in_packs = tx.item().by_key().range(..FIRST_SLEEPER_ID);
    let mut items: BTreeSet<_> = in_packs.map(|item| item.id).collect();
    for Offer { id, item, .. } in tx.offer().iter() {
        ensure!(items.insert(item), "item {item} is in two places");
        ensure!(tx.listing().get(id).is_some(), "offer {id} is not listed");
    }
    let (listings, offers) = (tx.listing().count(), tx.offer().count());
    ensure!(
        listings == offers,
        "{listings} listings show {offers} offers"
    );

    let (ledger, held) = (Ledger::current(tx), items.len() as u64);
    balance("items", held, ledger.items_crafted, ledger.items_burned)
}

fn balance(what: &str, found: u64, made: u64, burned: u64) -> Result {
    ensure!(
        found + burned == made,
        "found {found} {what}, but {made} were made and {burned} burned"
    );
    Ok(())
}
