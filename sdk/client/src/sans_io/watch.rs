//! Telling a node that is gone from one that is busy.
//!
//! A paused or cut-off node closes no socket, so silence is the only sign. Any byte counts as life:
//! a node that answers pings will see its calls through, or say that it cannot.

use std::time::Duration;

use reprise_types::{Moment, probe};

use crate::Patience;
use crate::limits::{
    CROWDED_STRETCH, KEEPALIVE, MAX_EXCUSES, MAX_STALL, MAX_STRETCH, OWN_PAUSE, STRETCH_REVIEW,
};

#[derive(Debug)]
pub(super) struct Watch {
    patience: Patience,
    /// What patience is multiplied by.
    stretch: u32,
    /// The least that it is multiplied by on this link.
    least_stretch: u32,
    heard_at: Moment,
    /// When the first part came of a frame that is not yet whole.
    arriving_since: Option<Moment>,
    /// Since when the node has owed an answer, if it does.
    owed_since: Option<Moment>,
    /// When the client pinged, if it has heard nothing since.
    pinged_at: Option<Moment>,
    /// Own pauses during this silence.
    excuses: u32,
    /// When the oldest unanswered ping was sent.
    timing_since: Option<Moment>,
    review_at: Moment,
    keepalive_at: Moment,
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
            least_stretch: 1,
            heard_at: now,
            arriving_since: None,
            owed_since: None,
            pinged_at: None,
            excuses: 0,
            timing_since: None,
            review_at: now,
            keepalive_at: now + KEEPALIVE,
        }
    }

    /// Starts on a new link.
    pub(super) fn restart(&mut self, may_be_crowded: bool, now: Moment) {
        *self = Self {
            stretch: self.stretch,
            least_stretch: if may_be_crowded { CROWDED_STRETCH } else { 1 },
            review_at: now + STRETCH_REVIEW,
            ..Self::new(self.patience, now)
        };
    }

    pub(super) fn heard(&mut self, now: Moment) {
        self.heard_part(now);
        self.arriving_since = None;
    }

    pub(super) fn heard_part(&mut self, now: Moment) {
        self.arriving_since.get_or_insert(now);
        self.heard_at = now;
        self.pinged_at = None;
        self.excuses = 0;
    }

    /// A pong that would have come in good time with half the patience halves it, but not while
    /// whatever needed that patience may still be unanswered.
    pub(super) fn ponged(&mut self, is_catching_up: bool, now: Moment) {
        let stretch = self.stretch();
        let is_quick = |sent| now.since(sent) * 4 < self.patience.leave_after * stretch;
        if self.timing_since.take().is_some_and(is_quick) && !is_catching_up {
            self.stretch = (self.stretch / 2).max(1);
            self.least_stretch = (self.least_stretch / 2).max(1);
        }
    }

    pub(super) fn set_owed(&mut self, is_owed: bool, now: Moment) {
        self.owed_since = is_owed.then(|| self.owed_since.unwrap_or(now));
    }

    pub(super) fn stretch(&self) -> u32 {
        self.stretch.max(self.least_stretch)
    }

    pub(super) fn be_more_patient(&mut self) {
        probe::reached("client: every node seems slow");
        self.stretch = (self.stretch * 2).min(MAX_STRETCH);
    }

    pub(super) fn deadline(&self) -> Moment {
        self.end_of_silence().min(self.keepalive_at)
    }

    fn end_of_silence(&self) -> Moment {
        match self.pinged_at {
            Some(pinged_at) => {
                let spent = self
                    .heard_at
                    .since(self.arriving_since.unwrap_or(self.heard_at));
                let usual = self.end_of_wait(pinged_at, self.patience.leave_after);
                usual.max(pinged_at + spent.min(MAX_STALL))
            }
            None => {
                let ping_at = self.end_of_wait(self.heard_at, self.patience.ping_after);
                match self.stretch() {
                    1 => ping_at,
                    _ => ping_at.min(self.review_at),
                }
            }
        }
    }

    pub(super) fn poll(&mut self, now: Moment) -> Option<Alarm> {
        if now < self.deadline() {
            return None;
        }
        self.keepalive_at = now + KEEPALIVE;
        let deadline = self.end_of_silence();
        if now < deadline {
            return Some(Alarm::Ping);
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
        let idle = start + self.patience.idle.max(when_owed * self.stretch());
        let owed = |since: Moment| since.max(start) + when_owed * self.stretch();
        self.owed_since.map_or(idle, |since| owed(since).min(idle))
    }
}
