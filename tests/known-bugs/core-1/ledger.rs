//! Every commit adds a numbered row to the journal, from which a model can work out any state.
//! Later editions are this file without the marks `//2`, or `//3`. The third drops views of pets.
use reprise_module::{Outcome, prelude::*};

//2 #[table(public)]
//2 pub struct Annex { #[key] id: u32 }

#[table(public)]
pub struct Head { #[key] id: u32, n: u64 }

#[table(public)]
pub struct Purse {
    #[key] id: u32,
    //2 #[default(5)] extra: u32,
    #[index] zone: u32,
    #[index] gold: u32,
}

#[table(visible = "owner = :caller")]
pub struct Item { #[key] id: u32, #[index] owner: Identity }

#[table(public)]
pub struct Pet { #[key] id: u32, #[index] purse: u32 }

#[table(public)]
pub struct Sheet { #[key] id: u32, round: u64 }

#[table]
pub struct Journal { #[key] #[auto] id: u64, op: u64, kind: u32, a: u32, b: u32, who: Option<Identity>, session: u64, at: u64, sheet: u64, time: Option<Timestamp> }

#[event(public)]
pub struct Deed { n: u64, a: u32 }

#[event(public)]
pub struct Toll { n: u64, a: u32 }

#[table]
pub struct Alarm { #[key] op: u64, #[due] due: Timestamp, a: u32 }

#[table]
pub struct Pulse { #[key] op: u64, #[due] due: Timestamp, #[every] every: Duration, began: Timestamp, count: u32 }

fn note(tx: &mut Tx, op: u64, kind: u32, a: u32, b: u32) -> Result<u64> {
    let sheet = tx.sheet().get(0).map_or(0, |it| it.round);
    let (who, session, at, time) = (Some(tx.caller()), tx.session().unwrap_or(0), tx.log_position().0, Some(tx.time()));
    let n = tx.journal().insert(Journal { id: 0, op, kind, a, b, who, session, at, sheet, time })?.id;
    tx.head().update(&Head { id: 0, n })?;
    if n % 3 == 0 { tx.emit(&Toll { n, a }) } else { tx.emit(&Deed { n, a }) }
    Ok(n)
}

#[reducer(init)]
pub fn init(tx: &mut Tx) -> Result {
    tx.head().insert(Head { id: 0, n: 0 })?;
    for id in 0..16 {
        tx.purse().insert(Purse {
            id, zone: id % 4, gold: 21,
            //2 extra: 5,
        })?;
    }
    Ok(())
}

//3 #[reducer(upgrade)]
//3 pub fn upgraded(tx: &mut Tx) -> Result { Ok(tx.pet().upsert(&Pet { id: 99, purse: 100 + tx.log_position().0 as u32 % 999 })?) }

#[reducer(connect)]
pub fn arrive(tx: &mut Tx) -> Result { note(tx, 0, 10, 0, 0).map(drop) }

#[reducer(disconnect)]
pub fn leave(tx: &mut Tx) -> Result { note(tx, 0, 11, 0, 0).map(drop) }

#[reducer(timer)]
pub fn ring(tx: &mut Tx, alarm: Alarm) -> Result { note(tx, alarm.op, 12, alarm.a, 0).map(drop) }

/// Saves the row that it was given, whose due time is the one that has just fired.
#[reducer(timer)]
pub fn throb(tx: &mut Tx, pulse: Pulse) -> Result {
    note(tx, pulse.op, 19, pulse.count, pulse.due.since(pulse.began).as_micros() as u32)?;
    if pulse.count == 3 { tx.pulse().delete(pulse.op); } else { tx.pulse().update(&Pulse { count: pulse.count + 1, ..pulse })?; }
    Ok(())
}

#[reducer(message)]
pub fn mail(tx: &mut Tx, op: u64) -> Result { note(tx, op, 14, 0, 0).map(drop) }

#[reducer(outcome)]
pub fn mailed(tx: &mut Tx, op: u64, outcome: Outcome) -> Result {
    note(tx, op, 15, u32::from(matches!(outcome, Outcome::Delivered { .. })), 0).map(drop)
}

#[reducer]
pub fn act(tx: &mut Tx, op: u64, kind: u32, a: u32, b: u32, pad: String) -> Result<u64> {
    let n = note(tx, op, kind, a, b)?;
    let mut purse = tx.purse().get(a).ok_or("no purse")?;
    match kind {
        0 => {
            ensure!(purse.gold >= 7, "too poor");
            purse.gold -= 7;
            tx.purse().update(&purse)?;
            let mut other = tx.purse().get(b).ok_or("no purse")?;
            other.gold += 7;
            tx.purse().update(&other)?;
        }
        1 => tx.purse().update(&Purse { zone: b % 4, ..purse })?,
        2 => {
            tx.item().upsert(&Item { id: a, owner: tx.caller() })?;
            tx.pet().upsert(&Pet { id: a, purse: b })?;
        }
        3 => drop(tx.alarm().insert(Alarm { op, due: tx.time() + Duration::from_millis(u64::from(b) * 100), a })?),
        4..=6 => {
            tx.purse().delete(a);
            tx.alarm().insert(Alarm { op, due: tx.time(), a })?;
            tx.send("far", "mail", &op)?;
            tx.end_sessions(tx.caller(), "never");
            ensure!(kind != 4, "no");
            assert!(kind != 5);
            loop { std::hint::black_box(&pad); }
        }
        7 => tx.end_sessions(tx.caller(), "ended"),
        8 => { tx.item().delete(a); tx.pet().delete(a); }
        9 => tx.send_then("far", "mail", &op, "mailed")?,
        18 => {
            let every = Duration::from_millis(u64::from(b + 1) * 50);
            tx.pulse().insert(Pulse { op, due: tx.time() + every, every, began: tx.time(), count: 0 })?;
        }
        _ => log::info!("{op}"),
    }
    Ok(n)
}
