#!/usr/bin/env python3
"""A job that fires once, and takes slices for as long as it has budget, ends twice and pays its last rows twice.

After each slice that leaves rows, the reducer reads its job again and takes another. In the control it takes one slice in each call.
"""
from scene import *

GAME = """
#[table(public)] pub struct Purse { #[key] id: u32, gold: u32 }
#[table] pub struct Payday { #[key] id: u8, #[due] due: Timestamp, #[cursor] cursor: Cursor }
#[table(public)] pub struct Ended { #[key] #[auto] id: u32 }
#[reducer(budget_us = 10_000)] pub fn begin(tx: &mut Tx) -> Result {
    for id in 0..2050 { tx.purse().insert(Purse { id, gold: 0 })?; }
    Ok(tx.payday().upsert(&Payday { id: 0, due: tx.time(), cursor: Cursor::default() })?)
}
#[reducer(background, budget_us = 10_000)] pub fn pay(tx: &mut Tx, mut job: Payday) -> Result {
    loop {
        if tx.sweep(job, 100, |tx, _, it: Purse| Ok(tx.purse().update(&Purse { gold: it.gold + 10, ..it })?))?.is_some() {
            return Ok(tx.ended().insert(Ended { id: 0 }).map(drop)?);
        }
        if tx.budget_left() < Duration::from_millis(RESERVE) { return Ok(()); }
        job = tx.payday().get(0).ok_or("no job")?;
    }
}
""".replace("RESERVE", "11" if CONTROL else "1")


def story(rig):
    game = build(rig, GAME)
    found(rig)
    rig.must("publish", game, "--world", "w")
    call(rig, "begin")
    need(until(lambda: not rows(rig, "SELECT id FROM payday"), 30) and not failed_timers(rig), "the job has not ended")
    wrong, ends = rows(rig, "SELECT * FROM purse WHERE gold != 10"), len(rows(rig, "SELECT * FROM ended"))
    return bool(wrong), f"the job ended {ends} times, and {len(wrong)} of 2,050 purses have other than 10 gold: {wrong[:1]}"


run(story)
