//! What both versions of the payroll have in common.

use std::time::Duration;

use reprise_module::prelude::*;

use crate::{Purse, PurseAccess, PurseId};

#[table(public)]
pub struct Payment {
    #[key]
    #[auto]
    pub id: u64,
    pub payer: u8,
}

#[table(public)]
pub struct Gift {
    #[key]
    #[auto]
    pub id: u64,
}

#[table(public)]
pub struct Payday {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[cursor]
    pub cursor: Cursor,
}

#[table(public)]
pub struct Wages {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Duration,
    #[cursor]
    pub cursor: Cursor,
    pub slice_rows: u16,
    pub paid: u32,
}

#[table(public)]
pub struct Beat {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    pub count: u32,
    pub gap: Duration,
}

/// A job as an earlier SDK left it, with a bare key for its cursor.
#[table(public)]
pub struct Census {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    pub reached: Blob,
}

#[table(public)]
pub struct Recount {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
}

pub fn record(tx: &mut Tx, payer: u8) -> Result<u8> {
    Ok(tx.payment().insert(Payment { id: 0, payer })?.payer)
}

#[reducer(upgrade)]
pub fn give(tx: &mut Tx) -> Result {
    tx.gift().insert(Gift { id: 0 })?;
    Ok(())
}

#[reducer(budget_us = 10_000)]
pub fn chatter(_: &mut Tx, lines: u8) {
    assert!(lines > 0, "there is nothing to say");
    (0..lines).for_each(|_| log::info!("chatter"));
}

#[reducer]
pub fn dismiss(tx: &mut Tx, player: Identity) {
    tx.end_sessions(player, "you are dismissed");
}

#[reducer(budget_us = 10_000)]
pub fn hire(tx: &mut Tx, count: u16) -> Result {
    for id in (0..count).map(PurseId::from) {
        tx.purse().insert(Purse { id, gold: 10 })?;
    }
    Ok(())
}

#[reducer]
pub fn begin_payday(tx: &mut Tx) -> Result {
    let (due, cursor) = (tx.time(), Cursor::default());
    Ok(tx.payday().upsert(&Payday { id: 0, due, cursor })?)
}

/// Its id says how many more slices it takes in each call, and how many more rows in each slice.
#[reducer(background)]
pub fn pay_everyone(tx: &mut Tx, payday: Payday) -> Result {
    let (id, mut next) = (payday.id, Some(payday));
    for _ in 0..=id {
        let Some(payday) = next else { break };
        let ended = tx.sweep(payday, 1 + usize::from(id), |tx, _, mut purse: Purse| {
            purse.gold += 10;
            Ok(tx.purse().update(&purse)?)
        })?;
        next = tx.payday().get(id).filter(|_| ended.is_none());
    }
    Ok(())
}

#[reducer]
pub fn begin_wages(tx: &mut Tx, every: Duration, slice_rows: u16) -> Result {
    Ok(tx.wages().upsert(&Wages {
        id: 0,
        due: tx.time(),
        every,
        cursor: Cursor::default(),
        slice_rows,
        paid: 0,
    })?)
}

/// Takes every slice in one call, and counts the purses in the job's stored row.
#[reducer]
pub fn count_wages(tx: &mut Tx) -> Result {
    let stored = |tx: &mut Tx| tx.wages().get(0).ok_or("no wages");
    loop {
        let job = stored(tx)?;
        let ended = tx.sweep(job, 1, |tx, _, _: Purse| {
            let job = stored(tx)?;
            let paid = job.paid + 1;
            Ok(tx.wages().update(&Wages { paid, ..job })?)
        })?;
        if ended.is_some() {
            return Ok(());
        }
    }
}

/// After one payment it changes its period, and after two it deletes itself. With slices of no rows it only counts.
#[reducer(background)]
pub fn pay_wages(tx: &mut Tx, wages: Wages) -> Result {
    let slice_rows = wages.slice_rows.into();
    if slice_rows == 0 {
        return count_wages(tx);
    }
    if tx.payment().count() > 0 {
        let (stored, every) = (tx.wages().get(0).ok_or("no wages")?, Duration::from_secs(7));
        tx.wages().update(&Wages { every, ..stored })?;
    }
    tx.sweep(wages, slice_rows, |tx, wages, mut purse: Purse| {
        (purse.gold, wages.paid) = (purse.gold + 10, wages.paid + 1);
        if tx.payment().count() > 1 {
            tx.wages().delete(0);
        }
        Ok(tx.purse().update(&purse)?)
    })?;
    Ok(())
}

#[reducer]
pub fn begin_beat(tx: &mut Tx, gap: Duration) -> Result {
    let (id, due, count) = (0, tx.time(), 0);
    Ok(tx.beat().upsert(&Beat {
        id,
        due,
        count,
        gap,
    })?)
}

#[reducer(timer)]
pub fn beat(tx: &mut Tx, mut beat: Beat) -> Result {
    (beat.due, beat.count) = (beat.due + beat.gap, beat.count + 1);
    Ok(tx.beat().upsert(&beat)?)
}

#[reducer]
pub fn plan_census(tx: &mut Tx, due: Timestamp, reached: Blob) -> Result {
    let id = 0;
    Ok(tx.census().upsert(&Census { id, due, reached })?)
}

/// One that has reached nothing sets a recount for the same moment, which sets it again.
#[reducer(timer)]
pub fn count(tx: &mut Tx, census: Census) -> Result {
    let Census { id, due, reached } = census;
    ensure!(reached.0.is_empty(), "it is over");
    Ok(tx.recount().upsert(&Recount { id, due })?)
}

#[reducer(timer)]
pub fn recount(tx: &mut Tx, recount: Recount) -> Result {
    plan_census(tx, recount.due, Blob(Vec::new()))
}

#[derive(reprise_module::Refusal)]
pub enum ShopError {
    Shut,
    Missing(Blob),
}

#[derive(reprise_module::Refusal)]
pub enum BankError {
    Shut,
}

#[reducer]
pub fn shop(_: &mut Tx, missing: Blob) -> Result {
    Err(match missing.0.is_empty() {
        true => ShopError::Shut.into(),
        false => ShopError::Missing(missing).into(),
    })
}
