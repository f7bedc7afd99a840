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

#[reducer(timer)]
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
