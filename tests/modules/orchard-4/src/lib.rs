//! It widens a column and the primary key, with a migration function for each of the two versions
//! that a world may have. Its upgrade reducer writes to a table that players may be watching,
//! and emits an event.

#![allow(missing_docs)]

#[path = "../../orchard-1/src/rules.rs"]
pub mod rules;

use reprise_module::prelude::*;

use self::rules::{Harvest, fence};

type TreeId = u64;

#[table(public)]
#[derive(Default)]
pub struct Tree {
    #[key]
    pub id: TreeId,
    #[index]
    pub plot: u8,
    pub fruit: u32,
    pub tag: u32,
    #[was(age)]
    pub years: i16,
}

#[table(public, was = "basket")]
pub struct Barrel {
    #[key]
    pub trees: u64,
}

#[derive(Data)]
pub struct SecondTree {
    id: u32,
    height: u8,
    plot: u8,
    fruit: u8,
    tag: u32,
    age: i16,
}

#[derive(Data)]
pub struct ThirdTree {
    id: u32,
    plot: u8,
    fruit: u8,
    tag: u32,
    years: i16,
}

#[migration]
pub fn from_second(old: SecondTree) -> Result<Tree> {
    let SecondTree {
        id,
        plot,
        fruit,
        tag,
        age: years,
        ..
    } = old;
    from_third(ThirdTree {
        id,
        plot,
        fruit,
        tag,
        years,
    })
}

#[migration]
pub fn from_third(old: ThirdTree) -> Result<Tree> {
    ensure!(old.plot != u8::MAX, "tree {} is off the map", old.id);
    Ok(Tree {
        id: old.id.into(),
        plot: old.plot,
        fruit: u32::from(old.fruit) * 10,
        tag: old.tag,
        years: old.years + 1,
    })
}

#[reducer(upgrade)]
pub fn open_the_gate(tx: &mut Tx) -> Result<()> {
    tx.emit(&Harvest { plot: 0, tag: 0 });
    fence(tx, 9, true)
}

/// Its parameters have changed places again.
#[reducer]
pub fn graft(tx: &mut Tx, from: u32, onto: u32) -> Result<()> {
    rules::move_beside(tx, onto, from)
}
