//! For how long nodes have had no room to restore the view, and what that calls for.

use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{REFUSED_BEFORE_CHANGING, REFUSED_BEFORE_LOSING, REFUSED_BEFORE_MOVING};

#[derive(Debug, Default)]
pub(super) struct Refusals {
    since: Option<Moment>,
    /// On the current link.
    here_since: Option<Moment>,
}

impl Refusals {
    pub(super) fn note(&mut self, now: Moment) {
        self.since.get_or_insert(now);
        self.here_since.get_or_insert(now);
    }

    pub(super) fn link_lost(&mut self) {
        self.here_since = None;
    }

    pub(super) fn call_for_changing(&self, now: Moment) -> bool {
        has_lasted(self.since, REFUSED_BEFORE_CHANGING, now)
    }

    pub(super) fn call_for_moving(&self, now: Moment) -> bool {
        has_lasted(self.here_since, REFUSED_BEFORE_MOVING, now)
    }

    pub(super) fn call_for_losing(&self, now: Moment) -> bool {
        has_lasted(self.since, REFUSED_BEFORE_LOSING, now)
    }
}

fn has_lasted(since: Option<Moment>, time: Duration, now: Moment) -> bool {
    since.is_some_and(|since| now >= since + time)
}
