//! Where the players are. `tests/modules/lanternfall-guilds` also indexes them by tile.

#![allow(missing_docs)]

use reprise_module::prelude::*;

/// Where a player stands, while they are in the world.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Location {
    #[key]
    pub id: u64,
    #[index]
    pub chunk: u32,
    pub x: u32,
    pub y: u32,
}
