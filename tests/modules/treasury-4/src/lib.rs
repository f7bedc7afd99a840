//! The purses' name passes to a table with another key, which its payday goes through.

#![allow(missing_docs)]

#[path = "../../treasury-1/src/rules.rs"]
pub mod rules;

use reprise_module::prelude::*;

use crate::rules::Payday;

#[table(was = "purse")]
pub struct OldPurse {
    #[key]
    pub hero: u8,
}

#[table]
pub struct Purse {
    #[key]
    pub name: String,
    pub holder: u8,
}

#[reducer(timer)]
pub fn pay(tx: &mut Tx, payday: Payday) -> Result {
    tx.sweep(payday, 1, |tx, _, it: Purse| rules::note(tx, it.holder))?;
    Ok(())
}
