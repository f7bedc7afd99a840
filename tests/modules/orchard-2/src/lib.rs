//! Only additions: a column that moves the others along, an index, a table that does the same, and
//! a reducer that fills it.

#![allow(missing_docs)]

#[path = "../../orchard-1/src/rules.rs"]
pub mod rules;

use reprise_module::prelude::*;

type TreeId = u32;

#[table(public)]
#[derive(Default)]
pub struct Tree {
    #[key]
    pub id: TreeId,
    #[default(7)]
    pub height: u8,
    #[index]
    pub plot: u8,
    #[index]
    pub fruit: u8,
    pub tag: u32,
    pub age: i16,
}

#[table(public)]
pub struct Scrap {
    #[key]
    pub id: u8,
}

#[table(public)]
pub struct Basket {
    #[key]
    pub trees: u64,
}

#[reducer(upgrade)]
pub fn count_trees(tx: &mut Tx) -> Result<()> {
    let trees = tx.tree().count();
    Ok(tx.basket().upsert(&Basket { trees })?)
}

#[reducer]
pub fn graft(tx: &mut Tx, from: u32, onto: u32) -> Result<()> {
    rules::move_beside(tx, onto, from)
}
