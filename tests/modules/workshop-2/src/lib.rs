//! It merges a purse's coins and widens its key, and counts a craft in nails, which no longer overflow.

#![allow(missing_docs)]

use reprise_module::prelude::*;

#[table(public)]
pub struct Purse {
    #[key]
    pub id: u64,
    pub total: u64,
}

#[table]
pub struct Craft {
    #[key]
    #[auto]
    pub id: u64,
    #[due]
    pub due: Timestamp,
    pub nails: u32,
}

#[table]
pub struct Audit {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[cursor]
    pub cursor: Cursor,
}

#[table(public)]
pub struct Loot {
    #[key]
    pub craft: u64,
    pub nails: u32,
}

/// Its name must not clash with what the attribute makes for `Loot`.
#[table]
pub struct LootTable {
    #[key]
    pub id: u8,
}

#[derive(Data)]
pub struct OldPurse {
    id: u32,
    gold: u32,
    silver: u32,
}

#[migration(consumes(gold, silver))]
pub fn add_up(old: OldPurse) -> Purse {
    let total = u64::from(old.gold) * 100 + u64::from(old.silver);
    Purse {
        id: old.id.into(),
        total,
    }
}

#[derive(Data)]
pub struct OldCraft {
    id: u64,
    due: Timestamp,
    gold: u8,
}

#[migration(consumes(gold))]
pub fn count_nails(OldCraft { id, due, gold }: OldCraft) -> Craft {
    let nails = u32::from(gold) * 10;
    Craft { id, due, nails }
}

#[reducer(timer)]
pub fn finish(tx: &mut Tx, craft: Craft) -> Result {
    let Craft { id, nails, .. } = craft;
    ensure!(nails <= 2000, "the forge is too small");
    tx.loot().insert(Loot { craft: id, nails })?;
    Ok(())
}

#[reducer(background)]
pub fn audit(tx: &mut Tx, audit: Audit) -> Result {
    tx.sweep(audit, 1, |_, _, _: Purse| Ok(()))?;
    Ok(())
}
