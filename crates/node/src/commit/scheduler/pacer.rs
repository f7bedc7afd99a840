//! Lets calls into the log as fast as the thread can run them, and no faster.
//!
//! A call is logged a whole commit before it runs, so waiting to see the thread idle would waste that time.
//! Instead, the pacer adds up the estimates of what it has let in, and corrects each when the call has run.

use std::time::Duration;

use reprise_types::Moment;

use super::cost::Estimate;
use crate::limits::{
    BACK_OFF_DIVISOR, CHEAP_CALL, CONGESTED_SPACING, MAX_COSTLY_BACKLOG, MAX_SCHEDULED_LAG,
};

#[derive(Default)]
pub(super) struct Pacer {
    /// The work that a call would have found ahead of it on the thread, had it been logged at `backlog_at`.
    backlog: Duration,
    backlog_at: Moment,
    /// The estimates of the calls that have been admitted, and have not run.
    in_flight: Duration,
    /// Timings leave out the passing on of changes, and waits for a core or a view actor. So the thread may be
    /// too far behind all the same, by this much.
    excess_lag: Duration,
    /// What heavy users may then put in the log: a little less than they have had out of it. To stop
    /// them altogether would leave the thread idle for a whole commit.
    heavy_allowance: Duration,
    /// Until when costly calls and deep pipelines are slowed, for the sake of a voter that is slower than this one.
    pub(super) congested_until: Moment,
    /// When the next costly call may be logged meanwhile.
    next_costly_at: Moment,
}

impl Pacer {
    pub(super) fn set_lag(&mut self, lag: Duration) {
        self.excess_lag = lag.saturating_sub(MAX_SCHEDULED_LAG);
        if self.excess_lag.is_zero() {
            self.heavy_allowance = Duration::ZERO;
        }
    }

    /// How long it will be until there is time for this call, unless another has run before then.
    pub(super) fn wait(&self, call: &Estimate, now: Moment) -> Duration {
        // One long call makes the thread seem behind while it runs.
        if call.is_heavy && self.excess_lag > call.time && call.time >= self.heavy_allowance {
            return Duration::MAX;
        }
        if call.time <= CHEAP_CALL {
            return self.backlog(now).saturating_sub(MAX_SCHEDULED_LAG);
        }
        let rest = self.next_costly_at.min(self.congested_until).since(now);
        rest.max(self.backlog(now).saturating_sub(MAX_COSTLY_BACKLOG))
    }

    pub(super) fn on_admitted(&mut self, call: &Estimate, now: Moment) {
        self.in_flight += call.time;
        if call.time > CHEAP_CALL && !call.is_free {
            self.next_costly_at = now + call.time * CONGESTED_SPACING;
        }
        self.set_backlog(self.backlog(now) + call.time, now);
        if call.is_heavy {
            self.heavy_allowance = self.heavy_allowance.saturating_sub(call.time);
        }
    }

    pub(super) fn on_settled(&mut self, call: &Estimate, time: Duration, now: Moment) {
        self.in_flight -= call.time;
        self.set_backlog((self.backlog(now) + time).saturating_sub(call.time), now);
        if call.is_heavy {
            self.heavy_allowance =
                MAX_SCHEDULED_LAG.min(self.heavy_allowance + time - time / BACK_OFF_DIVISOR);
        }
    }

    pub(super) fn on_other_work(&mut self, time: Duration, now: Moment) {
        self.set_backlog(self.backlog(now) + time, now);
    }

    fn backlog(&self, now: Moment) -> Duration {
        self.backlog.saturating_sub(now.since(self.backlog_at))
    }

    /// Work that has been done has delayed only the calls that are still in flight.
    fn set_backlog(&mut self, backlog: Duration, now: Moment) {
        (self.backlog, self.backlog_at) = (backlog.min(self.in_flight), now);
    }
}
