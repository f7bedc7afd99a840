//! A payday goes through the purses, which are moving to a table with another key.

#![allow(missing_docs)]

pub mod rules;

use reprise_module::prelude::*;

use crate::rules::*;

#[table]
pub struct Purse {
    #[key]
    pub hero: u8,
}

#[reducer(timer)]
pub fn pay(tx: &mut Tx, payday: Payday) -> Result {
    tx.sweep(payday, 1, |tx, _, it: Purse| rules::note(tx, it.hero))?;
    Ok(())
}

#[reducer]
pub fn begin(tx: &mut Tx) -> Result {
    for (hero, name) in (0..).zip(["Ada", "Bo", "Cy"].map(String::from)) {
        tx.purse().insert(Purse { hero })?;
        tx.wallet().insert(Wallet { name, hero })?;
    }
    let (due, cursor) = (tx.time(), Cursor::default());
    Ok(tx.payday().upsert(&Payday { id: 0, due, cursor })?)
}
