//! Distributions of waiting times.

use std::time::Duration;

use hdrhistogram::Histogram;

/// What a miss counts as: slower than every answer.
const MISS_MICROS: u64 = 1_000_000_000;

/// Waits, to three significant figures.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub(crate) struct Latencies(Histogram<u64>);

/// Each wait that has occurred, in microseconds, and how often.
type Counts = Vec<(u64, u64)>;

impl From<Latencies> for Counts {
    fn from(waits: Latencies) -> Self {
        let recorded = waits.0.iter_recorded();
        recorded
            .map(|it| (it.value_iterated_to(), it.count_at_value()))
            .collect()
    }
}

impl From<Counts> for Latencies {
    fn from(counts: Counts) -> Self {
        let mut waits = Self::default();
        for (micros, count) in counts {
            waits.0.saturating_record_n(micros, count);
        }
        waits
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new_with_max(MISS_MICROS, 3).expect("the bounds are valid"))
    }
}

impl Latencies {
    pub(crate) fn record(&mut self, wait: Duration) {
        self.0.saturating_record(wait.as_micros() as u64);
    }

    pub(crate) fn record_miss(&mut self) {
        self.0.saturating_record(MISS_MICROS);
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the bounds are the same");
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.len()
    }

    pub(crate) fn percentile_ms(&self, percentile: f64) -> f64 {
        self.0.value_at_percentile(percentile) as f64 / 1000.0
    }
}
