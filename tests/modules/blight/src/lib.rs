//! All of Lanternfall, and some rules that never finish.

use std::hint::black_box;

use lanternfall::Haul;
use reprise_module::prelude::*;

/// Has a row while the veins are blighted.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Blight {
    /// Always 0.
    #[key]
    pub id: u8,
}

/// Starts or cures the blight.
#[reducer(owner)]
pub fn set_blight(tx: &mut Tx, is_blighted: bool) -> Result {
    match is_blighted {
        true => tx.blight().upsert(&Blight { id: 0 }).map(drop)?,
        false => drop(tx.blight().delete(0)),
    }
    Ok(())
}

/// The game's `gather`, with a bug that bites every caller once the data is in a certain state.
#[reducer]
pub fn gather_or_loop(tx: &mut Tx, vein: u64) -> Result<Haul> {
    if tx.blight().get(0).is_some() {
        spin(tx)?;
    }
    lanternfall::mining::gather(tx, vein)
}

/// Loops until its budget is gone.
#[reducer]
pub fn spin(_: &mut Tx) -> Result {
    loop {
        black_box(());
    }
}

/// The same, with all the budget that a world allows by default.
#[reducer(budget_us = 10_000)]
pub fn spin_long(tx: &mut Tx) -> Result {
    spin(tx)
}
