//! The reducers, which every edition of the module shares.

use std::sync::atomic::{AtomicU64, Ordering};

use reprise_module::prelude::*;

use crate::*;

/// On a shelf that no one watches. They make a scan too long for the world's own thread.
const IDLE_PURSES: u64 = 3000;

/// Always 0 when a call starts, unless memory outlives a call.
static CALLS: AtomicU64 = AtomicU64::new(0);

#[reducer(init, budget_us = 10_000)]
pub fn init(tx: &mut Tx) -> Result {
    tx.head().insert(Head::default())?;
    for id in 0..PURSES {
        tx.purse().insert(Purse::at_first(id))?;
    }
    for id in PURSES..PURSES + IDLE_PURSES {
        tx.purse().insert(Purse::new(id, SHELVES, 0))?;
    }
    Ok(())
}

/// Writes a row, an index entry, a counter, an event and perhaps a timer, and only then commits or
/// fails, as the tag's [`Plan`] says. Returns the chain's new digest.
#[reducer]
pub fn act(tx: &mut Tx, tag: u64) -> Result<u64> {
    let plan = Plan::of(tag);
    let before = tx.head().get(0u64).ok_or("no head")?.digest;

    let seen = mix([
        pay(tx, &plan)?,
        toggle_charm(tx, &plan)?,
        set_alarm(tx, &plan)?,
        tx.charm().by_purse().equal(plan.to).iter().count() as u64,
        tx.purse().by_shelf().equal(plan.shelf).iter().count() as u64,
        CALLS.fetch_add(1, Ordering::Relaxed),
    ]);
    tx.letter().upsert(&Letter::new(tx.caller(), tag))?;
    let shelf = plan.shelf;
    tx.emit(&Echo { shelf, tag });
    if plan.logs {
        log::info!("{tag}");
    }
    let digest = testify(tx, Deed::ACT, tag, seen)?;

    match plan.ending {
        Ending::Commit => Ok(digest),
        Ending::Error => bail!("{before}"),
        Ending::Panic => panic!("as planned"),
        Ending::Loop => loop {
            std::hint::black_box(());
        },
    }
}

/// Moves a share of one purse's coins to another, which goes to a new shelf. Returns the share.
fn pay(tx: &mut Tx, plan: &Plan) -> Result<u64> {
    let mut from = tx.purse().get(plan.from).ok_or("no such purse")?;
    let share = from.coins / 3;
    from.coins -= share;
    tx.purse().update(&from)?;

    let mut to = tx.purse().get(plan.to).ok_or("no such purse")?;
    to.coins += share;
    to.shelf = plan.shelf;
    tx.purse().update(&to)?;
    Ok(share)
}

/// Empties the slot, or fills it. Returns the charm's id.
fn toggle_charm(tx: &mut Tx, plan: &Plan) -> Result<u64> {
    if let Some(charm) = tx.charm().by_slot().get(plan.slot) {
        tx.charm().delete(charm.id);
        return Ok(charm.id);
    }
    Ok(tx.charm().insert(Charm::new(plan.slot, plan.from))?.id)
}

/// Returns the alarm's id, or 0 if the plan has none.
fn set_alarm(tx: &mut Tx, plan: &Plan) -> Result<u64> {
    let Some(alarm) = plan.alarm else {
        return Ok(0);
    };
    let alarm = Alarm {
        id: 0,
        due: tx.time() + alarm.after,
        every: (alarm.rings > 1).then_some(ALARM_PERIOD),
        rings_left: alarm.rings,
    };
    Ok(tx.alarm().insert(alarm)?.id)
}

#[reducer(timer)]
pub fn ring(tx: &mut Tx, alarm: Alarm) -> Result {
    testify(tx, Deed::RING, alarm.id, alarm.due.0 as u64)?;
    ensure!(alarm.rings_left > 0, "a dud");

    if let Some(mut next) = tx.alarm().get(alarm.id) {
        next.rings_left -= 1;
        match next.rings_left {
            0 => drop(tx.alarm().delete(next.id)),
            _ => tx.alarm().update(&next)?,
        }
    }
    Ok(())
}

#[reducer(connect)]
pub fn arrive(tx: &mut Tx) -> Result {
    tx.visitor().upsert(&Visitor { who: tx.caller() })?;
    testify(tx, Deed::ARRIVE, 0, 0).map(drop)
}

#[reducer(disconnect)]
pub fn leave(tx: &mut Tx) -> Result {
    tx.visitor().delete(tx.caller());
    testify(tx, Deed::LEAVE, 0, 0).map(drop)
}

/// Drops some of the deeds up to a number, once they are in the record.
#[reducer(owner, budget_us = 5_000)]
pub fn forget(tx: &mut Tx, through: u64) {
    for deed in tx.deed().by_key().range(..=through).take(FORGOTTEN_AT_ONCE) {
        tx.deed().delete(deed.number);
    }
}

/// Adds this transaction to the chain, and returns the new digest.
fn testify(tx: &mut Tx, kind: u64, tag: u64, seen: u64) -> Result<u64> {
    let mut head = tx.head().get(0u64).ok_or("no head")?;
    let mut deed = Deed {
        position: tx.log_position().0,
        time: tx.time().0 as u64,
        kind,
        who: tx.caller(),
        tag,
        seen,
        roll: tx.rng().random(),
        ..Deed::blank()
    };
    deed.digest = deed.digest_after(head.digest);

    head.digest = deed.digest;
    head.count = tx.deed().insert(deed)?.number;
    tx.head().update(&head)?;
    Ok(head.digest)
}
