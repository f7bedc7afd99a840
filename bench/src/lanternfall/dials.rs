//! What a scenario can change about the players while they play.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{OnceLock, RwLock};
use std::time::Duration;

use reprise_types::Moment;
use serde::{Deserialize, Serialize};

use crate::clock::SentMoment;

/// The actions that a player takes each second, on average.
pub(crate) const USUAL_PACE: f64 = 6.0;

/// A stretch in which players act `factor` times as often. They must be told of it well ahead, since
/// each has already chosen when to act next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Burst {
    #[serde(with = "SentMoment")]
    pub(crate) start: Moment,
    pub(crate) length: Duration,
    pub(crate) factor: u32,
}

impl Burst {
    /// When a wait of `gap` ends, if it passes `factor` times as fast during the burst.
    fn end_of_wait(self, from: Moment, gap: Duration) -> Moment {
        let before = self.start.since(from).min(gap);
        let left_of_burst = (self.start + self.length).since(from.max(self.start));
        let during = (left_of_burst * self.factor).min(gap - before);
        from + (gap - during) + during / self.factor
    }
}

pub(super) struct Dials {
    burst: RwLock<Option<Burst>>,
    mean_gap_ns: AtomicU64,
    /// The reducer to call in place of `gather`.
    gather: OnceLock<String>,
    answers: AtomicU64,
}

impl Default for Dials {
    fn default() -> Self {
        Self {
            burst: RwLock::default(),
            mean_gap_ns: AtomicU64::new(gap_ns(USUAL_PACE)),
            gather: OnceLock::new(),
            answers: AtomicU64::new(0),
        }
    }
}

impl Dials {
    pub(super) fn set_pace(&self, actions_per_s: f64) {
        self.mean_gap_ns.store(gap_ns(actions_per_s), Relaxed);
    }

    pub(super) fn plan_burst(&self, burst: Burst) {
        *self.burst.write().expect("no holder panics") = Some(burst);
    }

    /// When the next action is due, if at the usual pace it would be `gap` after `from`.
    pub(super) fn next_due(&self, from: Moment, gap: Duration) -> Moment {
        let burst = *self.burst.read().expect("no holder panics");
        burst.map_or(from + gap, |burst| burst.end_of_wait(from, gap))
    }

    pub(super) fn gather_with(&self, reducer: &str) {
        self.gather.get_or_init(|| reducer.to_owned());
    }

    /// How many actions have been answered so far.
    pub(super) fn answers(&self) -> u64 {
        self.answers.load(Relaxed)
    }

    pub(super) fn mean_gap(&self) -> Duration {
        Duration::from_nanos(self.mean_gap_ns.load(Relaxed))
    }

    pub(super) fn gather(&self) -> Option<&str> {
        self.gather.get().map(String::as_str)
    }

    pub(super) fn count_answer(&self) {
        self.answers.fetch_add(1, Relaxed);
    }
}

fn gap_ns(actions_per_s: f64) -> u64 {
    (1e9 / actions_per_s) as u64
}
