//! It drops a table, a column, an index and a reducer, and renames a table and a column. It also
//! makes tags unique, so it fails if two trees have the same.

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
    #[index]
    pub plot: u8,
    pub fruit: u8,
    #[unique]
    pub tag: u32,
    #[was(age)]
    pub years: i16,
}

#[table(public, was = "basket")]
pub struct Barrel {
    #[key]
    pub trees: u64,
}

/// Its parameters have changed places.
#[reducer]
pub fn graft(tx: &mut Tx, onto: u32, from: u32) -> Result<()> {
    rules::move_beside(tx, onto, from)
}
