//! Loops that write to the table which they go through. Each returns how many rows it was given.

use reprise_module::prelude::*;

use crate::{Purse, PurseAccess};

/// Each purse in turn gives a coin to the next.
#[reducer(budget_us = 10_000)]
pub fn pass_on(tx: &mut Tx) -> Result<u32> {
    visit(tx.purse().iter(), |mut purse| {
        if let Some(mut next) = tx.purse().get(purse.id + 1) {
            (purse.gold, next.gold) = (purse.gold - 1, next.gold + 1);
            tx.purse().update(&purse)?;
            tx.purse().update(&next)?;
        }
        Ok(())
    })
}

/// Each that is still there deletes the next, from within a scan of its own.
#[reducer(budget_us = 10_000)]
pub fn cull(tx: &mut Tx) -> Result<u32> {
    visit(tx.purse().iter(), |purse| {
        for next in tx.purse().by_key().range(purse.id + 1..purse.id + 2) {
            tx.purse().delete(next.id);
        }
        Ok(())
    })
}

/// Each gets richer, and so moves further along the index.
#[reducer(budget_us = 10_000)]
pub fn raise(tx: &mut Tx) -> Result<u32> {
    visit(tx.purse().by_gold().range(..100), |mut purse| {
        purse.gold += 10;
        Ok(tx.purse().update(&purse)?)
    })
}

/// Each adds another, beyond the last.
#[reducer(budget_us = 10_000)]
pub fn double(tx: &mut Tx) -> Result<u32> {
    visit(tx.purse().iter(), |purse| {
        let id = purse.id + 1000;
        tx.purse().insert(Purse { id, ..purse })?;
        Ok(())
    })
}

fn visit(
    mut purses: impl Iterator<Item = Purse>,
    mut each: impl FnMut(Purse) -> Result,
) -> Result<u32> {
    purses.try_fold(0, |count, purse| each(purse).map(|()| count + 1))
}
