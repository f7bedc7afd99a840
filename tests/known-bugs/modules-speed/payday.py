"""An hourly payday that goes through the purses one to a slice, for the scripts beside this file."""
import os, sys

sys.path.append(f"{os.path.dirname(os.path.abspath(__file__))}/../modules-6")
from scene import *

HEROES = 6000
GAME = """
#[table] pub struct Payday { #[key] id: u8, #[due] due: Timestamp, #[every] every: Duration, #[cursor] cursor: Cursor }
#[table(public)] pub struct Paid { #[key] hero: u32, times: u32 }
#[table(public)] pub struct Ended { #[key] #[auto] id: u32 }
#[reducer] pub fn begin(tx: &mut Tx, seconds: u32) -> Result {
    Ok(tx.payday().upsert(&Payday { id: 0, due: tx.time(), every: Duration::from_secs(seconds.into()), cursor: Cursor::default() })?)
}
fn note(tx: &Tx, hero: u32) -> Result { Ok(tx.paid().upsert(&Paid { hero, times: tx.paid().get(hero).map_or(1, |it| it.times + 1) })?) }
#[reducer(timer)] pub fn pay(tx: &mut Tx, job: Payday) -> Result {
    if tx.sweep(job, 1, VISIT)?.is_some() { tx.ended().insert(Ended { id: 0 })?; }
    Ok(())
}
"""
PURSE = "#[table(public)] pub struct Purse { #[key] id: u32, gold: u32 }"
WALLET = "#[table(public)] pub struct Wallet { #[key] name: String, gold: u32 }"
FIRST = GAME.replace("VISIT", "|tx, _, it: Purse| note(tx, it.id)") + PURSE + WALLET + """
#[reducer(budget_us = 10_000)] pub fn fill(tx: &mut Tx, first: u32) -> Result {
    for id in first..first + 1000 {
        tx.purse().insert(Purse { id, gold: 0 })?;
        tx.wallet().insert(Wallet { name: format!("hero {id}"), gold: 0 })?;
    }
    Ok(())
}"""


def paying_by_name(table):
    return GAME.replace("VISIT", f"|tx, _, it: {table}| note(tx, it.name[5..].parse().unwrap())")


def count(rig, test):
    return int(rows(rig, f"SELECT COUNT(*) AS n FROM paid WHERE {test}")[0]["n"])


def sweeps(rig):
    return len(rows(rig, "SELECT * FROM ended"))


def publish_amid_a_sweep(rig, text, seconds, *flags):
    """In the control the publish comes after the sweep."""
    first, second = build(rig, FIRST), build(rig, text)
    found(rig)
    rig.must("publish", first, "--world", "w")
    rig.must("publish", second, "--world", "other")  # This compiles it, so that the publish is quick.
    for it in range(0, HEROES, 1000):
        call(rig, "fill", first=it)
    call(rig, "begin", seconds=seconds)
    need(until(lambda: sweeps(rig) if CONTROL else count(rig, "times = 1") > 200, 200), "the job does not go on")
    need(CONTROL or not sweeps(rig), "the job has ended too soon")
    need(rig.show("publish", second, "--world", "w", *flags)[0] == 0, "the publish has failed")
