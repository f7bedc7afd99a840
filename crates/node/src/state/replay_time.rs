//! How long a copy would take to catch up by replaying the log, going by what running it took here.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::{LogIndex, Moment};

use crate::limits::{MAX_CATCH_UP_MULTIPLE, REPLAY_READINGS, SNAPSHOT_FETCH_BYTES_PER_S};

/// How long the executor had run for in all, when it had reached an entry.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub index: LogIndex,
    pub measured: Duration,
    pub at: Moment,
}

/// A reading from when the state was loaded, and from when each recent snapshot was begun, the oldest first.
#[derive(Default)]
pub(super) struct ReplayTime(VecDeque<Reading>);

impl Reading {
    /// The world goes on during a replay. If it keeps its thread half busy, the replay takes twice as long.
    fn time_to_reach(self, later: Self) -> Duration {
        let work = later.measured.saturating_sub(self.measured);
        let elapsed = later.at.since(self.at);
        let idle = elapsed.saturating_sub(work);
        match idle * MAX_CATCH_UP_MULTIPLE > elapsed {
            true => work.mul_f64(elapsed.div_duration_f64(idle)),
            false => work * MAX_CATCH_UP_MULTIPLE,
        }
    }
}

impl ReplayTime {
    pub(super) fn note(&mut self, reading: Reading) {
        if self.0.len() == REPLAY_READINGS {
            self.0.pop_front();
        }
        self.0.push_back(reading);
    }

    /// From the last snapshot. The first reading that it is given stands for the one that was loaded.
    pub(super) fn since_snapshot(&mut self, now: Reading) -> Duration {
        if self.0.is_empty() {
            self.note(now);
        }
        self.0
            .back()
            .map_or(Duration::ZERO, |last| last.time_to_reach(now))
    }

    /// How much sooner a copy whose log ends at `held` would reach `snapshot` by fetching it than by replaying.
    pub(super) fn saved_by_fetching(
        &self,
        held: LogIndex,
        snapshot: LogIndex,
        snapshot_bytes: u64,
    ) -> Duration {
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        let parts = pairs.map(|(first, last)| {
            let missed = last
                .index
                .min(snapshot)
                .0
                .saturating_sub(first.index.max(held).0);
            let entries = last.index.0.saturating_sub(first.index.0).max(1);
            first
                .time_to_reach(*last)
                .mul_f64(missed as f64 / entries as f64)
        });
        let replay: Duration = parts.sum();
        replay.saturating_sub(Duration::from_secs(
            snapshot_bytes / SNAPSHOT_FETCH_BYTES_PER_S,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An entry is logged each second.
    fn reading(second: u64, busy_percent: u64) -> Reading {
        Reading {
            index: LogIndex(second),
            measured: Duration::from_millis(second * busy_percent * 10),
            at: Moment(0) + Duration::from_secs(second),
        }
    }

    #[test]
    fn a_busy_world_takes_longer_to_catch_up_with_than_its_work() {
        let after_40_s = |busy| {
            let mut time = ReplayTime::default();
            assert_eq!(time.since_snapshot(reading(0, busy)), Duration::ZERO);
            time.since_snapshot(reading(40, busy)).as_secs()
        };

        assert_eq!([0, 20, 50, 100].map(after_40_s), [0, 10, 40, 80]);
    }

    #[test]
    fn fetching_pays_only_after_a_long_absence_and_for_a_snapshot_that_is_small_enough() {
        let mut time = ReplayTime::default();
        (0..=6).for_each(|it| time.note(reading(it * 10, 50)));
        let saved = |held, fetch_s: u64| {
            time.saved_by_fetching(
                LogIndex(held),
                LogIndex(60),
                fetch_s * SNAPSHOT_FETCH_BYTES_PER_S,
            )
            .as_secs()
        };

        assert_eq!(
            [saved(5, 4), saved(5, 100), saved(55, 4), saved(70, 4)],
            [51, 0, 1, 0]
        );
    }
}
