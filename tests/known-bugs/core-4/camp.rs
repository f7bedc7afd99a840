//! Notes all that happens to a world that is mostly asleep: calls, timers of every kind, messages and webhooks.
use reprise_module::{Outcome, Payload, prelude::*};

#[table(public)]
pub struct Note { #[key] #[auto] id: u64, op: u64, what: String, here: String, at: u64, time: Timestamp }

#[table(public)]
pub struct Plot { #[key] id: u32, visits: u64 }

#[table]
pub struct Later { #[key] op: u64, #[due] due: Timestamp, to: String }

#[table]
pub struct Beat { #[key] op: u64, #[due] due: Timestamp, #[every] every: Duration, left: u32 }

#[table]
pub struct Job { #[key] op: u64, #[due] due: Timestamp, #[cursor] cursor: Cursor }

fn note(tx: &mut Tx, op: u64, what: &str) -> Result<u64> {
    let (here, at, time) = (tx.world_name(), tx.log_position().0, tx.time());
    Ok(tx.note().insert(Note { id: 0, op, what: what.into(), here, at, time })?.id)
}

#[reducer(init)]
pub fn init(tx: &mut Tx) -> Result {
    (0..200).try_for_each(|id| Ok(tx.plot().insert(Plot { id, visits: 0 }).map(drop)?))
}

#[reducer]
pub fn act(tx: &mut Tx, op: u64, kind: String, to: String, ms: u64) -> Result<u64> {
    let (id, every) = (note(tx, op, "act")?, Duration::from_millis(ms));
    let due = tx.time() + every;
    log::info!("{op}");
    match kind.as_str() {
        "post" => tx.send_then(&to, "take", &op, "sent")?,
        "plan" => drop(tx.later().insert(Later { op, due, to })?),
        "doom" => drop(tx.later().insert(Later { op, due, to: String::new() })?),
        "beat" => drop(tx.beat().insert(Beat { op, due, every, left: 3 })?),
        "job" => drop(tx.job().insert(Job { op, due, cursor: Cursor::default() })?),
        _ => {}
    }
    Ok(id)
}

#[reducer(timer)]
pub fn ring(tx: &mut Tx, later: Later) -> Result {
    note(tx, later.op, "rang")?;
    ensure!(!later.to.is_empty(), "doomed");
    tx.send_then(&later.to, "take", &later.op, "sent")
}

#[reducer(timer)]
pub fn pulse(tx: &mut Tx, beat: Beat) -> Result {
    let row = tx.beat().get(beat.op).ok_or("no row")?;
    match row.left {
        1 => drop(tx.beat().delete(row.op)),
        left => tx.beat().update(&Beat { left: left - 1, ..row })?,
    }
    note(tx, beat.op, "rang").map(drop)
}

#[reducer(background)]
pub fn harvest(tx: &mut Tx, job: Job) -> Result {
    match tx.sweep(job, 20, |tx, _, it: Plot| Ok(tx.plot().update(&Plot { visits: it.visits + 1, ..it })?))? {
        Some(job) => note(tx, job.op, "rang").map(drop),
        None => Ok(()),
    }
}

#[reducer(message)]
pub fn take(tx: &mut Tx, op: u64) -> Result { note(tx, op, "got").map(drop) }

#[reducer(outcome)]
pub fn sent(tx: &mut Tx, op: u64, outcome: Outcome) -> Result {
    note(tx, op, if matches!(outcome, Outcome::Delivered(())) { "delivered" } else { "undelivered" }).map(drop)
}

#[reducer(webhook)]
pub fn hook(tx: &mut Tx, request: Payload) -> Result {
    note(tx, request.body.iter().fold(0, |op, digit| op * 10 + u64::from(digit - b'0')), "act").map(drop)
}
