//! The accounts that wait to call one reducer, and the credit that pays for their calls.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use reprise_types::Moment;

use super::account::AccountId;
use crate::limits::{COST_SAMPLES, CREDIT_BURST};

/// An account's place in a queue. The least is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// What the account will have used, once it has paid `extra`.
    pub rank: Duration,
    pub since: Moment,
    pub account: AccountId,
    /// What its call costs beyond the usual.
    pub extra: Duration,
}

pub(super) struct Queue {
    patience: Duration,
    places: BTreeSet<Place>,
    /// The sum of their extras.
    extras: Duration,
    /// Since when someone has always been waiting.
    busy_since: Moment,
    credit: Duration,
    credited_at: Moment,
    /// The latest cost for each of the last few accounts.
    samples: VecDeque<(AccountId, Duration)>,
    knowledge: Knowledge,
    overflowed_at: Option<Moment>,
}

/// Until a reducer has been timed, only one call to it is let in.
#[derive(PartialEq)]
enum Knowledge {
    Untried,
    OnTrial,
    Known,
}

impl Queue {
    pub(super) fn new(needs_trial: bool, patience: Duration, now: Moment) -> Self {
        Self {
            patience,
            places: BTreeSet::new(),
            extras: Duration::ZERO,
            busy_since: now,
            credit: patience,
            credited_at: now,
            samples: VecDeque::new(),
            knowledge: if needs_trial {
                Knowledge::Untried
            } else {
                Knowledge::Known
            },
            overflowed_at: None,
        }
    }

    pub(super) fn first(&self) -> Option<Place> {
        self.places.first().copied()
    }

    pub(super) fn is_on_trial(&self) -> bool {
        self.knowledge == Knowledge::OnTrial
    }

    /// The least of the samples, so a reducer is thought costly only if it is so for everyone. It
    /// is bounded, so that whoever is first can always have a turn, and prove it cheap again.
    pub(super) fn typical_cost(&self) -> Duration {
        let least = self.samples.iter().map(|&(_, cost)| cost).min();
        least.unwrap_or_default().min(self.patience / 2)
    }

    pub(super) fn forget_costs(&mut self) {
        self.samples.clear();
    }

    pub(super) fn on_settled(&mut self, account: AccountId, cost: Option<Duration>) {
        self.knowledge = Knowledge::Known;
        if let Some(cost) = cost {
            self.samples.retain(|it| it.0 != account);
            self.samples.truncate(COST_SAMPLES - 1);
            self.samples.push_front((account, cost));
        }
    }

    pub(super) fn insert(&mut self, place: Place, now: Moment) {
        if self.places.is_empty() {
            self.busy_since = now;
        }
        self.extras += place.extra;
        self.places.insert(place);
    }

    /// Returns how long its call would have to wait if it were first.
    pub(super) fn remove(&mut self, place: Place) -> Duration {
        self.places.remove(&place);
        self.extras -= place.extra;
        (self.typical_cost() + place.extra).saturating_sub(self.credit)
    }

    /// Removes the first place, or says how much credit is lacking.
    pub(super) fn pay_for_first(&mut self, price: Duration, now: Moment) -> Result<(), Duration> {
        self.earn(now);
        let left = (self.credit.checked_sub(price)).ok_or_else(|| price - self.credit)?;
        // What was saved up in idle times pays for one call of any size, but not for a run of them.
        self.credit = left.min(CREDIT_BURST.max(now.since(self.busy_since)));
        self.extras -= self
            .places
            .pop_first()
            .map_or(Duration::ZERO, |it| it.extra);
        if self.knowledge == Knowledge::Untried {
            self.knowledge = Knowledge::OnTrial;
        }
        Ok(())
    }

    /// The last place, if it could not be paid for in time.
    pub(super) fn overflow(&mut self, now: Moment) -> Option<Place> {
        self.earn(now);
        let prices = self.extras + self.typical_cost() * self.places.len() as u32;
        let last = (self.places.last()).filter(|_| prices > self.credit + self.patience)?;
        // One debtor who cannot pay says nothing of the others' hopes.
        if last.extra <= self.patience {
            self.overflowed_at = Some(now);
        }
        Some(*last)
    }

    pub(super) fn has_overflowed(&self, now: Moment) -> bool {
        (self.overflowed_at).is_some_and(|at| now < at + self.patience)
    }

    /// Those who wait for want of time, and not just for the log: that is no fault of theirs.
    pub(super) fn held_back(&self, now: Moment) -> Vec<Place> {
        let is_held = !self.is_on_trial() && self.busy_since < now;
        self.places.iter().copied().filter(|_| is_held).collect()
    }

    fn earn(&mut self, now: Moment) {
        self.credit += now.since(std::mem::replace(&mut self.credited_at, now));
    }
}
