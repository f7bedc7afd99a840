//! What a player chooses to do.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use reprise_client::Cache;
use reprise_types::{Data, Moment, Reader};

use crate::lanternfall::action::Action;
use crate::lanternfall::map::{Chunk, Tile, VEINS_PER_CHUNK};
use crate::lanternfall::market::{self, Market};
use crate::lanternfall::model::MAX_STEP;

/// How often a player sets off for another chunk, which changes their view: every 5 s on average.
const TRIP_GAP: Range<Duration> = Duration::from_millis(2500)..Duration::from_millis(7500);
const PRICES: Range<u64> = 5..50;

/// A player wanders about one chunk at a time: home, then one next to it, then home again. So the
/// crowds stay where they were put.
pub(super) struct Habits {
    home: Chunk,
    /// Where the player will be once every step that has been sent is taken.
    tile: Tile,
    /// Where the player is known to be.
    reached: Tile,
    /// When the player last went back to there.
    stumbled_at: Moment,
    goal: Tile,
    next_trip: Moment,
}

impl Habits {
    pub(super) fn new(home: Chunk, now: Moment, random: &mut impl Rng) -> Self {
        let tile = home.random_tile(random);
        Self {
            home,
            tile,
            reached: tile,
            stumbled_at: now,
            goal: tile,
            next_trip: now + random.random_range(Duration::ZERO..TRIP_GAP.end),
        }
    }

    pub(super) fn tile(&self) -> Tile {
        self.tile
    }

    pub(super) fn reached(&mut self, tile: Tile) {
        self.reached = tile;
    }

    /// A step has failed. Those sent after it will too, and must not upset the fresh start.
    pub(super) fn stumbled(&mut self, sent: Moment, now: Moment) {
        if sent > self.stumbled_at {
            (self.tile, self.stumbled_at) = (self.reached, now);
        }
    }

    pub(super) fn choose(
        &mut self,
        cache: &Cache,
        market: &Market,
        now: Moment,
        random: &mut impl Rng,
    ) -> Action {
        match random.random_range(0..100) {
            0..70 => Action::Move(self.step(now, random)),
            70..82 => {
                let number = market::favourite(VEINS_PER_CHUNK as usize, random).unwrap_or(0);
                let vein = Chunk::of(self.tile).vein(number as u32);
                Action::Gather { vein }
            }
            82..90 => Action::Craft,
            90..98 => trade(cache, market, random),
            _ => Action::Say,
        }
    }

    fn step(&mut self, now: Moment, random: &mut impl Rng) -> Tile {
        let here = Chunk::of(self.tile);
        if self.next_trip <= now && here == Chunk::of(self.goal) {
            self.next_trip = self.next_trip + random.random_range(TRIP_GAP);
            self.goal = match here == self.home {
                true => here.random_neighbour(random).random_tile(random),
                false => self.home.random_tile(random),
            };
        }
        while self.goal == self.tile {
            self.goal = here.random_tile(random);
        }

        let toward = |from: u32, to: u32| to.clamp(from - MAX_STEP, from + MAX_STEP);
        let ((x, y), (goal_x, goal_y)) = (self.tile, self.goal);
        self.tile = (toward(x, goal_x), toward(y, goal_y));
        self.tile
    }
}

/// Half of trades are offers, and a few are second thoughts. Whoever has nothing to sell buys.
fn trade(cache: &Cache, market: &Market, random: &mut impl Rng) -> Action {
    let wish = random.random_range(0..10);
    match (newest(cache, "offer"), newest(cache, "item")) {
        (Some(offer), _) if wish < 2 => Action::Cancel { offer },
        (_, Some(item)) if wish < 6 => {
            let price = random.random_range(PRICES);
            Action::Offer { item, price }
        }
        _ => {
            let offer = market.choose(random).unwrap_or(0);
            Action::Accept { offer }
        }
    }
}

/// The highest id in a table whose first column is one.
fn newest(cache: &Cache, table: &str) -> Option<u64> {
    let id = |row| u64::unpack(&mut Reader::new(row)).ok();
    cache.table(table)?.packed().filter_map(id).max()
}
