//! What a scenario can change about the players while they play.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The actions that a player takes each second, on average.
pub(crate) const USUAL_PACE: f64 = 6.0;

pub(super) struct Dials {
    mean_gap_ns: AtomicU64,
    /// The reducer to call in place of `gather`.
    gather: OnceLock<String>,
    answers: AtomicU64,
}

impl Default for Dials {
    fn default() -> Self {
        Self {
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
