//! The fault test's module with another new column, and indexes on it. After the second edition, a
//! function converts the purses, so the views of them are loaded again.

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

changing_tables!(
    #[index]
    wax = 9
);

#[derive(Data)]
pub struct SealedPurse {
    seal: u64,
    id: u64,
    shelf: u64,
    coins: u64,
}

#[migration(consumes(seal))]
pub fn melt_seal(old: SealedPurse) -> Purse {
    Purse {
        wax: old.seal + 2,
        ..Purse::new(old.id, old.shelf, old.coins)
    }
}
