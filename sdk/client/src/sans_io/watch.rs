//! Timing a link's silences.
//!
//! A paused or cut-off node closes no socket, so silence is the only sign. It is also what a lost packet or a
//! full network looks like, so it only puts the link in doubt, and [another node](super::search) is asked.
//! Any byte counts as life: a node that answers pings will see its calls through, or say that it cannot.

use std::time::Duration;

use reprise_types::protocol::ClientMessage;
use reprise_types::{Moment, probe};

use crate::Patience;
use crate::limits::{
    CALM, FIRST_OPENING_WAIT, KEEPALIVE, LEAST_QUEUE, MAX_DOUBT, MAX_EXCUSES, MAX_ROUND_TRIP,
    MAX_STALL, MAX_STRETCH, MAX_STRETCHED_WAIT, OWN_PAUSE, QUEUES_PER_ANSWER, RECOVERY_WAIT,
    STRETCH_FACTOR,
};

#[derive(Debug)]
pub(super) struct Watch {
    patience: Patience,
    /// What the waits are multiplied by, after false alarms.
    stretch: u32,
    calm_since: Moment,
    /// The lower of the last two measurements, so that one lost packet does not count. `None` until a socket has opened.
    pub(super) round_trip: Option<Duration>,
    last_measurement: Duration,
    /// The least that has been measured on this link.
    shortest: Duration,
    /// How many probes there have been, and when the last was sent if it is unanswered.
    probes: u32,
    probed_at: Option<Moment>,

