//! What every version of the orchard has in common.

use reprise_module::prelude::*;

use crate::{Tree, TreeAccess, TreeId};

/// A tag that no tree keeps.
const SPARE_TAG: u32 = u32::MAX;

#[table(public)]
pub struct Plot {
    #[key]
    pub id: u8,
    pub is_open: bool,
}

#[event(public)]
pub struct Harvest {
    pub plot: u8,
    pub tag: u32,
}

fn find(tx: &Tx, id: u32) -> Result<Tree> {
    Ok(tx.tree().get(TreeId::from(id)).ok_or("no such tree")?)
}

#[reducer(budget_us = 10_000)]
pub fn plant(tx: &mut Tx, first: u32, count: u32, plot: u8) -> Result<()> {
    for id in first..first + count {
        let (id, tag) = (TreeId::from(id), id);
        tx.tree().insert(Tree {
            id,
            plot,
            tag,
            ..Tree::default()
        })?;
    }
    Ok(())
}

#[reducer]
pub fn fell(tx: &mut Tx, id: u32) -> Result<()> {
    ensure!(tx.tree().delete(TreeId::from(id)), "no such tree");
    Ok(())
}

#[reducer]
pub fn tend(tx: &mut Tx, id: u32, plot: u8) -> Result<()> {
    let mut tree = find(tx, id)?;
    (tree.plot, tree.fruit) = (plot, tree.fruit.saturating_add(1));
    tx.tree().update(&tree)?;
    tx.emit(&Harvest {
        plot,
        tag: tree.tag,
    });
    Ok(())
}

#[reducer]
pub fn retag(tx: &mut Tx, id: u32, tag: u32) -> Result<()> {
    Ok(tx.tree().update(&Tree {
        tag,
        ..find(tx, id)?
    })?)
}

#[reducer]
pub fn swap_tags(tx: &mut Tx, one: u32, other: u32) -> Result<()> {
    let tags = (find(tx, one)?.tag, find(tx, other)?.tag);
    retag(tx, one, SPARE_TAG)?;
    retag(tx, other, tags.0)?;
    retag(tx, one, tags.1)
}

#[reducer]
pub fn fence(tx: &mut Tx, id: u8, is_open: bool) -> Result<()> {
    Ok(tx.plot().upsert(&Plot { id, is_open })?)
}

pub fn move_beside(tx: &mut Tx, id: u32, other: u32) -> Result<()> {
    Ok(tx.tree().update(&Tree {
        plot: find(tx, other)?.plot,
        ..find(tx, id)?
    })?)
}
