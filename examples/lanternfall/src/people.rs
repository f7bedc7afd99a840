//! Who the players are. `tests/modules/lanternfall-2` is this game with more to say about them.

#![allow(missing_docs)]

use reprise_module::prelude::*;

/// Ties a player's identity, which is their own business, to the id that others know them by.
#[table(visible = "identity = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Player {
    #[key]
    pub id: u64,
    #[unique]
    pub identity: Identity,
    pub days_away: u32,
    pub story: String,
}

/// How a player looks to others.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Avatar {
    #[key]
    pub id: u64,
    pub name: String,
    pub crafted: u32,
}

impl Player {
    pub fn new(id: u64, identity: Identity, story: String) -> Self {
        Self {
            id,
            identity,
            days_away: 0,
            story,
        }
    }
}

impl Avatar {
    pub fn new(id: u64, name: String) -> Self {
        Self {
            id,
            name,
            crafted: 0,
        }
    }
}
