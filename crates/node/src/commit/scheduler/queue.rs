//! The accounts that wait for one thing, in the order of their turns.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_limits::ShareId;
use reprise_types::Moment;

use super::Reducer;
use crate::limits::MAX_COSTLY_BACKLOG;

/// What a call waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    /// Time on the world's thread.
    Thread,
    /// The rate at which heavy users' large arguments are logged.
    Bytes,
    /// The ration of a reducer's calls that are expected to loop. They are tried one at a time.
    Quarantine(Reducer),
}

/// An account's place in a queue. The least is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// What the account will have used, once its call has run.
    pub rank: Duration,
    pub since: Moment,
    pub account: ShareId,
}

#[derive(Default)]
pub(super) struct Queue {
    places: BTreeSet<Place>,
    /// All the thread's work and all the pauses that its calls have waited for, with the rest of the present pause.
    work: Duration,
    paused_until: Moment,
    /// Whether a call from this quarantine is in flight.
    pub(super) is_on_trial: bool,
    /// Until when its calls have little hope, since one has been refused.
    pub(super) overloaded_until: Moment,
}

impl Queue {
    pub(super) fn first(&self) -> Option<Place> {
        self.places.first().copied()
    }

    pub(super) fn places(&self) -> impl Iterator<Item = Place> {
        self.places.iter().copied()
    }

    pub(super) fn work(&self, now: Moment) -> Duration {
        self.work - self.pause(now)
    }

    pub(super) fn add_work(&mut self, time: Duration) {
        self.work += time;
    }

    pub(super) fn insert(&mut self, place: Place) {
        self.places.insert(place);
    }

    pub(super) fn remove(&mut self, place: Place) {
        self.places.remove(&place);
    }

    /// What is left of its pause.
    pub(super) fn pause(&self, now: Moment) -> Duration {
        self.paused_until.since(now)
    }

    pub(super) fn set_pause(&mut self, pause: Duration, now: Moment) {
        (self.work, self.paused_until) = (self.work(now), now + pause);
        self.work += self.pause(now);
    }

    /// Begins another pause where the last one ended. A queue that is polled a little late loses nothing by that.
    pub(super) fn add_pause(&mut self, pause: Duration, now: Moment) {
        self.paused_until = self.paused_until.max(now - MAX_COSTLY_BACKLOG) + pause;
        self.work += pause;
    }
}
