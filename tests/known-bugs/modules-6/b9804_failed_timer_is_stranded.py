#!/usr/bin/env python3
"""b9804_failed_timer_is_stranded.py SCENE: two harmless publishes leave a failed timer that can never be put back.

`renamed`   a job fails part way through `purse`. One publish mends it and renames that table, and the next widens the key of `guild`, which
            no job reads. In the control the table keeps its name.
`switched`  one publish switches the broken job off by taking away `#[due]`, and the next brings it back, mended. The control leaves out the first.
"""
from scene import *

SCENE = WORDS[0]


def edition(is_broken=False, table="", guild="u16", is_on=True):
    return f"""
#[table(public{table})] pub struct Purse {{ #[key] id: u32, gold: u32 }}
#[table] pub struct Guild {{ #[key] id: {guild} }}
#[table] pub struct Payday {{ #[key] id: u8, {"#[due]" * is_on} due: Timestamp, {"#[cursor]" * is_on} cursor: Cursor }}
#[reducer] pub fn begin(tx: &mut Tx) -> Result {{
    for id in 0..100 {{ tx.table().upsert(&Purse {{ id, gold: 0 }})?; }}
    tx.guild().insert(Guild {{ id: 1 }})?;
    Ok(tx.payday().upsert(&Payday {{ id: 0, due: tx.time(), cursor: Cursor::default() }})?)
}}""" + is_on * f"""
#[reducer(timer)] pub fn pay(tx: &mut Tx, job: Payday) -> Result {{
    tx.sweep(job, 10, |tx, _, it: Purse| {{
        ensure!(it.id != {55 if is_broken else 555}, "a bug");
        Ok(tx.table().update(&Purse {{ gold: it.gold + 10, ..it }})?)
    }}).map(drop)
}}"""


def story(rig):
    is_renamed = SCENE == "renamed" and not CONTROL
    table = ', name = "wallet", was = "purse"' * is_renamed
    later = [edition(table=table), edition(table=table, guild="u32")] if SCENE == "renamed" else [*[edition(is_on=False)] * (not CONTROL), edition()]
    first, later = build(rig, edition(is_broken=True)), [build(rig, it) for it in later]
    found(rig)
    rig.must("publish", first, "--world", "w")
    call(rig, "begin")
    need(until(lambda: failed_timers(rig), 20), "the job has not failed")
    for it in later:
        need(rig.show("publish", it, "--world", "w")[0] == 0, "a publish has failed")
    rig.show("timers", "retry", "--all", "--world", "w")
    unpaid = lambda: len(rows(rig, f"SELECT id FROM {'wallet' if is_renamed else 'purse'} WHERE gold != 10"))
    if until(lambda: not unpaid(), 3):
        return False, "the job is put back, and pays everyone once"
    return True, f"the job cannot be put back, and {unpaid()} of 100 stay unpaid: {need(failed_timers(rig), 'it has been put back')[0]['obstacle']}"


run(story)
