#!/usr/bin/env python3
"""A publish moves a repeating job to another table while it is part way through the first, and it takes its old cursor along.

Purses are moving from `purse`, by the hero's number, to `wallet`, by their name, as the guide advises: both tables are there, and the last upgrade
drops the old one. The payday runs once an hour, and each slice takes one row so that it lasts for some seconds. In the control the publish comes after the sweep.
"""
from scene import *

HEROES = 8000
GAME = """
#[table(public)] pub struct Wallet { #[key] name: String, gold: u32 }
#[table] pub struct Payday { #[key] id: u8, #[due] due: Timestamp, #[every] every: Duration, #[cursor] cursor: Cursor }
#[table(public)] pub struct Paid { #[key] hero: u32, times: u32 }
#[table(public)] pub struct Ended { #[key] #[auto] id: u32 }
#[reducer] pub fn begin(tx: &mut Tx) -> Result {
    Ok(tx.payday().upsert(&Payday { id: 0, due: tx.time(), every: Duration::from_secs(3600), cursor: Cursor::default() })?)
}
fn note(tx: &Tx, hero: u32) -> Result { Ok(tx.paid().upsert(&Paid { hero, times: tx.paid().get(hero).map_or(1, |it| it.times + 1) })?) }
#[reducer(timer)] pub fn pay(tx: &mut Tx, job: Payday) -> Result {
    if tx.sweep(job, 1, VISIT)?.is_some() { tx.ended().insert(Ended { id: 0 })?; }
    Ok(())
}
"""
FIRST = GAME.replace("VISIT", "|tx, _, it: Purse| note(tx, it.id)") + """
#[table(public)] pub struct Purse { #[key] id: u32, gold: u32 }
#[reducer(budget_us = 10_000)] pub fn fill(tx: &mut Tx, first: u32) -> Result {
    for id in first..first + 1000 {
        tx.purse().insert(Purse { id, gold: 0 })?;
        tx.wallet().insert(Wallet { name: format!("hero {id}"), gold: 0 })?;
    }
    Ok(())
}"""
SECOND = GAME.replace("VISIT", "|tx, _, it: Wallet| note(tx, it.name[5..].parse().unwrap())")


def story(rig):
    first, second = build(rig, FIRST), build(rig, SECOND)
    found(rig)
    rig.must("publish", first, "--world", "w")
    rig.must("publish", second, "--world", "other")  # This compiles it, so that the publish is quick.
    for it in range(0, HEROES, 1000):
        call(rig, "fill", first=it)
    call(rig, "begin")
    has_ended, count = lambda: rows(rig, "SELECT * FROM ended"), lambda test: int(rows(rig, f"SELECT COUNT(*) AS n FROM paid WHERE {test}")[0]["n"])
    need(until(has_ended if CONTROL else lambda: count("times = 1") > 200, 200), "the job does not go on")
    need(CONTROL or not has_ended(), "the job has ended too soon")
    need(rig.show("publish", second, "--world", "w", "--destroy")[0] == 0, "the publish has failed")
    need(until(has_ended, 200), "the job does not end")
    once, twice = count("times = 1"), count("times > 1")
    return once != HEROES, f"one payday paid {twice} of {HEROES} heroes twice, and {HEROES - once - twice} not at all"


run(story)
