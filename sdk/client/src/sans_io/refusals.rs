//! For how long nodes have had no room to restore the view, and what that calls for.

use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{REFUSED_BEFORE_CHANGING, REFUSED_BEFORE_LOSING, REFUSED_BEFORE_MOVING};

#[derive(Debug, Default)]
pub(super) struct Refusals {
    since: Option<Moment>,
    /// On the current link.
    here_since: Option<Moment>,
    latest: Moment,
}

impl Refusals {
    /// An outage between two refusals counts for no more than the longest pause.
    pub(super) fn note(&mut self, now: Moment) {
        let outage = now.since(self.latest).saturating_sub(REFUSED_BEFORE_MOVING);
        self.since = Some(self.since.map_or(now, |since| since + outage));
        self.latest = now;
        self.here_since.get_or_insert(now);
    }

    pub(super) fn link_lost(&mut self) {
        self.here_since = None;
    }

    pub(super) fn call_for_changing(&self, now: Moment) -> bool {
        has_lasted(self.since, REFUSED_BEFORE_CHANGING, now)
    }

    /// A node gets as long as all before it had, since a row may spoil a view on every one.
    pub(super) fn call_for_moving(&self, now: Moment) -> bool {
        let both = self.here_since.zip(self.since);
        let elsewhere = both.map_or(Duration::ZERO, |(here, since)| here.max(since).since(since));
        has_lasted(self.here_since, elsewhere.max(REFUSED_BEFORE_MOVING), now)
    }

    pub(super) fn call_for_losing(&self, now: Moment) -> bool {
        has_lasted(self.since, REFUSED_BEFORE_LOSING, now)
    }
}

fn has_lasted(since: Option<Moment>, time: Duration, now: Moment) -> bool {
    since.is_some_and(|since| now >= since + time)
}
