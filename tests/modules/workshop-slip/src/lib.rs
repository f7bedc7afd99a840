//! An upgrade of `workshop-1` whose migration function takes `gold` with the wrong type.

#![allow(missing_docs)]

use reprise_module::prelude::*;

#[table(public)]
pub struct Purse {
    #[key]
    pub id: u32,
    pub total: u64,
}

#[derive(Data)]
pub struct OldPurse {
    id: u32,
    gold: u64,
    silver: u32,
}

#[migration(consumes(gold, silver))]
pub fn add_up(old: OldPurse) -> Purse {
    let (id, total) = (old.id, old.gold * 100 + u64::from(old.silver));
    Purse { id, total }
}
