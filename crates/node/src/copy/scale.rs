//! Weighing a copy, for the fleet controller.

use reprise_actor::Progress;
use reprise_directory::Weight;
use reprise_types::Moment;

use crate::limits::{
    HEAVY_ROUNDS, HEAVY_WORK_US_PER_S, PLAYER_WORK_US_PER_S, WEIGHT_SMOOTHING_ROUNDS,
};

/// Measures what one copy costs.
#[derive(Default)]
pub(crate) struct Scale {
    /// When it was last read, and the work that had been done by then.
    last: Option<(Moment, u64)>,
    /// The mean of the readings, in which the older ones count for less and less.
    work_us_per_s: f64,
    readings: u64,
    /// For how many more rounds it counts as busy.
    busy_rounds: u32,
}

impl Scale {
    /// For a copy that serves. One that is replaying its log works harder than its world does.
    pub(crate) fn read(&mut self, progress: &Progress, now: Moment) -> Weight {
        let work_us = progress.effort.work_us.max(progress.effort.replay_us);
        if let Some((at, before)) = self.last.replace((now, work_us)) {
            let elapsed_ms = (now.since(at).as_millis() as u64).max(1);
            let rate = work_us.saturating_sub(before).saturating_mul(1000) / elapsed_ms;
            self.readings = (self.readings + 1).min(WEIGHT_SMOOTHING_ROUNDS);
            let with_players = rate + players(progress) as u64 * PLAYER_WORK_US_PER_S;
            self.work_us_per_s += (with_players as f64 - self.work_us_per_s) / self.readings as f64;
            self.busy_rounds = match rate >= HEAVY_WORK_US_PER_S && is_played(progress) {
                true => HEAVY_ROUNDS,
                false => self.busy_rounds.saturating_sub(1),
            };
        }
        Weight {
            bytes: progress.bytes,
            work_us_per_s: self.work_us_per_s as u64,
        }
    }

    /// Whether its players have lately kept it hard at work.
    pub(crate) fn is_busy(&self) -> bool {
        self.busy_rounds > 0
    }

    pub(crate) fn pause(&mut self) {
        (self.last, self.busy_rounds) = (None, self.busy_rounds.saturating_sub(1));
    }
}

/// A script that fills a world has a connection or two.
fn is_played(progress: &Progress) -> bool {
    players(progress) >= 16
}

fn players(progress: &Progress) -> usize {
    progress.processes.iter().map(|it| it.2).sum()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn players_weigh_something_even_if_they_only_watch() {
        let (mut scale, mut progress) = (Scale::default(), Progress::default());
        progress.processes = vec![(reprise_types::NodeId(1), reprise_types::BootId(1), 300)];
        scale.read(&progress, Moment(0));

        let weight = scale.read(&progress, Moment(1_000_000));

        assert_eq!(weight.work_us_per_s, 300 * PLAYER_WORK_US_PER_S);
    }

    #[test]
    fn a_burst_of_some_seconds_hardly_changes_a_worlds_weight() {
        let (mut scale, mut progress, mut now) = (Scale::default(), Progress::default(), Moment(0));
        let mut work = |seconds, rate| {
            let readings = (0..seconds).map(|_| {
                progress.effort.work_us += rate;
                now = now + Duration::from_secs(1);
                scale.read(&progress, now).work_us_per_s
            });
            readings.max().unwrap()
        };

        assert_eq!(work(300, 10_000), 10_000);
        assert!(work(5, 50_000) < 12_000);
        assert!(work(300, 50_000) > 45_000);
    }
}