    heard_at: Moment,
    /// When the first part came of a frame that is not yet whole.
    arriving_since: Option<Moment>,
    /// Since when the node has owed an answer, if it does.
    owed_since: Option<Moment>,
    /// Whether something is owed that may be large, or that an earlier link did not see through.
    is_catching_up: bool,
    /// Whether the node has said that it can answer nothing for now. The client is then looking for another already.
    pub(super) is_cut_off: bool,
    /// When the client pinged, if it has heard nothing since.
    pinged_at: Option<Moment>,
    /// Since when that ping has been overdue.
    doubted_at: Option<Moment>,
    /// Own pauses during this silence.
    excuses: u32,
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
            calm_since: now,
            round_trip: None,
            last_measurement: Duration::ZERO,
            shortest: Duration::ZERO,
            probes: 0,
            probed_at: None,
            heard_at: now,
            arriving_since: None,
            owed_since: None,
            is_catching_up: true,
            is_cut_off: false,
            pinged_at: None,
            doubted_at: None,
            excuses: 0,
            keepalive_at: now + KEEPALIVE,
        }
    }

    /// Starts on a new link. Opening it took two round trips, or more.
    pub(super) fn restart(&mut self, opening: Duration, now: Moment) {
        *self = Self {
            stretch: self.stretch,
            round_trip: Some((opening / 2).min(MAX_ROUND_TRIP)),
            last_measurement: opening / 2,
            shortest: opening / 2,
            ..Self::new(self.patience, now)
        };
    }

    pub(super) fn heard(&mut self, now: Moment) {
        self.heard_part(now);
        self.arriving_since = None;
    }

    pub(super) fn heard_part(&mut self, now: Moment) {
        if self.stretch > 1 {
            self.review_stretch(now);
        }
        self.arriving_since.get_or_insert(now);
        self.heard_at = now;
        (self.pinged_at, self.doubted_at) = (None, None);
        self.excuses = 0;
    }

    /// Patience does not shrink while whatever needed it may still be unanswered.
    fn review_stretch(&mut self, now: Moment) {
        let expected_since = self.owed_since.or(self.pinged_at).unwrap_or(now);
        let usual = self.usual(self.patience.ping_after) + self.usual(self.patience.leave_after);
        if now.since(expected_since.max(self.heard_at)) >= usual {
            self.calm_since = now;
        } else if now >= self.calm_since + CALM && !self.is_catching_up {
            (self.stretch, self.calm_since) = (self.stretch / 2, now);
        }
    }

    pub(super) fn be_more_patient(&mut self, now: Moment) {
        probe::reached("client: a node was doubted without proof");
        self.stretch = (self.stretch * STRETCH_FACTOR).min(MAX_STRETCH);
        self.calm_since = now;
    }

    /// A `Pong` may come unasked, so only a probe is timed.
    pub(super) fn ping(&mut self, may_probe: bool, now: Moment) -> ClientMessage {
        if !may_probe || self.probed_at.is_some() {
            return ClientMessage::Ping;
        }
        (self.probes, self.probed_at) = (self.probes.wrapping_add(1), Some(now));
        ClientMessage::Probe {
            number: self.probes,
        }
    }

    pub(super) fn probed(&mut self, number: u32, now: Moment) {
        if let Some(sent) = self.probed_at.take_if(|_| number == self.probes) {
            let earlier = std::mem::replace(&mut self.last_measurement, now.since(sent));
            self.round_trip = Some(earlier.min(self.last_measurement).min(MAX_ROUND_TRIP));
            self.shortest = self.shortest.min(self.last_measurement);
        }
    }

    /// An answer takes a round trip or more, so a prompt one shows at once that a queue has gone.
    pub(super) fn set_owed(&mut self, is_owed: bool, is_catching_up: bool, now: Moment) {
        self.is_catching_up = is_catching_up;
        if is_owed {
            self.owed_since.get_or_insert(now);
        } else if let Some(since) = self.owed_since.take() {
            self.round_trip = self.round_trip.min(Some(now.since(since)));
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubted_at.is_some()
    }

    pub(super) fn deadline(&self) -> Moment {
        match self.doubted_at {
            Some(at) => at + MAX_DOUBT,
            None => self.end_of_silence().min(self.keepalive_at),
        }
    }

    fn end_of_silence(&self) -> Moment {
        if let Some(pinged_at) = self.pinged_at {
            let spent = (self.heard_at).since(self.arriving_since.unwrap_or(self.heard_at));
            return pinged_at + self.answer_wait().max(spent.min(MAX_STALL));
        }
        let wait = self.stretched(self.usual(self.patience.ping_after));
        let idle = self.heard_at + self.patience.idle.max(wait);
        let owed = |since: Moment| since.max(self.heard_at) + wait;
        let owed_since = self.owed_since.filter(|_| !self.is_cut_off);
        owed_since.map_or(idle, |since| owed(since).min(idle) + self.queueing())
    }

    /// A call crosses a full network's queues more often than a ping, and a ping for each would keep them full.
    fn queueing(&self) -> Duration {
        let queue =
            (self.round_trip.unwrap_or_default()).saturating_sub(self.shortest + LEAST_QUEUE);
        (queue * QUEUES_PER_ANSWER).min(MAX_ROUND_TRIP)
    }

    pub(super) fn poll(&mut self, now: Moment) -> Option<Alarm> {
        if now < self.deadline() {
            return None;
        }
        let (deadline, was_in_doubt) = (self.deadline(), self.doubted_at.is_some());
        let is_over = now >= self.end_of_silence();
        if !was_in_doubt && (!is_over || self.pinged_at.is_none()) {
            self.keepalive_at = now + KEEPALIVE;
            self.pinged_at = self.pinged_at.or(is_over.then_some(now));
            return Some(Alarm::Ping);
        }

        // The ping may not have left, or its answer may lie unread, so the wait starts again.
        if now.since(deadline) > OWN_PAUSE && self.excuses < MAX_EXCUSES {
            probe::reached("client: own pause excuses a silence");
            (self.excuses, self.keepalive_at) = (self.excuses + 1, now + KEEPALIVE);
            (self.pinged_at, self.doubted_at) = (Some(now), self.doubted_at.and(Some(now)));
            return None;
        }
        self.doubted_at = Some(now);
        was_in_doubt.then_some(Alarm::Leave)
    }

    /// How long a node that is alive may take to answer a ping.
    pub(super) fn answer_wait(&self) -> Duration {
        self.stretched(self.usual(self.patience.leave_after))
    }

    /// How long a socket has to itself, before another is opened beside it.
    pub(super) fn opening_wait(&self) -> Duration {
        let least = self.patience.ping_after + self.patience.leave_after;
        let usual = self.round_trip.map(|it| least + it * 4);
        self.stretched(usual.unwrap_or(least.max(FIRST_OPENING_WAIT)))
    }

    /// How long a link in doubt may yet recover, if its node is alive. Where a socket is slow to open, so is TCP to repair one.
    pub(super) fn recovery_wait(&self, opening: Duration) -> Duration {
        self.stretched(opening.max(RECOVERY_WAIT))
    }

    /// How long a node that says it is cut off is given to come back: no time at all, unless there have been false alarms.
    pub(super) fn cut_off_wait(&self) -> Duration {
        self.answer_wait()
            .saturating_sub(self.usual(self.patience.leave_after))
    }

    fn usual(&self, least: Duration) -> Duration {
        least + self.round_trip.unwrap_or_default() * 3 / 2
    }

    fn stretched(&self, wait: Duration) -> Duration {
        (wait * self.stretch).min(MAX_STRETCHED_WAIT).max(wait)
    }
}
