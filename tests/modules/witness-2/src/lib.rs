//! The fault test's module with a new column in four tables, and a new table that gives the others
//! new numbers. Views carry on across a switch to it.

#![allow(missing_docs)]

#[path = "../../witness/src/plan.rs"]
mod plan;
#[path = "../../witness/src/rules.rs"]
pub mod rules;
#[path = "../../witness/src/tables.rs"]
mod tables;

use reprise_module::prelude::*;

pub use plan::*;
pub use tables::*;

changing_tables!(seal = 7);

#[table(public)]
pub struct Abacus {
    #[key]
    pub purses: u64,
}

#[reducer(upgrade)]
pub fn count_purses(tx: &mut Tx) -> Result {
    let purses = tx.purse().count();
    Ok(tx.abacus().upsert(&Abacus { purses })?)
}
