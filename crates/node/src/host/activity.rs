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

#[derive(Default)]
pub(crate) struct Activity {
    period_began_at: Moment,
    /// The worlds that have committed entries since then, and how many.
    worlds: u64,
    entries: u64,
    is_batching: bool,
}

impl Activity {
    pub(crate) fn is_batching(&self) -> bool {
        self.is_batching
    }

    /// Counts a world's new entries. `counted_in` is the period in which that world was last counted.
    pub(crate) fn count(&mut self, entries: u64, counted_in: &mut Option<Moment>) {
        if entries > 0 {
            self.entries += entries;
            let period = self.period_began_at;
            self.worlds += u64::from(counted_in.replace(period) != Some(period));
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
            is_batching: self.worlds >= needed
                && self.entries >= needed * ENTRIES_PER_WORLD * length.as_secs(),
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_batches_for_many_active_worlds_and_not_for_one_busy_or_many_slow_ones() {
        let (mut activity, mut now) = (Activity::default(), Moment(0));
        let mut after_a_second_of = |worlds: usize, entries_each: usize| {
            for counted_in in &mut vec![None; worlds] {
                (0..entries_each).for_each(|_| activity.count(1, counted_in));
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
