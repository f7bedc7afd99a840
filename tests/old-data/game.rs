//! The module that is recorded. `record.js` builds it with the SDK of the release that it records.
//!
//! A line that ends in `// first` or `// second` is only in that version, and one that ends in
//! `// parties` only where the revision allows a subquery. Each version migrates from the other.

use reprise_module::prelude::*;

#[table(public)]
pub struct Account {
    #[key]
    id: u32,
    #[index]
    gold: i32, // first
    copper: i64, // second
    name: String,
}

#[derive(Data)]
pub struct OtherAccount {
    id: u32,
    copper: i64, // first
    gold: i32, // second
    name: String,
}

#[migration]
pub fn exchange(old: OtherAccount) -> Account {
    Account {
        id: old.id,
        gold: (old.copper / 100) as i32, // first
        copper: i64::from(old.gold) * 100, // second
        name: old.name,
    }
}

#[table(visible = "owner = :caller")]
pub struct Letter {
    #[key]
    #[auto]
    id: u64,
    #[index]
    owner: Identity,
    text: String,
    sent: Timestamp,
    luck: u32,
}

#[table(visible = "owner IN (SELECT owner FROM letter WHERE owner = :caller)")] // parties
pub struct Badge { #[key] owner: Identity } // parties

#[table]
pub struct Visit {
    #[key]
    session: u64,
}

#[table(public)]
pub struct Tally {
    #[key]
    name: String,
    #[index]
    letters: u8,
    count: u64,
}

#[table]
pub struct Alarm {
    #[key]
    #[auto]
    id: u64,
    #[due]
    due: Timestamp,
    #[every]
    every: Option<Duration>,
    name: String,
}

#[table]
pub struct Payday {
    #[key]
    id: u8,
    #[due]
    due: Timestamp,
    #[cursor]
    cursor: Cursor,
}

fn count(tx: &mut Tx, name: &str) -> Result<u64> {
    let count = tx.tally().get(name).map_or(0, |it| it.count) + 1;
    let (letters, name) = (name.len() as u8, name.to_owned());
    tx.tally().upsert(&Tally { name, letters, count })?;
    Ok(count)
}

fn pay(tx: &mut Tx, mut account: Account, gold: i32) -> Result {
    account.gold += gold; // first
    account.copper += i64::from(gold) * 100; // second
    Ok(tx.account().update(&account)?)
}

#[reducer(init)]
pub fn begin(tx: &mut Tx) -> Result {
    count(tx, "init").map(drop)
}

#[reducer(upgrade)]
pub fn upgraded(tx: &mut Tx) -> Result {
    count(tx, "upgrade").map(drop)
}

#[reducer(connect)]
pub fn arrive(tx: &mut Tx) -> Result {
    if let Some(session) = tx.session() {
        tx.visit().upsert(&Visit { session })?;
    }
    Ok(())
}

#[reducer(disconnect)]
pub fn leave(tx: &mut Tx) -> Result {
    if let Some(session) = tx.session() {
        tx.visit().delete(session);
    }
    Ok(())
}

/// Returns how often it has run, which shows whether a retry ran it again.
#[reducer]
pub fn reward(tx: &mut Tx, id: u32, gold: i32) -> Result<u64> {
    let account = tx.account().get(id).ok_or("no such account")?;
    pay(tx, account, gold)?;
    count(tx, "reward")
}

#[reducer]
pub fn write(tx: &mut Tx, text: String) -> Result<u64> {
    let (owner, sent, luck) = (tx.caller(), tx.time(), tx.rng().random());
    tx.badge().upsert(&Badge { owner })?; // parties
    Ok(tx.letter().insert(Letter { id: 0, owner, text, sent, luck })?.id)
}

#[reducer]
pub fn panic(tx: &mut Tx) -> Result {
    count(tx, "undone")?;
    panic!("on purpose")
}

/// Whether it fits in its budget depends on the prices of the revision.
#[reducer]
pub fn toil(tx: &mut Tx, times: u32) -> Result {
    count(tx, "toil")?;
    let mut tally = tx.tally().get("toil").ok_or("it was just counted")?;
    for _ in 0..times {
        tally.count += 1;
        tx.tally().update(&tally)?;
    }
    Ok(())
}

#[reducer]
pub fn set_alarm(tx: &mut Tx, name: String, after: Duration, every: Option<Duration>) -> Result {
    let due = tx.time() + after;
    tx.alarm().insert(Alarm { id: 0, due, every, name })?;
    Ok(())
}

#[reducer(timer)]
pub fn ring(tx: &mut Tx, alarm: Alarm) -> Result {
    count(tx, &alarm.name)?;
    ensure!(alarm.name != "broken", "this alarm is broken");
    Ok(())
}

#[reducer]
pub fn begin_payday(tx: &mut Tx) -> Result {
    let (due, cursor) = (tx.time(), Cursor::default());
    tx.payday().insert(Payday { id: 0, due, cursor })?;
    Ok(())
}

#[reducer(background)]
pub fn pay_everyone(tx: &mut Tx, payday: Payday) -> Result {
    if tx.sweep(payday, 20, |tx, _, account: Account| pay(tx, account, 1))?.is_some() {
        count(tx, "payday")?;
    }
    Ok(())
}
