//! The offers that one process's players have made, wherever they are. The newest are the most wanted.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rand::Rng;
use rand_distr::Zipf;

/// How unevenly players choose among offers, and among veins.
const SKEW: f64 = 1.1;
/// Older offers are forgotten, and expire.
const MAX_OFFERS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Market(Mutex<VecDeque<u64>>);

impl Market {
    pub(super) fn add(&self, offer: u64) {
        let mut offers = self.offers();
        offers.push_front(offer);
        offers.truncate(MAX_OFFERS);
    }

    pub(super) fn remove(&self, offer: u64) {
        self.offers().retain(|other| *other != offer);
    }

    /// It stays until someone hears that it has gone, so several may reach for it at once.
    pub(super) fn choose(&self, random: &mut impl Rng) -> Option<u64> {
        let offers = self.offers();
        Some(offers[favourite(offers.len(), random)?])
    }

    fn offers(&self) -> MutexGuard<'_, VecDeque<u64>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One of `count` things, by Zipf's law, if there are any.
pub(super) fn favourite(count: usize, random: &mut impl Rng) -> Option<usize> {
    let ranks = Zipf::new(count as f64, SKEW).ok()?;
    Some(random.sample(ranks) as usize - 1)
}
