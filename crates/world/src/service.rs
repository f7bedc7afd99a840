//! A record of how long the world has served, which outlasts every process.
//!
//! A process counts that in its memory, to know which receipts may go. One that has just started has
//! no count, so it logs a mark for each [`MARKS_PER_LIFETIME`]th of a lifetime that it has seen served.

use std::collections::VecDeque;

use reprise_types::input::MARKS_PER_LIFETIME;
use reprise_types::{Timestamp, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::World;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Service {
    count: u64,
    /// The world's time at the latest marks, the oldest first.
    times: VecDeque<Timestamp>,
}

impl Service {
    /// A mark measures from the one before it, so it counts only if its primary had seen that one.
    pub(crate) fn mark(&mut self, seen: u64, time: Timestamp) {
        if seen == self.count {
            self.count += 1;
            self.times.push_back(time);
            let kept = MARKS_PER_LIFETIME as usize + 1;
            self.times.drain(..self.times.len().saturating_sub(kept));
        }
    }

    pub(crate) fn hash(&self) -> u128 {
        match self.count {
            0 => 0,
            _ => xxh3_128(&wire::encode(self)),
        }
    }
}

impl World {
    /// How many marks of service it has had.
    pub fn service_marks(&self) -> u64 {
        self.service.count
    }

    /// A time since which, by those marks, it has served for a receipt's whole lifetime.
    pub fn served_since(&self) -> Option<Timestamp> {
        let times = &self.service.times;
        (times.len() > MARKS_PER_LIFETIME as usize).then(|| times[0])
    }
}
