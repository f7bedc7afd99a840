//! Weighing a copy, for the fleet controller.

use reprise_actor::Progress;
use reprise_directory::Weight;
use reprise_types::Moment;

use crate::limits::WEIGHT_SMOOTHING_ROUNDS;

/// Measures what one copy costs.
#[derive(Default)]
pub(crate) struct Scale {
    /// When it was last read, and the work that had been done by then.
    last: Option<(Moment, u64)>,
    work_us_per_s: u64,
}

impl Scale {
    /// For a copy that serves. One that is replaying its log works harder than its world does.
    pub(crate) fn read(&mut self, progress: &Progress, now: Moment) -> Weight {
        let work_us = progress.effort.work_us.max(progress.effort.replay_us);
        if let Some((at, before)) = self.last.replace((now, work_us)) {
            let elapsed_ms = (now.since(at).as_millis() as u64).max(1);
            let rate = work_us.saturating_sub(before).saturating_mul(1000) / elapsed_ms;
            let past = self.work_us_per_s * (WEIGHT_SMOOTHING_ROUNDS - 1);
            self.work_us_per_s = (past + rate) / WEIGHT_SMOOTHING_ROUNDS;
        }
        Weight {
            bytes: progress.bytes,
            work_us_per_s: self.work_us_per_s,
        }
    }

    pub(crate) fn pause(&mut self) {
        self.last = None;
    }
}
