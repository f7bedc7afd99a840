//! A game with two timers that fail: a craft of too many nails, and an audit that meets an empty purse.

#![allow(missing_docs)]

use reprise_module::prelude::*;

#[table(public)]
pub struct Purse {
    #[key]
    pub id: u32,
    pub gold: u32,
    pub silver: u32,
}

/// It holds the gold that was paid for it.
#[table]
pub struct Craft {
    #[key]
    #[auto]
    pub id: u64,
    #[due]
    pub due: Timestamp,
    pub gold: u8,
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

#[reducer]
pub fn open(tx: &mut Tx, id: u32, gold: u32, silver: u32) -> Result {
    Ok(tx.purse().upsert(&Purse { id, gold, silver })?)
}

#[reducer]
pub fn craft(tx: &mut Tx, gold: u8) -> Result {
    let (id, due) = (0, tx.time());
    tx.craft().insert(Craft { id, due, gold })?;
    Ok(())
}

#[reducer(timer)]
pub fn finish(_: &mut Tx, craft: Craft) -> Result {
    ensure!(craft.gold.checked_mul(10).is_some(), "too many nails");
    Ok(())
}

#[reducer]
pub fn begin_audit(tx: &mut Tx) -> Result {
    let (id, due, cursor) = (0, tx.time(), Cursor::default());
    Ok(tx.audit().upsert(&Audit { id, due, cursor })?)
}

#[reducer(background)]
pub fn audit(tx: &mut Tx, audit: Audit) -> Result {
    tx.sweep(audit, 1, |_, _, purse: Purse| {
        ensure!(purse.gold > 0, "purse {} is empty", purse.id);
        Ok(())
    })?;
    Ok(())
}
