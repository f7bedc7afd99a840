//! All of Lanternfall, with a `gather` that first reads and writes rows from all over the world.

use lanternfall::sleepers::FIRST_SLEEPER_ID;
use lanternfall::*;
use reprise_module::prelude::*;

/// The sleepers whose packs a prospector looks through. It makes the mean action about four times as costly.
const PACKS_SEARCHED: usize = 24;
/// One call in this many adds to a chronicle.
const CALLS_PER_CHRONICLE: u32 = 200;

/// A large row.
#[table]
pub struct Chronicle {
    /// They count from 0.
    #[key]
    pub id: u64,
    /// How many finds it has recorded.
    pub finds: u64,
    /// From 16 kB to 1 MB.
    pub text: Blob,
}

/// Adds a chronicle, in which a random page is repeated.
#[reducer(owner, budget_us = 10_000)]
pub fn load_chronicle(tx: &mut Tx, id: u64, kilobytes: u32) -> Result {
    let mut page = [0_u8; 1000];
    tx.rng().fill(&mut page[..]);
    let text = Blob(page.repeat(kilobytes as usize));
    Ok(tx.chronicle().upsert(&Chronicle { id, finds: 0, text })?)
}

/// Polishes the dullest item in some sleepers' packs, and then gathers.
#[reducer(budget_us = 10_000)]
pub fn prospect(tx: &mut Tx, vein: u64) -> Result<Haul> {
    if let Some(mut item) = dullest_item(tx) {
        item.brightness += 1;
        tx.item().update(&item)?;
    }
    if tx.rng().random_ratio(1, CALLS_PER_CHRONICLE) {
        let count = tx.chronicle().count().max(1);
        let id = tx.rng().random_range(0..count);
        if let Some(mut chronicle) = tx.chronicle().get(id) {
            chronicle.finds += 1;
            tx.chronicle().update(&chronicle)?;
        }
    }
    mining::gather(tx, vein)
}

fn dullest_item(tx: &mut Tx) -> Option<Item> {
    let sleepers = tx.weather().get(ONLY_ROW)?.sleepers;
    let dullest_in_a_pack = |_| {
        let number = tx.rng().random_range(0..sleepers);
        let owner = tx.player().get(FIRST_SLEEPER_ID + number)?.identity;
        tx.item()
            .by_owner()
            .equal(owner)
            .iter()
            .min_by_key(|it| it.brightness)
    };
    (0..PACKS_SEARCHED)
        .filter_map(dullest_in_a_pack)
        .min_by_key(|it| it.brightness)
}
