//! What is waiting to be written to each client, and when it will be.
//!
//! A write to a socket costs far more than the bytes in it. So the first change to come waits a
//! while for company, unless a reply is due: that goes at once, and takes the changes along. They
//! are always written ahead of it, which is half of promise 9.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Tuning;
use reprise_types::protocol::{ServerMessage, delta};
use reprise_types::{Moment, Position, QueryId, wire};

use crate::limits::{
    CONNECTIONS_AT_FULL_PACE, MAX_OUTBOX_ANSWER_BYTES, MAX_OUTBOX_CHANGE_BYTES, QUIET_DELAYS,
    WRITE_SLACK,
};

#[derive(Default)]
pub(super) struct Outbox {
    /// Changes that bring the view from `told` to `position`.
    delta: Vec<u8>,
    position: Position,
    told: Position,
    /// Messages that must follow those changes.
    after: Vec<u8>,
    /// Messages that come before them.
    before: Vec<u8>,
    /// When it is in the schedule for.
    due: Option<Moment>,
    last_write: Moment,
    /// Since when the socket has been full.
    pub backlogged_since: Option<Moment>,
    /// The size that the changes were last merged down to.
    merged_bytes: usize,
    /// What the gateway has answered by itself since the last write.
    answer_bytes: usize,
}

/// The slots whose outboxes have something to write.
#[derive(Default)]
pub(super) struct Schedule {
    urgent: Vec<usize>,
    /// Those that had been quiet. Company is unlikely to come, so they wait only for the replies.
    lonely: VecDeque<usize>,
    /// Everyone waits equally long, so these are in the order in which they are due.
    later: VecDeque<(Moment, usize)>,
}

/// How long a change may wait. A gateway with very many clients stretches it, so that it stays
/// prompt with their replies.
pub(super) fn write_delay(tuning: &Tuning, connections: usize) -> Duration {
    let crowding = connections as f32 / CONNECTIONS_AT_FULL_PACE as f32;
    (tuning.write_delay).mul_f32((crowding * crowding).clamp(1.0, 2.0))
}

impl Outbox {
    /// Adds one query's operations. Returns whether the outbox needs scheduling.
    #[inline]
    pub(super) fn add(&mut self, position: Position, query: QueryId, operations: &[u8]) -> bool {
        self.position = position;
        delta::write_section(&mut self.delta, query, operations);
        self.due.is_none()
    }

    /// Each query gets its own copy of a change, so a view can multiply it a thousand times.
    #[inline]
    pub(super) fn has_room_for_changes(&self) -> bool {
        self.delta.len() <= MAX_OUTBOX_CHANGE_BYTES
    }

    /// Counts what was added since the outbox had `earlier_len`, and says whether there is room for
    /// more. A refusal can be far longer than the message that it answers.
    pub(super) fn count_answers(&mut self, earlier_len: usize) -> bool {
        self.answer_bytes += self.len().saturating_sub(earlier_len);
        self.answer_bytes <= MAX_OUTBOX_ANSWER_BYTES
    }

    /// Notes that the view has had every change up to `position`.
    pub(super) fn reach(&mut self, position: Position) {
        self.position = position;
    }

    /// Adds a message that may be overtaken by later changes.
    pub(super) fn say(&mut self, message: &ServerMessage) {
        wire::write(&mut self.after, message);
    }

    /// Adds a message that itself brings the view to `position`, so that no change may overtake it.
    pub(super) fn say_at(&mut self, position: Position, message: &ServerMessage) {
        self.seal();
        wire::write(&mut self.before, message);
        (self.position, self.told) = (position, position);
    }

    /// The same, for a message that has been encoded once for many.
    pub(super) fn write_at(&mut self, position: Position, message: &[u8]) {
        self.seal();
        self.before.extend_from_slice(message);
        (self.position, self.told) = (position, position);
    }

    fn seal(&mut self) {
        if self.position > self.told {
            ServerMessage::write_update(&mut self.before, self.position, &self.delta);
            self.told = self.position;
            self.delta.clear();
            self.merged_bytes = 0;
        }
        self.before.append(&mut self.after);
    }

    /// Takes everything as one frame, if there is anything.
    pub(super) fn take_frame(&mut self, now: Moment) -> Option<Vec<u8>> {
        self.before
            .reserve(self.delta.len() + self.after.len() + 16);
        self.seal();
        self.delta.shrink_to(4096);
        self.after.shrink_to(4096);
        self.due = None;
        self.last_write = now;
        self.answer_bytes = 0;
        Some(std::mem::take(&mut self.before)).filter(|frame| !frame.is_empty())
    }

    /// Merges the changes if they have doubled since that was last done.
    pub(super) fn merge(&mut self, at_least: usize, merge: impl FnOnce(&[u8]) -> Vec<u8>) {
        if self.delta.len() > at_least.max(self.merged_bytes * 2) {
            self.delta = merge(&self.delta);
            self.merged_bytes = self.delta.len();
        }
    }

    pub(super) fn is_scheduled(&self) -> bool {
        self.due.is_some()
    }

    pub(super) fn len(&self) -> usize {
        self.before.len() + self.delta.len() + self.after.len()
    }

    /// Whether this is the write that was last scheduled. If so, it is scheduled no more.
    pub(super) fn claim(&mut self, now: Moment) -> bool {
        self.due.take_if(|due| *due <= now).is_some()
    }
}

impl Schedule {
    pub(super) fn now(&mut self, slot: usize, outbox: &mut Outbox, now: Moment) {
        if outbox.due.replace(now) != Some(now) {
            self.urgent.push(slot);
        }
    }

    /// Schedules a write for something that happened at `since`.
    pub(super) fn soon(
        &mut self,
        slot: usize,
        outbox: &mut Outbox,
        since: Moment,
        delay: Duration,
    ) {
        if since >= outbox.last_write + delay * QUIET_DELAYS {
            outbox.due = Some(since);
            self.lonely.push_back(slot);
        } else {
            outbox.due = Some(since + delay);
            self.later.push_back((since + delay, slot));
        }
    }

    /// The next slot that has a reply.
    pub(super) fn take_urgent(&mut self) -> Option<usize> {
        self.urgent.pop()
    }

    /// The next slot whose turn has come. It may have been written to since.
    pub(super) fn take_due(&mut self, now: Moment) -> Option<usize> {
        let mut due = || self.later.pop_front_if(|(due, _)| *due <= now);
        (self.lonely.pop_front()).or_else(|| Some(due()?.1))
    }

    /// A busy gateway is woken before this by something else, which saves it a timer.
    pub(super) fn deadline(&self, now: Moment) -> Option<Moment> {
        match self.later.front() {
            _ if !self.lonely.is_empty() => Some(now),
            Some(&(due, _)) if due > now => Some(due + WRITE_SLACK),
            next => next.map(|_| now),
        }
    }
}
