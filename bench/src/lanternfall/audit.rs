//! The final totals: what the world holds once everyone has gone, against the model.

use std::time::Duration;

use anyhow::Result;

use super::losses::Losses;
use super::map::{Chunk, Map};
use super::model::{Ledger, Replay};
use super::notes::{Deed, ItemRow, PurseRow, VeinRow};
use crate::findings::{Check, same, same_rows};
use crate::owner::Owner;
use crate::venue::Venue;

/// Players who are away have ids from here on.
const FIRST_SLEEPER: u64 = 1 << 40;
/// Longer than any offer lasts.
const QUIET_TIMEOUT: Duration = Duration::from_secs(60);
/// Other worlds may still be measured, so a world is not asked all the time.
const QUIET_POLL: Duration = Duration::from_millis(500);

/// What players who came by ferry, and did nothing else, should have left in a world.
#[derive(Default)]
pub(crate) struct Travellers {
    pub(crate) purses: Vec<PurseRow>,
    pub(crate) gold_brought: u64,
    pub(crate) gold_taken: u64,
}

pub(super) fn check(
    venue: &Venue,
    map: &Map,
    deeds: &[Deed],
    travellers: &Travellers,
    replay: &mut Replay,
    locate: impl Fn() -> Option<Vec<String>>,
) -> Result<Losses> {
    let Replay {
        model, findings, ..
    } = replay;
    let owner = Owner::connect(venue)?;
    findings.note(wait_for_quiet(&owner));

    let columns = "players, gold_minted, gold_burned, ore_gathered, ore_burned, items_crafted";
    let ledgers = owner.query(&format!("SELECT {columns} FROM ledger"))?;
    let ledgers: Vec<_> = ledgers.into_iter().map(ledger).collect();
    model.ledger.gold_minted += travellers.gold_brought;
    model.ledger.gold_burned += travellers.gold_taken;
    findings.note(same("the ledger", &ledgers[..], &[model.ledger]));

    let purses: Vec<PurseRow> = owner.query("SELECT * FROM purse")?;
    let expected = (model.people.values()).map(|it| (it.identity, it.gold, it.ore));
    let expected = expected.chain(travellers.purses.iter().copied());
    findings.note(same_rows("purse", purses, expected.collect()));

    let veins = owner.scan("*", "vein", FIRST_SLEEPER, |row: &VeinRow| row.0)?;
    findings.note(model.check_veins(&veins, map.chunks().flat_map(Chunk::veins)));

    let items = owner.scan("*", "item", FIRST_SLEEPER, |row: &ItemRow| row.0)?;
    for item in &items {
        findings.note(model.check_item(item).map(drop));
    }
    let burned: Vec<u64> = owner.query("SELECT items_burned FROM ledger")?;
    let accounted_for = items.len() as u64 + burned.iter().sum::<u64>();
    let crafted = model.ledger.items_crafted;
    findings.note(same("items held or burned", accounted_for, crafted));

    let copies_agree = venue.cluster.moving_copies_agree(&venue.world, locate)?;
    findings.note(same("whether the copies agree", copies_agree, true));
    Ok(Losses::of(deeds, &ledgers, &veins))
}

/// Every player must be taken off the map, and every timer that they set must fire.
fn wait_for_quiet(owner: &Owner) -> Check {
    for table in ["location", "rest", "respawn", "offer", "listing"] {
        let sql = format!("SELECT COUNT(*) FROM {table}");
        let is_empty = || {
            let is_empty = owner.query::<u64>(&sql).is_ok_and(|count| count == [0]);
            if !is_empty {
                std::thread::sleep(QUIET_POLL);
            }
            is_empty.then_some(())
        };
        let what = format!("`{table}` to empty");
        reprise_harness::wait_for(&what, QUIET_TIMEOUT, is_empty).map_err(|it| it.to_string())?;
    }
    Ok(())
}

fn ledger(row: (u64, u64, u64, u64, u64, u64)) -> Ledger {
    let (players, gold_minted, gold_burned, ore_gathered, ore_burned, items_crafted) = row;
    Ledger {
        players,
        gold_minted,
        gold_burned,
        ore_gathered,
        ore_burned,
        items_crafted,
    }
}
