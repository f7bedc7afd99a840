//! Timers that run once, repeat or fail, and a job that is spread over many of them.

use reprise_module::prelude::*;

use crate::misdeeds::{Note, NoteAccess};
use crate::people::{Tally, TallyAccess};

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Alarm {
    #[key]
    #[auto]
    pub id: u64,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Option<Duration>,
    pub fails: bool,
}

/// One for each time that an alarm has gone off.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Ring {
    #[key]
    #[auto]
    pub id: u64,
    pub alarm: u64,
    pub due: Timestamp,
    pub time: Timestamp,
}

#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Proofreading {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[cursor]
    pub cursor: Cursor,
    pub seen: u64,
}

/// Returns the alarm's id.
#[reducer]
pub fn set_alarm(
    tx: &mut Tx,
    after: Duration,
    every: Option<Duration>,
    fails: bool,
) -> Result<u64> {
    let alarm = Alarm {
        id: 0,
        due: tx.time() + after,
        every,
        fails,
    };
    Ok(tx.alarm().insert(alarm)?.id)
}

#[reducer]
pub fn cancel_alarm(tx: &mut Tx, id: u64) -> Result<bool> {
    Ok(tx.alarm().delete(id))
}

#[reducer(timer)]
pub fn go_off(tx: &mut Tx, alarm: Alarm) -> Result {
    tx.ring().insert(Ring {
        id: 0,
        alarm: alarm.id,
        due: alarm.due,
        time: tx.time(),
    })?;
    ensure!(!alarm.fails, "alarm {} is broken", alarm.id);
    Ok(())
}

/// Starts a job that adds `!` to every note, and ends by setting the tally `proofread`.
#[reducer]
pub fn start_proofreading(tx: &mut Tx) -> Result {
    tx.proofreading().insert(Proofreading {
        id: 0,
        due: tx.time(),
        cursor: Cursor::default(),
        seen: 0,
    })?;
    Ok(())
}

#[reducer(background)]
pub fn proofread(tx: &mut Tx, job: Proofreading) -> Result {
    let finished = tx.sweep(job, 100, |tx, job, mut note: Note| {
        job.seen += 1;
        note.text.push('!');
        Ok(tx.note().update(&note)?)
    })?;
    if let Some(job) = finished {
        let (name, count) = ("proofread".into(), job.seen);
        tx.tally().upsert(&Tally { name, count })?;
    }
    Ok(())
}

#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Rabbit {
    #[key]
    #[auto]
    pub id: u64,
    #[due]
    pub due: Timestamp,
    /// How many more generations there will be.
    pub generations: u64,
}

/// Sets two timers, each of which sets two more: for three generations, or in "paradise" for ever.
#[reducer]
pub fn release_rabbits(tx: &mut Tx, place: String) -> Result {
    litter(tx, if place == "paradise" { u64::MAX } else { 2 })
}

#[reducer(timer)]
pub fn breed(tx: &mut Tx, rabbit: Rabbit) -> Result {
    match rabbit.generations {
        0 => Ok(()),
        more => litter(tx, more - 1),
    }
}

fn litter(tx: &mut Tx, generations: u64) -> Result {
    for _ in 0..2 {
        let (id, due) = (0, tx.time());
        tx.rabbit().insert(Rabbit {
            id,
            due,
            generations,
        })?;
    }
    Ok(())
}
