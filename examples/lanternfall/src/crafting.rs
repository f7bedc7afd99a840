//! Ore becomes lanterns, and lanterns go in a pack of limited size.

use reprise_module::prelude::*;

use crate::players::{spend_stamina, whereabouts};
use crate::tables::*;

/// The items that one player can carry.
pub const PACK_ITEMS: usize = 8;

/// Makes a lantern from one ore, and returns its id. Each is brighter than its maker's last.
#[reducer]
pub fn craft(tx: &mut Tx) -> Result<u64> {
    let here = whereabouts(tx)?;
    let mut purse = Purse::of(tx, tx.caller());
    purse.ore = purse.ore.checked_sub(1).ok_or("no ore")?;
    tx.purse().update(&purse)?;

    let mut avatar = tx.avatar().get(here.id).ok_or("no such player")?;
    avatar.crafted += 1;
    tx.avatar().update(&avatar)?;

    let ledger = Ledger::record(tx, |ledger| {
        ledger.ore_burned += 1;
        ledger.items_crafted += 1;
    })?;
    let lantern = Item {
        id: ledger.items_crafted,
        owner: tx.caller(),
        brightness: avatar.crafted,
        engraving: avatar.name,
    };
    stow(tx, lantern)?;

    spend_stamina(tx, 1)?;
    Ok(ledger.items_crafted)
}

/// Puts an item in its owner's pack. If that is full, the oldest item there is burned.
pub(crate) fn stow(tx: &mut Tx, item: Item) -> Result {
    let mut pack = tx.item().by_owner().equal(item.owner).iter();
    if let Some(oldest) = pack.next()
        && 1 + pack.count() >= PACK_ITEMS
    {
        tx.item().delete(oldest.id);
        Ledger::record(tx, |ledger| ledger.items_burned += 1)?;
    }
    tx.item().insert(item)?;
    Ok(())
}
