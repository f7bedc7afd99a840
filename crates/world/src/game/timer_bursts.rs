//! Finding the tables that have so many timers due that the game's tick must not wait for them.

use std::ops::Bound;
use std::time::Duration;

use reprise_store::{Direction, KeyRange};
use reprise_types::{Data, Features, TableId, Trigger};

use super::Game;
use crate::clock::Clock;
use crate::limits::MAX_ORDERED_TIMERS;

impl Game {
    pub(crate) fn timer_bursts(&self, kinds: &[Trigger], clock: &Clock) -> Vec<TableId> {
        if !Features::at(clock.revision).timers_pass_a_burst {
            return Vec::new();
        }
        let tables = self.tables_with_timers_due(kinds, clock.time);
        let large =
            tables.filter(|&(table, _)| self.tables().len(table) > MAX_ORDERED_TIMERS as u64);
        let bursts = large.filter(|&(table, index)| {
            let later = (clock.time + Duration::from_micros(1)).to_packed();
            let due = KeyRange::new(Bound::Unbounded, Bound::Excluded(&later));
            let mut keys = self.tables().scan(table, index, &due, Direction::Forward);
            keys.nth(MAX_ORDERED_TIMERS).is_some()
        });
        bursts.map(|(table, _)| table).collect()
    }
}
