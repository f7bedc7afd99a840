//! Telling a node that is gone from one that is busy.
//!
//! A paused or cut-off node closes no socket, so silence is the only sign. Any byte counts as life:
//! a node that answers pings will see its calls through, or say that it cannot.

use std::time::Duration;

use reprise_types::{Moment, probe};

use crate::Patience;
use crate::limits::{MAX_EXCUSES, MAX_STRETCH, OWN_PAUSE, STRETCH_REVIEW};

#[derive(Debug)]
pub(super) struct Watch {
    patience: Patience,
    /// What patience is multiplied by.
    stretch: u32,
    heard_at: Moment,
    /// Since when the node has owed an answer, if it does.
    owed_since: Option<Moment>,
    /// When the client pinged, if it has heard nothing since.
    pinged_at: Option<Moment>,
    /// Own pauses during this silence.
    excuses: u32,
    /// When the oldest unanswered ping was sent.
    timing_since: Option<Moment>,
    review_at: Moment,
}

/// What a silence calls for.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Alarm {
    Ping,
    Leave,
}

impl Watch {
    pub(super) fn new(patience: Patience, now: Moment) -> Self {
        Self {
            patience,
            stretch: 1,
            heard_at: now,
            owed_since: None,
            pinged_at: None,
            excuses: 0,
            timing_since: None,
            review_at: now,
        }
    }

    /// Starts on a new link.
    pub(super) fn restart(&mut self, now: Moment) {
        *self = Self {
            stretch: self.stretch,
            review_at: now + STRETCH_REVIEW,
            ..Self::new(self.patience, now)
        };
    }

    pub(super) fn heard(&mut self, now: Moment) {
        self.heard_at = now;
        self.pinged_at = None;
        self.excuses = 0;
    }

    /// A pong that would have come in good time with half the patience halves it.
    pub(super) fn ponged(&mut self, now: Moment) {
        let is_quick = |sent| now.since(sent) * 4 < self.patience.leave_after * self.stretch;
        if self.timing_since.take().is_some_and(is_quick) {
            self.stretch = (self.stretch / 2).max(1);
        }
    }

    pub(super) fn set_owed(&mut self, is_owed: bool, now: Moment) {
        self.owed_since = is_owed.then(|| self.owed_since.unwrap_or(now));
    }

    pub(super) fn stretch(&self) -> u32 {
        self.stretch
    }

    pub(super) fn be_more_patient(&mut self) {
        probe::reached("client: every node seems slow");
        self.stretch = (self.stretch * 2).min(MAX_STRETCH);
    }

    pub(super) fn deadline(&self) -> Moment {
        match self.pinged_at {
            Some(pinged_at) => self.end_of_wait(pinged_at, self.patience.leave_after),
            None => {
                let ping_at = self.end_of_wait(self.heard_at, self.patience.ping_after);
                match self.stretch {
                    1 => ping_at,
                    _ => ping_at.min(self.review_at),
                }
            }
        }
    }

    pub(super) fn poll(&mut self, now: Moment) -> Option<Alarm> {
        let deadline = self.deadline();
        if now < deadline {
            return None;
        }
        if self.pinged_at.replace(now).is_none() {
            self.timing_since.get_or_insert(now);
            self.review_at = now + STRETCH_REVIEW;
            return Some(Alarm::Ping);
        }

        // The ping may not have left, or its answer may lie unread, so the wait starts again.
        if now.since(deadline) > OWN_PAUSE && self.excuses < MAX_EXCUSES {
            probe::reached("client: own pause excuses a silence");
            self.excuses += 1;
            return None;
        }
        Some(Alarm::Leave)
    }

    fn end_of_wait(&self, start: Moment, when_owed: Duration) -> Moment {
        let idle = start + self.patience.idle.max(when_owed * self.stretch);
        let owed = |since: Moment| since.max(start) + when_owed * self.stretch;
        self.owed_since.map_or(idle, |since| owed(since).min(idle))
    }
}
