//! Repeats that grow seldom while they change nothing.
//!
//! One fault can leave thousands of idle worlds asking for what cannot come yet, such as a quorum or a copy's answer.

use std::time::Duration;

use reprise_types::Moment;

/// A repeat waits for one part in this many of the time that has passed in vain, so it adds little to any wait...
const AGE_DIVISOR: u32 = 4;
/// ...and for at most this many of the usual intervals.
const MOST_INTERVALS: u32 = 50;

/// The last state of whatever the repeats depend on, and since when it has been so.
pub(crate) struct Backoff<State>(Option<(State, Moment)>);

impl<State> Default for Backoff<State> {
    fn default() -> Self {
        Self(None)
    }
}

impl<State: PartialEq> Backoff<State> {
    pub(crate) fn observe(&mut self, state: State, now: Moment) {
        if self.0.as_ref().is_none_or(|it| it.0 != state) {
            self.0 = Some((state, now));
        }
    }

    pub(crate) fn reset(&mut self) {
        self.0 = None;
    }

    /// How long the next repeat waits.
    pub(crate) fn wait(&self, usual: Duration, now: Moment) -> Duration {
        let since = self.0.as_ref().map_or(now, |it| it.1);
        (now.since(since) / AGE_DIVISOR).clamp(usual, usual * MOST_INTERVALS)
    }
}
