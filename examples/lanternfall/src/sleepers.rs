//! Players who are away, with their packs and their land: the bulk of an old world.
//!
//! They are made from a seed, so that large worlds can be tested. They live in the same tables as
//! everyone else, and the weather keeps writing to them at random, as an old world's upkeep would.
//! A real game has no need of this file.

use reprise_module::prelude::*;

use crate::tables::*;

/// Sleepers' rows have this id or a higher one.
pub const FIRST_SLEEPER_ID: u64 = 1 << 40;
/// The sleepers that one call has the budget for.
pub const MAX_SLEEPERS_PER_CALL: u32 = 200;
/// The size of one sleeper's rows.
pub const BYTES_PER_SLEEPER: u64 = 2000;

const ITEMS_EACH: u64 = 4;
const PLOTS_EACH: u64 = 5;
/// These bring each row to 200 bytes.
const TEXT_BYTES: usize = 170;
const PLOT_BYTES: usize = 186;
/// Only this much of each is random, so that it compresses about as well as real data.
const RANDOM_BYTES: usize = 80;

const WEATHER_EVERY: Duration = Duration::from_millis(50);
const AGED_EACH_TIME: usize = 20;

/// Adds the sleepers numbered `first..first + count`.
#[reducer(owner, budget_us = 10_000)]
pub fn load_sleepers(tx: &mut Tx, first: u64, count: u32, seed: u64) -> Result {
    ensure!(
        (1..=MAX_SLEEPERS_PER_CALL).contains(&count),
        "load 1 to {MAX_SLEEPERS_PER_CALL} sleepers in a call"
    );
    let end = first + u64::from(count);
    for number in first..end {
        load_sleeper(tx, number, &mut Noise(seed ^ Noise(number).next()))?;
    }

    let mut weather = tx.weather().get(ONLY_ROW).unwrap_or(Weather {
        id: ONLY_ROW,
        due: tx.time() + WEATHER_EVERY,
        every: WEATHER_EVERY,
        sleepers: 0,
    });
    weather.sleepers = weather.sleepers.max(end);
    Ok(tx.weather().upsert(&weather)?)
}

fn load_sleeper(tx: &mut Tx, number: u64, noise: &mut Noise) -> Result {
    // As scattered as real identities are, so that sleepers lie among the living in every index.
    let identity = Identity(u128::from(noise.next()) << 64 | u128::from(number));
    tx.player().insert(Player::new(
        FIRST_SLEEPER_ID + number,
        identity,
        noise.text(),
    ))?;
    for id in ids(number, ITEMS_EACH) {
        tx.item().insert(Item {
            id,
            owner: identity,
            brightness: 1,
            engraving: noise.text(),
        })?;
    }
    for id in ids(number, PLOTS_EACH) {
        tx.terrain().insert(Terrain {
            id,
            growth: 0,
            tiles: Blob(noise.bytes(PLOT_BYTES)),
        })?;
    }
    Ok(())
}

/// Time passes for a few sleepers.
#[reducer(timer)]
pub fn age(tx: &mut Tx, weather: Weather) -> Result {
    for _ in 0..AGED_EACH_TIME {
        let number = tx.rng().random_range(0..weather.sleepers);
        let item = tx.rng().random_range(ids(number, ITEMS_EACH));
        let plot = tx.rng().random_range(ids(number, PLOTS_EACH));

        // Sleepers can be loaded in any order, so this one may not be here yet.
        if let Some(mut player) = tx.player().get(FIRST_SLEEPER_ID + number)
            && let Some(mut item) = tx.item().get(item)
            && let Some(mut plot) = tx.terrain().get(plot)
        {
            player.days_away += 1;
            item.brightness = tx.rng().random_range(1..1000);
            plot.growth += 1;
            tx.player().update(&player)?;
            tx.item().update(&item)?;
            tx.terrain().update(&plot)?;
        }
    }
    Ok(())
}

/// The ids of a sleeper's rows in a table where every sleeper has `each`.
fn ids(number: u64, each: u64) -> std::ops::Range<u64> {
    let first = FIRST_SLEEPER_ID + number * each;
    first..first + each
}

/// SplitMix64. Unlike `tx.rng()`, it gives the same world for the same seed.
struct Noise(u64);

impl Noise {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    }

    /// Random ASCII, and then dots.
    fn bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![b'.'; length];
        for word in bytes[..RANDOM_BYTES].as_chunks_mut().0 {
            let six_bits_each = self.next() & u64::from_le_bytes([0x3f; 8]);
            *word = (six_bits_each + u64::from_le_bytes([b'0'; 8])).to_le_bytes();
        }
        bytes
    }

    fn text(&mut self) -> String {
        String::from_utf8(self.bytes(TEXT_BYTES)).expect("the bytes are ASCII")
    }
}
