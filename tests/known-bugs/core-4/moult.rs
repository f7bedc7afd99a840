//! Three editions, each without its own marks. Each converts the others' rows, keys, timers and jobs, and means the same by them.
use reprise_module::{Outcome, prelude::*};

//1 const EDITION: u32 = 1;
//2 const EDITION: u32 = 2;
//3 const EDITION: u32 = 3;
const LASTING: u32 = 6000;

#[derive(Data)] pub struct Stock1 { id: u32, zone: u32, gold: i64, visits: u32 }
#[derive(Data)] pub struct Stock2 { zone: u32, code: u64, grams: i64, visits: u32, label: String }
#[derive(Data)] pub struct Stock3 { slot: u8, shelf: u32, debt: i64, visits: u64, zone: u32 }
#[derive(Data)] pub struct Alarm1 { op: u64, due: Timestamp, id: u32, worth: i64, left: u32, every: Option<Duration> }
#[derive(Data)] pub struct Alarm2 { id: u32, op: u64, every: Option<Duration>, due: Timestamp, cents: i64, left: u32 }
#[derive(Data)] pub struct Job1 { op: u64, due: Timestamp, cursor: Cursor, sum: u64 }
#[derive(Data)] pub struct Job2 { twice: u64, op: u64, cursor: Cursor, due: Timestamp }

//1 #[table(public)] pub struct Stock { #[key] id: u32, #[index] zone: u32, gold: i64, visits: u32 }
//2 #[table(visible = "zone <> 3")] pub struct Stock { #[index] zone: u32, #[key] code: u64, #[index] grams: i64, visits: u32, #[unique] label: String }
//3 #[table(public)] pub struct Stock { #[key] slot: u8, #[key] shelf: u32, debt: i64, visits: u64, #[index] zone: u32 }
//1 fn stock(it: Stock1) -> Stock { Stock { id: it.id, zone: it.zone, gold: it.gold, visits: it.visits } }
//2 fn stock(it: Stock1) -> Stock { Stock { zone: it.zone, code: 1_000_000 - it.id as u64, grams: it.gold * 1000, visits: it.visits, label: format!("s{}", it.id) } }
//3 fn stock(it: Stock1) -> Stock { Stock { slot: (it.id % 7) as u8, shelf: it.id / 7, debt: -it.gold, visits: it.visits.into(), zone: it.zone } }
macro_rules! from1 { ($it:ident) => { Stock1 { id: $it.id, zone: $it.zone, gold: $it.gold, visits: $it.visits } } }
macro_rules! from2 { ($it:ident) => { Stock1 { id: (1_000_000 - $it.code) as u32, zone: $it.zone, gold: $it.grams / 1000, visits: $it.visits } } }
macro_rules! from3 { ($it:ident) => { Stock1 { id: $it.shelf * 7 + $it.slot as u32, zone: $it.zone, gold: -$it.debt, visits: $it.visits as u32 } } }
//1 fn plain(it: Stock) -> Stock1 { from1!(it) } fn key(id: u32) -> u32 { id }
//2 fn plain(it: Stock) -> Stock1 { from2!(it) } fn key(id: u32) -> u64 { 1_000_000 - id as u64 }
//3 fn plain(it: Stock) -> Stock1 { from3!(it) } fn key(id: u32) -> (u8, u32) { ((id % 7) as u8, id / 7) }
//1 #[migration] pub fn stock21(it: Stock2) -> Stock { stock(from2!(it)) } #[migration] pub fn stock31(it: Stock3) -> Stock { stock(from3!(it)) }
//2 #[migration] pub fn stock12(it: Stock1) -> Stock { stock(from1!(it)) } #[migration] pub fn stock32(it: Stock3) -> Stock { stock(from3!(it)) }
//3 #[migration] pub fn stock13(it: Stock1) -> Stock { stock(from1!(it)) } #[migration] pub fn stock23(it: Stock2) -> Stock { stock(from2!(it)) }

macro_rules! first_form { () => {
    #[table] pub struct Alarm { #[key] op: u64, #[due] due: Timestamp, id: u32, worth: i64, left: u32, #[every] every: Option<Duration> }
    #[table] pub struct Job { #[key] op: u64, #[due] due: Timestamp, #[cursor] cursor: Cursor, sum: u64 }
    fn alarm(it: Alarm1) -> Alarm { Alarm { op: it.op, due: it.due, id: it.id, worth: it.worth, left: it.left, every: it.every } }
    fn worth(it: &Alarm) -> i64 { it.worth } fn alarm_key(it: &Alarm) -> u64 { it.op }
    fn job(it: Job1) -> Job { Job { op: it.op, due: it.due, cursor: it.cursor, sum: it.sum } }
    fn add(it: &mut Job, n: u64) -> u64 { it.sum += n; it.sum }
    #[migration] pub fn alarm21(it: Alarm2) -> Alarm { Alarm { op: it.op, due: it.due, id: it.id, worth: it.cents / 100, left: it.left, every: it.every } }
    #[migration] pub fn job21(it: Job2) -> Job { Job { op: it.op, due: it.due, cursor: it.cursor, sum: it.twice / 2 } }
} }
//1 first_form!();
//3 first_form!();
//2 #[table] pub struct Alarm { #[key] id: u32, #[key] op: u64, #[every] every: Option<Duration>, #[due] due: Timestamp, cents: i64, left: u32 }
//2 #[table] pub struct Job { twice: u64, #[key] op: u64, #[cursor] cursor: Cursor, #[due] due: Timestamp }
//2 #[migration] pub fn alarm(it: Alarm1) -> Alarm { Alarm { op: it.op, due: it.due, id: it.id, cents: it.worth * 100, left: it.left, every: it.every } }
//2 #[migration] pub fn job(it: Job1) -> Job { Job { op: it.op, due: it.due, cursor: it.cursor, twice: it.sum * 2 } }
//2 fn worth(it: &Alarm) -> i64 { it.cents / 100 } fn alarm_key(it: &Alarm) -> (u32, u64) { (it.id, it.op) }
//2 fn add(it: &mut Job, n: u64) -> u64 { it.twice += 2 * n; it.twice / 2 }

