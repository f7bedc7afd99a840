//! Numbers that one thread writes and any may read.
//!
//! With one writer, adding needs no atomic exchange, and costs what it would on a plain integer.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The upper bounds of a histogram's buckets. They are closest around what a player calls prompt.
pub(super) const BOUNDS_US: [u64; 14] = [
    500, 1000, 2000, 3000, 5000, 7500, 10_000, 15_000, 25_000, 50_000, 100_000, 250_000, 1_000_000,
    5_000_000,
];

/// A number with one writer.
#[derive(Default)]
pub struct Count(AtomicU64);

impl Count {
    /// Raises it.
    #[inline]
    pub fn add(&self, amount: u64) {
        self.set(self.get().wrapping_add(amount));
    }

    /// Replaces it.
    #[inline]
    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    /// Reads it.
    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Durations, with one writer.
#[derive(Default)]
pub struct Histogram {
    /// The last is for whatever is beyond every bound.
    pub(super) buckets: [Count; BOUNDS_US.len() + 1],
    pub(super) sum_us: Count,
}

impl Histogram {
    /// Counts one.
    #[inline]
    pub fn record(&self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        self.buckets[BOUNDS_US.partition_point(|&bound| bound < micros)].add(1);
        self.sum_us.add(micros);
    }

    /// Counts all of another's too.
    pub fn absorb(&self, other: &Self) {
        for (ours, theirs) in self.buckets.iter().zip(&other.buckets) {
            ours.add(theirs.get());
        }
        self.sum_us.add(other.sum_us.get());
    }
}
