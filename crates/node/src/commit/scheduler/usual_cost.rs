//! What a call to a reducer is expected to cost, whoever makes it.
//!
//! All of the reducer's callers pay this, so a few of them must not be able to raise it. It rests
//! on the latest call of each of the last few accounts, and one cheap call brings it down at once.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_limits::ShareId;

use crate::limits::{COST_SAMPLES, COSTLY_CALL, FIRST_USUAL_COST, LEAST_COST_SAMPLES};

#[derive(Default)]
pub(super) struct UsualCost {
    /// The latest first.
    samples: VecDeque<(ShareId, Duration)>,
}

impl UsualCost {
    pub(super) fn add(&mut self, account: ShareId, cost: Duration) {
        if let Some(latest) = self.samples.front_mut().filter(|it| it.0 == account) {
            latest.1 = cost;
            return;
        }
        self.samples.retain(|it| it.0 != account);
        self.samples.truncate(COST_SAMPLES - 1);
        self.samples.push_front((account, cost));
    }

    /// The least that several accounts in a row have cost. It takes a longer row to prove more.
    pub(super) fn estimate(&self) -> Duration {
        let mut bound = FIRST_USUAL_COST;
        let (mut least, mut estimate) = (Duration::MAX, Duration::ZERO);
        for (count, &(_, cost)) in (1..).zip(&self.samples) {
            least = least.min(cost);
            if count >= LEAST_COST_SAMPLES {
                estimate = estimate.max(least.min(bound));
                if least <= bound {
                    break;
                }
                bound *= 4;
            }
        }
        estimate
    }

    pub(super) fn was_last_costly(&self) -> bool {
        self.samples.front().is_some_and(|it| it.1 >= COSTLY_CALL)
    }
}