//1 #[derive(Data)] pub struct Coin { op: u64, id: u32, worth: i32 }
//2 #[derive(Data)] pub struct Coin { worth: i64, id: u64, op: u64 }
//3 #[derive(Data)] pub struct Coin { id: u16, op: u64, worth: i16 }

#[table] pub struct Note { #[key] #[auto] n: u64, op: u64, what: String, id: u32, by: i64, seen: Option<i64>, at: u64, here: String, edition: u32 }
#[table] pub struct Jam { #[key] id: u32 }
#[event(public)] pub struct Deed { n: u64 }

fn note(tx: &mut Tx, op: u64, what: &str, id: u32, by: i64) -> Result<u64> {
    let row = tx.stock().get(key(id)).map(plain);
    let (seen, at, here) = (row.as_ref().map(|it| it.gold), tx.log_position().0, tx.world_name());
    let new = match (what, row) {
        ("toggle", Some(_)) => { tx.stock().delete(key(id)); None }
        ("toggle", None) => Some(Stock1 { id, zone: id % 4, gold: by, visits: 0 }),
        ("move", Some(it)) => Some(Stock1 { zone: by as u32 % 4, ..it }),
        ("plan" | "beat" | "job" | "swept" | "switch" | "jam" | "delivered", _) | (_, None) => None,
        (_, Some(it)) => Some(Stock1 { gold: it.gold + by, ..it }),
    };
    if let Some(it) = new { tx.stock().upsert(&stock(it))?; }
    let n = tx.note().insert(Note { n: 0, op, what: what.into(), id, by, seen, at, here, edition: EDITION })?.n;
    tx.emit(&Deed { n });
    Ok(n)
}

fn play(tx: &mut Tx, op: u64, what: &str, id: u32, by: i64, to: &str) -> Result<u64> {
    let wait = Duration::from_millis(by as u64 * 30 + 50);
    let due = tx.time() + wait;
    match what {
        "plan" | "beat" => drop(tx.alarm().insert(alarm(Alarm1 { op, due, id, worth: by, left: 3, every: (what == "beat").then_some(wait) }))?),
        "job" => drop(tx.job().insert(job(Job1 { op, due, cursor: Cursor::default(), sum: 0 }))?),
        "post" => tx.send_then(to, "take", &Coin { op, id: id as _, worth: by as _ }, "sent")?,
        "jam" if by < 30 => tx.jam().upsert(&Jam { id: 0 })?,
        "jam" => drop(tx.jam().delete(0)),
        _ => {}
    }
    note(tx, op, what, id, by)
}

//1 #[reducer] pub fn act(tx: &mut Tx, op: u64, what: String, id: u32, by: u32, to: String) -> Result<u64> { play(tx, op, &what, id, by.into(), &to) }
//2 #[reducer] pub fn act(tx: &mut Tx, op: u64, what: String, by: u32, id: u32, to: String) -> Result<String> { Ok(play(tx, op, &what, id, by.into(), &to)?.to_string()) }
//3 #[reducer] pub fn act(tx: &mut Tx, to: String, by: i64, id: u32, op: u64, what: String) -> Result<u32> { Ok(play(tx, op, &what, id, by, &to)? as u32) }

#[reducer(upgrade)]
pub fn switch(tx: &mut Tx) -> Result { note(tx, 0, "switch", 0, 0).map(drop) }

#[reducer(timer)]
pub fn ring(tx: &mut Tx, it: Alarm) -> Result {
    ensure!(tx.jam().count() == 0, "jammed");
    match tx.alarm().get(alarm_key(&it)) {
        Some(row) if row.left == 1 => drop(tx.alarm().delete(alarm_key(&it))),
        Some(row) => tx.alarm().update(&Alarm { left: row.left - 1, ..row })?,
        None => {}
    }
    note(tx, it.op, "rang", it.id, worth(&it)).map(drop)
}

#[reducer(background, budget_us = 5000)]
pub fn tour(tx: &mut Tx, it: Job) -> Result {
    ensure!(tx.jam().count() == 0 || it.op % 2 == 0, "jammed");
    let done = tx.sweep(it, 100, |tx, job, row: Stock| {
        let row = plain(row);
        add(job, if row.id < LASTING { row.id as u64 + 1 } else { 0 });
        if row.id % 8 == 0 { tx.stock().update(&stock(Stock1 { visits: row.visits + 1, ..row }))?; }
        Ok(())
    })?;
    match done {
        Some(mut it) => note(tx, it.op, "swept", 0, add(&mut it, 0) as i64).map(drop),
        None => Ok(()),
    }
}

#[reducer(message)]
pub fn take(tx: &mut Tx, it: Coin) -> Result {
    ensure!(it.op % 5 != 0, "no");
    note(tx, it.op, "got", it.id as _, it.worth.into()).map(drop)
}

#[reducer(outcome)]
pub fn sent(tx: &mut Tx, it: Coin, outcome: Outcome) -> Result {
    ensure!(tx.jam().count() == 0, "jammed");
    let what = match outcome { Outcome::Delivered(()) => "delivered", Outcome::Refused(_) => "refused", Outcome::Unknown(_) => "unknown" };
    note(tx, it.op, what, it.id as _, it.worth.into()).map(drop)
}
