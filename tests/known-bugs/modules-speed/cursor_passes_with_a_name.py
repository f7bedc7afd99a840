#!/usr/bin/env python3
"""A publish gives a table's name to another while a job is part way through it, and the job takes its cursor to the new holder.

`purse` is renamed `old_purse`, a new `purse` has another key, and the upgrade reducer copies the rows. In the control the publish comes after the sweep.
"""
from payday import *

SECOND = paying_by_name("Purse") + WALLET + """
#[table(public, was = "purse")] pub struct OldPurse { #[key] id: u32, gold: u32 }
#[table(public)] pub struct Purse { #[key] name: String, coins: u32 }
#[reducer(upgrade, budget_us = 10_000)] pub fn copy(tx: &mut Tx) -> Result {
    for it in tx.old_purse().iter() { tx.purse().insert(Purse { name: format!("hero {}", it.id), coins: it.gold })?; }
    Ok(())
}"""


def story(rig):
    publish_amid_a_sweep(rig, SECOND, 3600)
    has_ended = until(lambda: sweeps(rig), 60)
    once, twice = count(rig, "times = 1"), count(rig, "times > 1")
    return twice or has_ended and once != HEROES, f"one payday paid {twice} of {HEROES} heroes twice, and {HEROES - once - twice} not at all"


run(story)
