//! What a call to a reducer is expected to cost, whoever makes it.
//!
//! All of the reducer's callers pay this, so a few of them must not be able to raise it. It rests
//! on the latest call of each of the last few accounts, and one cheap call brings it down at once.

use std::collections::VecDeque;
use std::time::Duration;

use super::account::AccountId;
use crate::limits::{COST_SAMPLES, COSTLY_CALL, FIRST_USUAL_COST, LEAST_COST_SAMPLES};

#[derive(Default)]
pub(super) struct UsualCost {
    /// The latest first.
    samples: VecDeque<(AccountId, Duration)>,
}

impl UsualCost {
    pub(super) fn add(&mut self, account: AccountId, cost: Duration) {
        self.samples.retain(|it| it.0 != account);
        self.samples.truncate(COST_SAMPLES - 1);
        self.samples.push_front((account, cost));
    }

    /// The least that several accounts in a row have cost. Each further one can only double it.
    pub(super) fn estimate(&self) -> Duration {
        let (mut least, mut bound, mut estimate) =
            (Duration::MAX, FIRST_USUAL_COST, Duration::ZERO);
        for (count, &(_, cost)) in (1..).zip(&self.samples) {
            least = least.min(cost);
            if count >= LEAST_COST_SAMPLES {
                estimate = estimate.max(least.min(bound));
                if least <= bound {
                    break;
                }
                bound *= 2;
            }
        }
        estimate
    }

    /// Whether the latest calls were all costly, however few they are.
    pub(super) fn is_suspect(&self) -> bool {
        let mut latest = self.samples.iter().take(LEAST_COST_SAMPLES);
        !self.samples.is_empty() && latest.all(|&(_, cost)| cost >= COSTLY_CALL)
    }
}
