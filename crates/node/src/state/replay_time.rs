//! How long a copy would take to catch up by replaying the log, going by what running it took here.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Progress;
use reprise_types::{LogIndex, Moment};

use crate::limits::{MAX_CATCH_UP_MULTIPLE, REPLAY_READINGS, SNAPSHOT_FETCH_BYTES_PER_S};

/// How long the executor had run for in all, when it had reached an entry.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub index: LogIndex,
    pub measured: Duration,
    pub at: Moment,
}

#[derive(Default)]
pub(super) struct ReplayTime {
    /// From when the state was loaded, and from when each recent snapshot was begun, the oldest first.
    readings: VecDeque<Reading>,
    /// Until then, measured time calls for no snapshot. So it keeps a copy saving for at most half of its time,
    /// unless it is in a hurry.
    rest_until: Option<Moment>,
}

impl Reading {
    pub(super) fn of(progress: &Progress, at: Moment) -> Self {
        Self {
            index: progress.index,
            measured: progress.effort.measured,
            at,
        }
    }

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
        if self.readings.len() == REPLAY_READINGS {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
    }

    /// Whether the thread has been over half busy since the last snapshot. A replay then takes longer than its work took.
    pub(super) fn is_busy(&self, now: Reading) -> bool {
        (self.readings.back()).is_some_and(|last| {
            now.measured.saturating_sub(last.measured) * 2 > now.at.since(last.at)
        })
    }

    /// The snapshot that was last begun has been written and checked.
    pub(super) fn on_saved(&mut self, now: Moment, longest_rest: Option<Duration>) {
        let rest = |began: &Reading| {
            now.since(began.at)
                .min(longest_rest.unwrap_or(Duration::MAX))
        };
        self.rest_until = self.readings.back().map(|began| now + rest(began));
    }

    /// What catching up may take by the time that another snapshot is ready, which is about twice what it takes now.
    pub(super) fn by_next_snapshot(&mut self, now: Reading) -> Duration {
        match self.rest_until > Some(now.at) {
            true => Duration::ZERO,
            false => self.since_snapshot(now) * 2,
        }
    }

    /// From the last snapshot. The first reading that it is given stands for the one that was loaded.
    fn since_snapshot(&mut self, now: Reading) -> Duration {
        if self.readings.is_empty() {
            self.note(now);
        }
        self.readings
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
        let pairs = self.readings.iter().zip(self.readings.iter().skip(1));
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
    fn a_thread_is_busy_if_it_has_worked_for_most_of_the_time_since_the_last_snapshot() {
        let mut time = ReplayTime::default();
        time.note(reading(10, 10));

        assert_eq!(
            [30, 31].map(|it| time.is_busy(reading(20, it))),
            [false, true]
        );
    }

    #[test]
    fn a_copy_rests_for_as_long_as_its_snapshot_took() {
        let mut time = ReplayTime::default();
        time.note(reading(0, 50));
        time.on_saved(reading(30, 50).at, None);

        let reckoned = [59, 60].map(|it| time.by_next_snapshot(reading(it, 50)).as_secs());

        assert_eq!(reckoned, [0, 120]);
    }

    #[test]
    fn a_copy_in_a_hurry_rests_only_so_long() {
        let mut time = ReplayTime::default();
        time.note(reading(0, 50));
        time.on_saved(reading(30, 50).at, Some(Duration::from_secs(10)));

        let reckoned = [39, 40].map(|it| time.by_next_snapshot(reading(it, 50)).as_secs());

        assert_eq!(reckoned, [0, 80]);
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
