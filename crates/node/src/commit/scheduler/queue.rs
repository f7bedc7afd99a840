//! The accounts that wait to call one reducer, and the credit that pays for their calls.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_limits::ShareId;
use reprise_types::Moment;

use super::usual_cost::UsualCost;
use crate::limits::{CREDIT_BURST, MAX_HOLD_UP, MAX_USUAL_QUEUE_WAITS};

/// An account's place in a queue. The least is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// What the account will have used, once it has paid `extra`.
    pub rank: Duration,
    pub since: Moment,
    pub account: ShareId,
    /// What its call costs beyond the usual.
    pub extra: Duration,
}

pub(super) struct Queue {
    max_wait: Duration,
    places: BTreeSet<Place>,
    /// The sum of their extras.
    extras: Duration,
    /// Since when someone has always been waiting, and it has not stood aside.
    busy_since: Moment,
    credit: Duration,
    credited_at: Moment,
    /// The prices that it has paid, and the thread's time that it has stood aside for, in all.
    work: Duration,
    usual_cost: UsualCost,
    /// Whether no call to the reducer has ended yet.
    is_untried: bool,
    in_flight: usize,
    overflowed_at: Option<Moment>,
    /// Until when it counts among the reducers whose calls use up their budgets.
    looping_until: Moment,
}

impl Queue {
    pub(super) fn new(is_untried: bool, max_wait: Duration, now: Moment) -> Self {
        Self {
            max_wait,
            places: BTreeSet::new(),
            extras: Duration::ZERO,
            busy_since: now,
            credit: max_wait,
            credited_at: now,
            work: Duration::ZERO,
            usual_cost: UsualCost::default(),
            is_untried,
            in_flight: 0,
            overflowed_at: None,
            looping_until: now,
        }
    }

    pub(super) fn first(&self) -> Option<Place> {
        self.places.first().copied()
    }

    pub(super) fn places(&self) -> impl Iterator<Item = Place> {
        self.places.iter().copied()
    }

    pub(super) fn work(&self) -> Duration {
        self.work
    }

    /// The thread has run other inputs for so long, while this queue was held back. What it saves
    /// meanwhile must not go into the log at once.
    pub(super) fn stand_aside(&mut self, time: Duration, now: Moment) {
        (self.work, self.busy_since) = (self.work + time, now);
    }

    /// Whether it can be paid for in a moment, with all that are ahead of it.
    pub(super) fn is_imminent(&mut self, place: Place, now: Moment) -> bool {
        self.earn(now);
        // Savings pay for the first call only.
        let savings = match self.first() == Some(place) {
            true => self.credit,
            false => Duration::ZERO,
        };
        let usual_cost = self.usual_cost();
        (self.places.range(..=place))
            .try_fold(savings + MAX_HOLD_UP, |left, it| {
                left.checked_sub(usual_cost + it.extra)
            })
            .is_some()
    }

    /// A reducer that is untried, or has just been costly, has one call in flight at a time.
    pub(super) fn is_full(&self) -> bool {
        self.in_flight > 0 && (self.is_untried || self.usual_cost.was_last_costly())
    }

    /// It is bounded, so that someone soon has a turn, and may prove the reducer cheap again.
    pub(super) fn usual_cost(&self) -> Duration {
        self.usual_cost
            .estimate()
            .min(self.max_wait * MAX_USUAL_QUEUE_WAITS)
    }

    pub(super) fn forget_costs(&mut self) {
        (self.usual_cost, self.looping_until) = Default::default();
    }

    pub(super) fn note_looping(&mut self, until: Moment) {
        self.looping_until = until;
    }

    pub(super) fn is_looping(&self, now: Moment) -> bool {
        now < self.looping_until
    }

    pub(super) fn on_settled(&mut self, account: ShareId, cost: Option<Duration>) {
        (self.is_untried, self.in_flight) = (false, self.in_flight - 1);
        if let Some(cost) = cost {
            self.usual_cost.add(account, cost);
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
        (self.usual_cost() + place.extra).saturating_sub(self.credit)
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
        self.in_flight += 1;
        self.work += price;
        Ok(())
    }

    /// The last place, if it could not be paid for in time.
    pub(super) fn overflow(&mut self, now: Moment) -> Option<Place> {
        self.earn(now);
        let prices = self.extras + self.usual_cost() * self.places.len() as u32;
        let last = (self.places.last()).filter(|_| prices > self.credit + self.max_wait)?;
        // One debtor who cannot pay says nothing of the others' hopes.
        if last.extra <= self.max_wait {
            self.overflowed_at = Some(now);
        }
        Some(*last)
    }

    pub(super) fn has_overflowed(&self, now: Moment) -> bool {
        (self.overflowed_at).is_some_and(|at| now < at + self.max_wait)
    }

    fn earn(&mut self, now: Moment) {
        self.credit += now.since(std::mem::replace(&mut self.credited_at, now));
    }
}
