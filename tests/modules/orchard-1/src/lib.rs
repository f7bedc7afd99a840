//! The first of four versions of a game, which between them make every kind of change to a schema.

#![allow(missing_docs)]

pub mod rules;

use reprise_module::prelude::*;

type TreeId = u32;

#[table(public)]
#[derive(Default)]
pub struct Tree {
    #[key]
    pub id: TreeId,
    #[index]
    pub plot: u8,
    pub fruit: u8,
    pub tag: u32,
    pub age: i16,
}

#[table(public)]
pub struct Scrap {
    #[key]
    pub id: u8,
}

#[reducer(init)]
pub fn init(tx: &mut Tx) -> Result<()> {
    Ok(tx.scrap().upsert(&Scrap { id: 1 })?)
}

#[reducer]
pub fn graft(tx: &mut Tx, from: u32, onto: u32) -> Result<()> {
    rules::move_beside(tx, onto, from)
}
