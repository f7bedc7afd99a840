//! A module for tests: a tick with more work than its budget allows, which it puts off only if it is told to.

#![allow(missing_docs)]

use std::hint::black_box;

use reprise_module::prelude::*;

/// What is kept for the monster in hand, for saving the tick's place, and for clearing up.
const RESERVE: Duration = Duration::from_micros(100);
/// A monster's search takes about a hundredth of the budget.
const SEARCH_STEPS: u64 = 15_000;

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Monster {
    #[key]
    pub id: u8,
    pub moves: u32,
}

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Zone {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Duration,
    pub sheds: bool,
    /// The monster to go on from.
    pub next: u8,
}

#[reducer]
pub fn spawn(tx: &mut Tx, count: u8) -> Result {
    for id in 0..count {
        tx.monster().upsert(&Monster { id, moves: 0 })?;
    }
    Ok(())
}

#[reducer]
pub fn start(tx: &mut Tx, sheds: bool) -> Result {
    let (due, every) = (tx.time(), Duration::from_millis(200));
    Ok(tx.zone().upsert(&Zone {
        id: 0,
        due,
        every,
        sheds,
        next: 0,
    })?)
}

#[reducer]
pub fn stop(tx: &mut Tx) {
    tx.zone().delete(0);
}

/// Moves monsters for as long as it may, and returns the first that it did not reach.
#[reducer]
pub fn stampede(tx: &mut Tx, first: u8) -> Result<u8> {
    advance(tx, first, true)
}

#[reducer(timer)]
pub fn tick(tx: &mut Tx, mut zone: Zone) -> Result {
    zone.next = advance(tx, zone.next, zone.sheds)?;
    Ok(tx.zone().update(&zone)?)
}

fn advance(tx: &mut Tx, first: u8, sheds: bool) -> Result<u8> {
    for id in first..=u8::MAX {
        if sheds && tx.budget_left() < RESERVE {
            return Ok(id);
        }
        let Some(mut monster) = tx.monster().get(id) else {
            break;
        };
        let step = |it: u64, _| (it ^ (it >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        black_box((0..SEARCH_STEPS).fold(id.into(), step));
        monster.moves += 1;
        tx.monster().update(&monster)?;
    }
    Ok(0)
}
