//! Where the players are, with an index for boxes.

#![allow(missing_docs)]

use reprise_module::prelude::*;

/// Where a player stands, while they are in the world.
#[table(public, index(tile(x, y)))]
#[derive(Clone, Debug, PartialEq)]
pub struct Location {
    #[key]
    pub id: u64,
    #[index]
    pub chunk: u32,
    pub x: u32,
    pub y: u32,
}
