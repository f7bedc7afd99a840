//! Everything that the world holds.
//!
//! A player is spread over several tables, by who may see each part and how often it changes. A
//! step rewrites only a small `location` row, and so that is all that the neighbours are sent.

#![allow(missing_docs)]

use reprise_module::prelude::*;

pub use crate::people::*;
pub use crate::places::*;

/// The key of a table that has one row.
pub const ONLY_ROW: u8 = 0;

/// The numbers that the owner can change while the world runs.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Rules {
    #[key]
    pub id: u8,
    /// How many tiles one move may cover.
    pub max_step: u32,
    /// From how many tiles away a vein can be mined.
    pub reach: u32,
    /// The ore in a full vein.
    pub vein_ore: u32,
    pub respawn_after: Duration,
    pub rest_every: Duration,
    pub offer_lifetime: Duration,
}

/// Counts all that has entered or left the economy, so that what is in it can be audited.
#[table]
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    #[key]
    pub id: u8,
    pub players: u64,
    pub gold_minted: u64,
    pub gold_burned: u64,
    pub ore_gathered: u64,
    pub ore_burned: u64,
    pub items_crafted: u64,
    pub items_burned: u64,
}

/// A chunk of the map, or a plot of a sleeper's land.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Terrain {
    #[key]
    pub id: u64,
    pub growth: u32,
    /// The stamina that each tile costs, row by row.
    pub tiles: Blob,
}

#[table(visible = "owner = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Vitals {
    #[key]
    pub owner: Identity,
    pub stamina: u32,
}

#[table(visible = "owner = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Purse {
    #[key]
    pub owner: Identity,
    pub gold: u64,
    pub ore: u64,
}

/// A lantern in someone's pack.
#[table(visible = "owner = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Item {
    #[key]
    pub id: u64,
    #[index]
    pub owner: Identity,
    pub brightness: u32,
    pub engraving: String,
}

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Vein {
    #[key]
    pub id: u64,
    #[index]
    pub chunk: u32,
    pub x: u32,
    pub y: u32,
    pub ore_left: u32,
    /// All the ore that it has ever given.
    pub mined: u64,
}

/// A lantern held by the market until it is sold, withdrawn or expires.
#[table(visible = "seller = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    #[key]
    #[auto]
    pub id: u64,
    #[index]
    pub seller: Identity,
    pub item: u64,
    pub brightness: u32,
    pub engraving: String,
    pub price: u64,
    #[due]
    pub expires: Timestamp,
}

/// What passers-by see of the offer with the same id.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    #[key]
    pub id: u64,
    #[index]
    pub chunk: u32,
    pub brightness: u32,
    pub price: u64,
}

/// Names the seller of the offer with the same id. It stands until that would have expired.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Stall {
    #[key]
    pub id: u64,
    #[index]
    pub chunk: u32,
    pub seller: String,
    #[due]
    pub closes: Timestamp,
}

/// Gives stamina back to a player who is in the world.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Rest {
    #[key]
    pub owner: Identity,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Duration,
}

/// Refills an empty vein.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Respawn {
    #[key]
    pub vein: u64,
    #[due]
    pub due: Timestamp,
}

/// Ages the sleepers and what they own.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Weather {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Duration,
    /// One more than the highest sleeper's number.
    pub sleepers: u64,
}

#[event(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Chat {
    pub chunk: u32,
    pub speaker: u64,
    pub text: String,
}

impl Rules {
    pub(crate) fn current(tx: &Tx) -> Self {
        tx.rules().get(ONLY_ROW).expect("`init` wrote the rules")
    }
}

impl Ledger {
    pub(crate) fn current(tx: &Tx) -> Self {
        tx.ledger().get(ONLY_ROW).expect("`init` opened the ledger")
    }

    /// Makes an entry, and returns the totals after it.
    pub fn record(tx: &mut Tx, entry: impl FnOnce(&mut Self)) -> Result<Self> {
        let mut ledger = Self::current(tx);
        entry(&mut ledger);
        tx.ledger().update(&ledger)?;
        Ok(ledger)
    }
}

impl Purse {
    pub fn of(tx: &Tx, owner: Identity) -> Self {
        tx.purse().get(owner).expect("every player has a purse")
    }
}
