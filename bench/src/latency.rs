//! Distributions of waiting times.

use std::time::Duration;

use hdrhistogram::Histogram;

/// What a miss counts as: slower than every answer.
const MISS_MICROS: u64 = 1_000_000_000;

/// Waits, to three significant figures.
#[derive(Clone, Debug)]
pub(crate) struct Latencies(Histogram<u64>);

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
