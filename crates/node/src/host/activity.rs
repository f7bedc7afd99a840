//! Whether a node is *batching*: whether so many of its worlds are active that processor time is worth more
//! than a little latency.
//!
//! A node that is batching paces its shards and its writes to watchers, gathers the players of each small world
//! that it leads, and lets the replicas that no player needs [replay in batches](crate::commit::standby).

use std::time::Duration;

use reprise_types::Moment;

/// How often that is decided.
const PERIOD: Duration = Duration::from_secs(1);
/// It takes this many entries a second for each of `Tuning::batching_worlds`, or there is little to save.
const ENTRIES_PER_WORLD: u64 = 50;
/// A message waits for twice as many paced passes as a call does. So a world that is busy with messages counts as
/// one part in this many of a world, and a node batches for such worlds only when that saves much.
const PARTS_PER_WORLD: u64 = 4;
/// A world is that busy if it has sent and received so many since it was last counted.
const BUSY_MESSAGES: u64 = 20;

/// When a world was last counted.
#[derive(Clone, Copy, Default)]
pub(crate) struct LastCount {
    period: Option<Moment>,
    /// How many messages it had sent and received by then.
    messages: u64,
}

#[derive(Default)]
pub(crate) struct Activity {
    period_began_at: Moment,
    /// The worlds that have committed entries since then, in parts of a world, and how many entries.
    world_parts: u64,
    entries: u64,
    is_batching: bool,
}

impl Activity {
    pub(crate) fn is_batching(&self) -> bool {
        self.is_batching
    }

    /// Begins a worker's own count.
    pub(super) fn follow(&mut self, node: &Self) {
        *self = Self {
            world_parts: 0,
            entries: 0,
            ..*node
        };
    }

    pub(super) fn join(&mut self, worker: &Self) {
        self.world_parts += worker.world_parts;
        self.entries += worker.entries;
    }

    /// Counts a world's new entries. `messages` is how many it has ever sent and received.
    pub(crate) fn count(&mut self, entries: u64, messages: u64, last: &mut LastCount) {
        if entries > 0 {
            self.entries += entries;
            let period = self.period_began_at;
            if last.period.replace(period) != Some(period) {
                let is_busy = messages
                    .saturating_sub(std::mem::replace(&mut last.messages, messages))
                    >= BUSY_MESSAGES;
                self.world_parts += if is_busy { 1 } else { PARTS_PER_WORLD };
            }
        }
    }

    /// Half of what it takes to begin batching is enough to go on.
    pub(crate) fn review(&mut self, batching_worlds: u32, now: Moment) {
        let length = now.since(self.period_began_at);
        if length < PERIOD {
            return;
        }
        let needed = u64::from(batching_worlds).div_ceil(1 + u64::from(self.is_batching));
        *self = Self {
            period_began_at: now,
            is_batching: self.world_parts >= needed * PARTS_PER_WORLD
                && self.entries >= needed * ENTRIES_PER_WORLD * length.as_secs(),
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_more_worlds_if_they_are_busy_with_messages() {
        let is_batching = |worlds, messages| {
            let mut activity = Activity::default();
            (0..worlds).for_each(|_| activity.count(100, messages, &mut LastCount::default()));
            activity.review(8, Moment(0) + PERIOD);
            activity.is_batching()
        };

        assert!(is_batching(8, 3) && !is_batching(31, 100) && is_batching(32, 100));
    }

    #[test]
    fn a_node_batches_for_many_active_worlds_and_not_for_one_busy_or_many_slow_ones() {
        let (mut activity, mut now) = (Activity::default(), Moment(0));
        let mut after_a_second_of = |worlds: usize, entries_each: usize| {
            for last in &mut vec![LastCount::default(); worlds] {
                (0..entries_each).for_each(|_| activity.count(1, 0, last));
            }
            now = now + PERIOD;
            activity.review(8, now);
            activity.is_batching()
        };

        assert!(!after_a_second_of(1, 5000) && !after_a_second_of(100, 1));
        assert!(!after_a_second_of(5, 100));
        assert!(after_a_second_of(8, 100) && after_a_second_of(5, 100));
        assert!(!after_a_second_of(3, 100));
    }
}
