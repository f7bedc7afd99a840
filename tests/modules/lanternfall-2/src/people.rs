//! Every sleeper has a row in `player`, so that table is large; and everyone watches `avatar`.

#![allow(missing_docs)]

use reprise_module::prelude::*;

#[table(visible = "identity = :caller")]
pub struct Player {
    #[key]
    pub id: u64,
    #[unique]
    pub identity: Identity,
    pub days_away: u32,
    pub story: String,
    #[index]
    pub guild: u32,
}

#[table(public)]
pub struct Avatar {
    #[key]
    pub id: u64,
    pub name: String,
    pub crafted: u32,
    pub title: u16,
}

impl Player {
    pub fn new(id: u64, identity: Identity, story: String) -> Self {
        Self {
            id,
            identity,
            days_away: 0,
            story,
            guild: 0,
        }
    }
}

impl Avatar {
    pub fn new(id: u64, name: String) -> Self {
        Self {
            id,
            name,
            crafted: 0,
            title: 0,
        }
    }
}
