//! Veins give ore until they run out, and fill again a while later.

use reprise_module::prelude::*;

use crate::map;
use crate::players::{spend_stamina, whereabouts};
use crate::tables::*;

/// How things stand after a swing of the pick.
#[derive(Clone, Copy, Debug, PartialEq, Data)]
pub struct Haul {
    /// In the miner's purse.
    pub ore: u64,
    /// In the vein.
    pub ore_left: u32,
    /// Which of the vein's ores this was, from 1. No two hauls have the same.
    pub mined: u64,
}

/// Takes one ore. Calls run one at a time, so of all who reach for the last, one gets it.
#[reducer(predict)]
pub fn gather(tx: &mut Tx, vein: u64) -> Result<Haul> {
    let (here, rules) = (whereabouts(tx)?, Rules::current(tx));
    let mut vein = tx.vein().get(vein).ok_or("no such vein")?;
    let distance = map::distance((here.x, here.y), (vein.x, vein.y));
    ensure!(distance <= rules.reach, "too far");
    ensure!(vein.ore_left > 0, "the vein is empty");

    vein.ore_left -= 1;
    vein.mined += 1;
    tx.vein().update(&vein)?;
    // No player sees the timers or the ledger, so a prediction leaves them out.
    if vein.ore_left == 0 && !tx.is_prediction() {
        let due = tx.time() + rules.respawn_after;
        tx.respawn().insert(Respawn { vein: vein.id, due })?;
    }

    let mut purse = Purse::of(tx, tx.caller());
    purse.ore += 1;
    tx.purse().update(&purse)?;
    if !tx.is_prediction() {
        Ledger::record(tx, |ledger| ledger.ore_gathered += 1)?;
    }

    spend_stamina(tx, 1)?;
    Ok(Haul {
        ore: purse.ore,
        ore_left: vein.ore_left,
        mined: vein.mined,
    })
}

/// Fills a vein that ran out.
#[reducer(timer)]
pub fn refill(tx: &mut Tx, respawn: Respawn) -> Result {
    set_vein(tx, respawn.vein, Rules::current(tx).vein_ore)
}

/// Sets a vein's ore, and cancels any refill that it was waiting for.
#[reducer(owner)]
pub fn set_vein(tx: &mut Tx, vein: u64, ore_left: u32) -> Result {
    let vein = tx.vein().get(vein).ok_or("no such vein")?;
    tx.respawn().delete(vein.id);
    Ok(tx.vein().update(&Vein { ore_left, ..vein })?)
}
