//! A session's calls, from their admission to their answer.
//!
//! The way to the log is unreliable, so the gateway keeps each call and proposes it again when the
//! primary changes or nothing comes back. Its client notices no failover but its own node's.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::input::{Call, Input, Invocation};
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Identity, Moment, Sequence, SessionId};

use super::venue::Venue;
use crate::Tuning;
use crate::limits::MAX_RETRY_WAIT;

pub(super) struct Calls {
    session: SessionId,
    caller: Identity,
    /// In order of sequence.
    unanswered: VecDeque<Unanswered>,
    acknowledged: Sequence,
    /// When a call was last proposed or answered, and how long to wait from then.
    stirred_at: Moment,
    retries: u32,
}

struct Unanswered {
    sequence: Sequence,
    /// `None` for a withdrawal.
    invocation: Option<Invocation>,
    admitted_at: Moment,
}

impl Calls {
    pub(super) fn new(session: SessionId, caller: Identity) -> Self {
        Self {
            session,
            caller,
            unanswered: VecDeque::new(),
            acknowledged: Sequence(0),
            stirred_at: Moment::default(),
            retries: 0,
        }
    }

    /// The client has given up on any of these calls that it has no answer to.
    pub(super) fn acknowledge(&mut self, through: Sequence, venue: &mut Venue) {
        self.acknowledged = self.acknowledged.max(through);
        while let Some(call) = self.unanswered.pop_front_if(|it| it.sequence <= through) {
            venue.in_flight.remove(bytes_of(&call.invocation));
        }
    }

    /// Sends a call on its way to the log, or refuses this attempt.
    pub(super) fn admit(
        &mut self,
        sequence: Sequence,
        invocation: Option<Invocation>,
        venue: &mut Venue,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<(), Error> {
        let Err(place) = self.place_of(sequence) else {
            return Ok(());
        };
        if sequence <= self.acknowledged {
            return Err(ErrorCode::Malformed.because("that call has already been acknowledged"));
        }
        if self.unanswered.len() as u64 >= MAX_UNSETTLED_CALLS {
            return Err(ErrorCode::Overloaded.because("the session has too many calls waiting"));
        }
        venue.check_room(tuning)?;
        if let (Some(invocation), Some(catalog)) = (&invocation, &venue.catalog) {
            let schema = catalog.schema();
            let reducer = schema.callable(&invocation.reducer, self.caller)?;
            schema
                .reducer(reducer)
                .check_arguments(&invocation.arguments)?;
            venue
                .bars
                .check(reducer, (self.caller, Some(self.session)), schema, now)?;
            venue.check_time(self.caller, self.unanswered.len(), tuning, now)?;
        }

        if self.unanswered.is_empty() {
            self.stirred_at = now;
        }
        venue.in_flight.add(bytes_of(&invocation));
        let call = Unanswered {
            sequence,
            invocation,
            admitted_at: now,
        };
        self.unanswered.insert(place, call);
        venue.proposals.push(self.input(place));
        Ok(())
    }

    /// Returns whether the call was waiting for an answer. It may be given more than one.
    pub(super) fn settle(&mut self, sequence: Sequence, venue: &mut Venue, now: Moment) -> bool {
        let Some(call) = self
            .place_of(sequence)
            .ok()
            .and_then(|it| self.unanswered.remove(it))
        else {
            return false;
        };
        venue.in_flight.remove(bytes_of(&call.invocation));
        venue.on_answer(now.since(call.admitted_at));
        (self.stirred_at, self.retries) = (now, 0);
        true
    }

    pub(super) fn is_overdue(&self, retry: Duration, now: Moment) -> bool {
        let wait = MAX_RETRY_WAIT.min(retry * (1 << self.retries.min(8)));
        now >= self.stirred_at + wait
    }

    pub(super) fn is_empty(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub(super) fn propose_again(&mut self, venue: &mut Venue, now: Moment) {
        if !self.is_empty() {
            reached("node: a gateway proposes calls again");
            venue
                .proposals
                .extend((0..self.unanswered.len()).map(|place| self.input(place)));
            (self.stirred_at, self.retries) = (now, self.retries + 1);
        }
    }

    fn place_of(&self, sequence: Sequence) -> Result<usize, usize> {
        match (self.unanswered.front(), self.unanswered.back()) {
            (Some(first), _) if first.sequence == sequence => Ok(0),
            (_, Some(last)) if last.sequence < sequence => Err(self.unanswered.len()),
            _ => self
                .unanswered
                .binary_search_by_key(&sequence, |it| it.sequence),
        }
    }

    fn input(&self, place: usize) -> Input {
        let call = &self.unanswered[place];
        let (sequence, invocation) = (call.sequence, call.invocation.clone());
        let after = place
            .checked_sub(1)
            .map_or(Sequence(0), |before| self.unanswered[before].sequence);
        let Self {
            session,
            acknowledged,
            ..
        } = *self;
        Input::Call(Call {
            session,
            sequence,
            after,
            acknowledged,
            invocation,
        })
    }
}

fn bytes_of(invocation: &Option<Invocation>) -> usize {
    invocation.as_ref().map_or(0, |it| it.arguments.len())
}
