//! Where every choice in a simulation comes from.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{Row, Rows};

/// A seeded source of choices. It uses whole numbers only, so every machine rolls the same.
#[derive(Clone, Debug)]
pub struct Dice(ChaCha8Rng);

impl Dice {
    /// The dice for a seed.
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Dice of their own for one part, whose rolls then do not disturb the other parts'.
    pub fn fork(&mut self) -> Self {
        Self(ChaCha8Rng::from_seed(self.bytes()))
    }

    /// Any number.
    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    /// Any bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    /// A number in the range, each as likely as the next.
    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    /// True one time in `odds`. With odds of 0, never.
    pub fn one_in(&mut self, odds: u32) -> bool {
        odds > 0 && self.within(0..odds) == 0
    }

    /// A number in the range, each order of magnitude as likely as the next.
    pub fn magnitude(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.within(low.max(1).ilog2()..=high.max(1).ilog2());
        let floor = if bits == 0 { 0 } else { 1 << bits };
        self.within(floor.max(low)..=(u64::MAX >> (63 - bits)).min(high))
    }

    /// A span of so many microseconds, by [`magnitude`](Self::magnitude).
    pub fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.magnitude(range))
    }

    /// A span of so many milliseconds, by [`magnitude`](Self::magnitude).
    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1000..=range.end() * 1000)
    }

    /// One of the items, of which there must be some.
    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.within(0..items.len())]
    }

    /// One of the items, if there are any.
    pub fn pick_any<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        (!items.is_empty()).then(|| self.pick(items))
    }

    /// One of a table's rows, if it has any.
    pub fn pick_row<'a>(&mut self, rows: &'a Rows) -> Option<&'a Row> {
        let place = (!rows.is_empty()).then(|| self.within(0..rows.len()))?;
        rows.iter().nth(place)
    }

    /// One of the items, as likely as its weight. Some weight must be above zero.
    pub fn weighted<'a, T>(&mut self, items: &'a [(T, u32)]) -> &'a T {
        let mut roll = self.within(0..items.iter().map(|(_, weight)| weight).sum::<u32>());
        for (item, weight) in items {
            match roll.checked_sub(*weight) {
                Some(rest) => roll = rest,
                None => return item,
            }
        }
        unreachable!("the roll is below the sum of the weights")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn magnitudes_stay_in_range_and_reach_both_ends() {
        let mut dice = Dice::new(1);
        let rolls: Vec<u64> = (0..2000).map(|_| dice.magnitude(3..=40)).collect();

        assert_eq!(rolls.iter().min(), Some(&3));
        assert_eq!(rolls.iter().max(), Some(&40));
    }
}
