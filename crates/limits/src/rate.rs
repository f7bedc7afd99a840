//! Limiting how fast each of many keys may use something.
//!
//! This is the generic cell rate algorithm. Each use costs some time, and a key's *debt* is how long it would
//! take to pay for its uses so far. A key must wait while its debt is above the tolerance. A key with no debt
//! is forgotten, so memory grows only with the keys that are active.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use reprise_types::Moment;

/// A rate limit for each `K`.
pub struct RateLimiter<K> {
    tolerance: Duration,
    buckets: BTreeMap<K, Bucket>,
    /// The number of buckets at which those that are idle are next dropped.
    sweep_length: usize,
}

struct Bucket {
    /// When all that has been charged will have been paid for.
    paid_at: Moment,
    meter: Meter,
}

/// Charges one key for work that has begun, from any thread. The key is remembered until this is dropped.
#[derive(Clone, Default)]
pub struct Meter {
    /// What has been charged since the key's debt was last worked out.
    nanos: Arc<AtomicU64>,
}

impl<K: Ord + Copy> RateLimiter<K> {
    /// A key may run this far ahead of its rate without waiting.
    pub fn new(tolerance: Duration) -> Self {
        Self {
            tolerance,
            buckets: BTreeMap::new(),
            sweep_length: 0,
        }
    }

    /// How long the key must wait before its next use. Zero means that it need not.
    pub fn wait(&mut self, key: K, now: Moment) -> Duration {
        let debt = self.buckets.get_mut(&key).map(|it| it.debt(now));
        debt.unwrap_or_default().saturating_sub(self.tolerance)
    }

    /// Adds the cost of a use to the key's debt.
    pub fn charge(&mut self, key: K, cost: Duration, now: Moment) {
        let bucket = self.bucket(key, now);
        bucket.paid_at = now + bucket.debt(now) + cost;
    }

    /// Has the key wait for at least this long.
    pub fn bar(&mut self, key: K, wait: Duration, now: Moment) {
        let least_debt = self.tolerance + wait;
        let bucket = self.bucket(key, now);
        bucket.paid_at = now + bucket.debt(now).max(least_debt);
    }

    /// For a use whose cost is known only later.
    pub fn meter(&mut self, key: K, now: Moment) -> Meter {
        self.bucket(key, now).meter.clone()
    }

    /// The key's bucket, with its debt up to date.
    fn bucket(&mut self, key: K, now: Moment) -> &mut Bucket {
        if self.buckets.len() > self.sweep_length {
            (self.buckets).retain(|_, it| it.meter.is_shared() || !it.debt(now).is_zero());
            self.sweep_length = self.buckets.len() * 2;
        }
        let bucket = self.buckets.entry(key).or_insert_with(|| Bucket {
            paid_at: now,
            meter: Meter::default(),
        });
        bucket.debt(now);
        bucket
    }
}

impl Bucket {
    /// A meter's charges carry no time, so they count from when the debt was last worked out.
    fn debt(&mut self, now: Moment) -> Duration {
        let metered = Duration::from_nanos(self.meter.nanos.swap(0, Relaxed));
        self.paid_at = now.max(self.paid_at + metered);
        self.paid_at.since(now)
    }
}

impl Meter {
    /// Adds to the key's debt.
    pub fn charge(&self, cost: Duration) {
        self.nanos.fetch_add(cost.as_nanos() as u64, Relaxed);
    }

    /// How many other meters of this key are in use.
    pub fn others(&self) -> usize {
        Arc::strong_count(&self.nanos).saturating_sub(2)
    }

    fn is_shared(&self) -> bool {
        Arc::strong_count(&self.nanos) > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Moment = Moment(0);
    const SECOND: Duration = Duration::from_secs(1);

    /// How many uses of a second each the key is allowed at once.
    fn burst(limiter: &mut RateLimiter<u32>, key: u32, now: Moment) -> usize {
        let attempt = || {
            let may = limiter.wait(key, now).is_zero();
            may.then(|| limiter.charge(key, SECOND, now))
        };
        std::iter::from_fn(attempt).count()
    }

    #[test]
    fn a_burst_is_paid_off_by_time_and_costs_no_other_key() {
        let mut limiter = RateLimiter::new(SECOND * 4);
        assert_eq!(burst(&mut limiter, 1, START), 5);
        assert_eq!(limiter.wait(1, START), SECOND);
        assert_eq!(burst(&mut limiter, 2, START), 5);
        assert_eq!(burst(&mut limiter, 1, START + SECOND * 2), 2);
    }

    #[test]
    fn rest_saves_up_no_more_than_one_burst() {
        let mut limiter = RateLimiter::new(SECOND * 4);
        burst(&mut limiter, 1, START);
        assert_eq!(burst(&mut limiter, 1, START + SECOND * 1000), 5);
    }

    #[test]
    fn a_bar_lasts_for_its_time_and_forgives_no_greater_debt() {
        let mut limiter = RateLimiter::new(SECOND * 4);
        limiter.charge(2, SECOND * 64, START);
        for key in [1, 2] {
            limiter.bar(key, SECOND * 5, START);
        }
        assert_eq!(
            [1, 2].map(|it| limiter.wait(it, START)),
            [SECOND * 5, SECOND * 60]
        );
    }

    #[test]
    fn a_meter_charges_later_and_counts_its_fellows() {
        let mut limiter = RateLimiter::new(SECOND);
        limiter.charge(1, SECOND, START);
        let now = START + SECOND * 1000;
        let [first, second] = [(); 2].map(|()| limiter.meter(1, now));
        assert_eq!(first.others(), 1);

        second.charge(SECOND * 3);
        drop(second);
        assert_eq!((limiter.wait(1, now), first.others()), (SECOND * 2, 0));
    }

    #[test]
    fn only_keys_with_a_debt_or_a_meter_are_remembered() {
        let mut limiter = RateLimiter::new(Duration::ZERO);
        let meter = limiter.meter(0, START);
        for key in 1..10_000 {
            limiter.charge(key, SECOND, START + SECOND * key);
        }
        assert!(limiter.buckets.len() < 10);

        meter.charge(SECOND * 100_000);
        assert!(!limiter.wait(0, START + SECOND * 10_000).is_zero());
    }
}
