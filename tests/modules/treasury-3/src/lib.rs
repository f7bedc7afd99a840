//! It drops the purses.

#![allow(missing_docs)]

#[path = "../../treasury-1/src/rules.rs"]
pub mod rules;

use reprise_module::prelude::*;

use crate::rules::Payday;

#[reducer(timer)]
pub fn pay(tx: &mut Tx, payday: Payday) -> Result {
    tx.sweep(payday, 1, |tx, _, it: rules::Wallet| {
        rules::note(tx, it.hero)
    })?;
    Ok(())
}
