//! All of Lanternfall, with a `gather` that first reads and writes rows from all over the world, and a background job
//! that does the same.

use lanternfall::sleepers::FIRST_SLEEPER_ID;
use lanternfall::*;
use reprise_module::prelude::*;

/// The sleepers whose packs a prospector looks through. It makes the mean action about four times as costly.
const PACKS_SEARCHED: usize = 24;
/// One call in this many adds to a chronicle.
const CALLS_PER_CHRONICLE: u32 = 200;
/// The packs in one piece of the background job, and how often a piece is due.
const PACKS_PER_CHORE: usize = 100;
const CHORE_PERIOD: Duration = Duration::from_millis(2);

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

/// The background job.
#[table]
pub struct Chore {
    /// Always 0.
    #[key]
    pub id: u8,
    /// When it is next due.
    #[due]
    pub due: Timestamp,
    /// Its period.
    #[every]
    pub every: Duration,
}

/// Starts the background job.
#[reducer(owner)]
pub fn begin_chores(tx: &mut Tx) -> Result {
    let (id, due, every) = (0, tx.time(), CHORE_PERIOD);
    Ok(tx.chore().upsert(&Chore { id, due, every })?)
}

/// Stops it.
#[reducer(owner)]
pub fn end_chores(tx: &mut Tx) -> Result {
    tx.chore().delete(0);
    Ok(())
}

/// Polishes the dullest item in each of some sleepers' packs.
#[reducer(background, budget_us = 10_000)]
pub fn polish_packs(tx: &mut Tx, _chore: Chore) -> Result {
    (0..PACKS_PER_CHORE).try_for_each(|_| polish_dullest(tx, 1))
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
    polish_dullest(tx, PACKS_SEARCHED)?;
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

fn polish_dullest(tx: &mut Tx, packs: usize) -> Result {
    if let Some(mut item) = dullest_item(tx, packs) {
        item.brightness += 1;
        tx.item().update(&item)?;
    }
    Ok(())
}

fn dullest_item(tx: &mut Tx, packs: usize) -> Option<Item> {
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
    (0..packs)
        .filter_map(dullest_in_a_pack)
        .min_by_key(|it| it.brightness)
}
