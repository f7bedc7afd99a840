//! All of Lanternfall, with a costly call, a server tick, a background job and a burst of timers.

use std::hint::black_box;

use lanternfall as _;
use reprise_module::prelude::*;

const BEAT: Duration = Duration::from_micros(33_333);
const CHORE_PERIOD: Duration = Duration::from_millis(5);

/// Stands for a search that takes a few milliseconds, such as for a path. The caller can check the result.
#[reducer(budget_us = 10_000)]
pub fn think(_: &mut Tx, start: u64, steps: u32) -> Result<u64> {
    let step = |it: u64, _| (it ^ (it >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    Ok((0..steps).fold(start, step))
}

/// The game's tick, thirty times a second.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Beat {
    /// Always 0.
    #[key]
    pub id: u8,
    /// When it is next due.
    #[due]
    pub due: Timestamp,
    /// Its period.
    #[every]
    pub every: Duration,
}

/// One run of the tick.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Pulse {
    /// How many came before it.
    #[key]
    pub id: u64,
    /// How long after it was due it was given its time.
    pub late_us: u64,
    /// How many fuses were due and had not burnt.
    pub fuses_due: u64,
}

/// A piece of background work, which repeats.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Chore {
    /// Always 0.
    #[key]
    pub id: u8,
    /// When it is next due.
    #[due]
    pub due: Timestamp,
    /// Its period.
    #[every]
    pub every: Duration,
    /// How long it thinks.
    pub steps: u32,
}

/// One of many timers that are due together.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Fuse {
    /// Its number.
    #[key]
    pub id: u32,
    /// When it is due.
    #[due]
    pub due: Timestamp,
}

/// What has run.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Logbook {
    /// Always 0.
    #[key]
    pub id: u8,
    /// Runs of the chore.
    pub chores: u64,
    /// The sum of the numbers of the fuses that have burnt.
    pub fuse_sum: u64,
    /// When the fuses are due.
    pub fuses_due_at: Timestamp,
    /// How late the last fuse was.
    pub fuse_late_us: u64,
}

/// Starts the tick and the chore, and decides when any fuses will be due.
#[reducer(owner)]
pub fn wind_up(tx: &mut Tx, steps: u32, fuses_after: Duration) -> Result {
    let (id, due) = (0, tx.time());
    tx.beat().insert(Beat {
        id,
        due,
        every: BEAT,
    })?;
    tx.chore().insert(Chore {
        id,
        due,
        every: CHORE_PERIOD,
        steps,
    })?;
    tx.logbook().insert(Logbook {
        id,
        chores: 0,
        fuse_sum: 0,
        fuses_due_at: due + fuses_after,
        fuse_late_us: 0,
    })?;
    Ok(())
}

/// Stops the tick and the chore.
#[reducer(owner)]
pub fn wind_down(tx: &mut Tx) -> Result {
    tx.beat().delete(0);
    tx.chore().delete(0);
    Ok(())
}

/// Sets some of the fuses.
#[reducer(owner, budget_us = 10_000)]
pub fn lay_fuses(tx: &mut Tx, first: u32, count: u32) -> Result {
    let due = logbook_of(tx)?.fuses_due_at;
    (first..first + count).try_for_each(|id| Ok(tx.fuse().insert(Fuse { id, due }).map(drop)?))
}

/// Notes how late it is.
#[reducer(timer)]
pub fn throb(tx: &mut Tx, beat: Beat) -> Result {
    let are_due = logbook_of(tx)?.fuses_due_at <= tx.time();
    let pulse = Pulse {
        id: tx.pulse().count(),
        late_us: tx.time().since(beat.due).as_micros() as u64,
        fuses_due: if are_due { tx.fuse().count() } else { 0 },
    };
    Ok(tx.pulse().insert(pulse).map(drop)?)
}

/// Thinks.
#[reducer(background, budget_us = 10_000)]
pub fn toil(tx: &mut Tx, chore: Chore) -> Result {
    let mut logbook = logbook_of(tx)?;
    logbook.chores += 1;
    black_box(think(tx, logbook.chores, chore.steps)?);
    Ok(tx.logbook().update(&logbook)?)
}

/// Notes that it has run.
#[reducer(timer)]
pub fn burn(tx: &mut Tx, fuse: Fuse) -> Result {
    let mut logbook = logbook_of(tx)?;
    logbook.fuse_sum += u64::from(fuse.id);
    logbook.fuse_late_us = tx.time().since(fuse.due).as_micros() as u64;
    Ok(tx.logbook().update(&logbook)?)
}

fn logbook_of(tx: &mut Tx) -> Result<Logbook> {
    Ok(tx.logbook().get(0).ok_or("it has not been wound up")?)
}
