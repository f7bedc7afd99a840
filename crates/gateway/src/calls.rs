//! A session's calls, from their admission to their answer.
//!
//! The way to the log is unreliable, so the gateway keeps each call and proposes it again when the
//! primary changes or the call proves lost. Its client notices no failover but its own node's.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::{Payer, Proposal, Tuning};
use reprise_api::Route;
use reprise_limits::Retry;
use reprise_types::input::{Call, Input, Invocation};
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::probe::reached;
use reprise_types::{Answer, Error, ErrorCode, Moment, ReducerId, Sequence, SessionId};

use super::world_route::WorldRoute;
use crate::limits::MAX_SESSION_CALL_BYTES;

pub(super) struct Calls {
    session: SessionId,
    payer: Payer,
    /// When the payer's probation began, or began again.
    newcomer_since: Moment,
    /// The reducer that was last throttled, until when, and why. It is refused here until then.
    throttled: Option<(Option<ReducerId>, Moment, Error)>,
    /// In order of sequence.
    unanswered: VecDeque<Unanswered>,
    unanswered_bytes: usize,
    acknowledged: Sequence,
    /// Until when it counts as a deep pipeline. One run of answers can leave it with none in flight.
    deep_until: Moment,
    /// When a call was last proposed or answered.
    retry: Retry,
    /// When those that are unanswered were last proposed again.
    repeated_at: Moment,
    /// Whether some have yet to be proposed, since they came while the copy was cut off.
    has_kept_calls: bool,
}

struct Unanswered {
    sequence: Sequence,
    /// As it was first made. `None` once the client has given the call up.
    proposal: Option<Proposal>,
    /// The room that it took.
    bytes: usize,
    payer: Payer,
    admitted_at: Moment,
}

impl Calls {
    pub(super) fn new(session: SessionId, payer: Payer, now: Moment) -> Self {
        Self {
            session,
            payer,
            newcomer_since: now,
            throttled: None,
            unanswered_bytes: 0,
            unanswered: VecDeque::new(),
            acknowledged: Sequence(0),
            deep_until: Moment::default(),
            retry: Retry::default(),
            repeated_at: Moment::default(),
            has_kept_calls: false,
        }
    }

    /// Who pays for the session's inputs.
    pub(super) fn payer(&self) -> Payer {
        self.payer
    }

    /// The client has given up on any of these calls that it has no answer to. They may still be
    /// on their way, so they become withdrawals, and keep their room until the world answers.
    pub(super) fn acknowledge(&mut self, through: Sequence) {
        if self
            .unanswered
            .front()
            .is_some_and(|it| it.sequence <= through)
        {
            let known = (self.unanswered).partition_point(|it| it.sequence <= self.acknowledged);
            let calls = self.unanswered.range_mut(known..);
            (calls.take_while(|it| it.sequence <= through)).for_each(|it| it.proposal = None);
        }
        self.acknowledged = self.acknowledged.max(through);
    }

    /// The connection has closed.
    pub(super) fn release_all(&mut self, route: &mut WorldRoute) {
        while let Some(call) = self.unanswered.pop_front() {
            self.release(&call, route);
        }
    }

    /// Sends a call on its way to the log, or refuses this attempt.
    pub(super) fn admit(
        &mut self,
        sequence: Sequence,
        mut invocation: Option<Invocation>,
        route: &mut WorldRoute,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<(), Error> {
        if sequence <= self.acknowledged {
            return Err(ErrorCode::Malformed.because("that call has already been acknowledged"));
        }
        let Err(place) = self.place_of(sequence) else {
            return Ok(());
        };
        if self.unanswered.len() >= tuning.deep_pipeline {
            self.deep_until = now + tuning.max_queue_wait;
        }
        if self.unanswered.len() as u64 >= MAX_UNSETTLED_CALLS {
            return Err(ErrorCode::Overloaded.because("the session has too many calls waiting"));
        }
        let bytes = bytes_of(&invocation);
        if self.unanswered_bytes >= MAX_SESSION_CALL_BYTES && !self.payer.caller.is_owner() {
            return Err(ErrorCode::Overloaded.because("the session has too many bytes waiting"));
        }
        route.check_room(self.unanswered.len(), bytes, tuning)?;

        // Calls keep their order only within one account, so it changes while none is in flight.
        if self.unanswered.is_empty() && now >= self.newcomer_since + tuning.probation {
            self.payer.address = None;
        }
        let mut payer = self.payer;
        if let (Some(call), Some(catalog)) = (&invocation, &route.catalog) {
            let schema = catalog.schema();
            let (name, former) = call.target();
            let reducer = schema.callable(name, payer.caller)?;
            if former.is_none() {
                schema.reducer(reducer).check_arguments(&call.arguments)?;
                invocation =
                    invocation.map(|it| it.signed(route.signatures[usize::from(reducer.0)]));
            }
            payer = payer.running(reducer, schema);
            self.check_throttled(payer.reducer, now)?;
            route.check_time(payer.caller, self.unanswered.len(), tuning, now)?;
        }

        if self.unanswered.is_empty() {
            self.retry.restart(now);
        }
        route.in_flight.add(bytes);
        self.unanswered_bytes += bytes;
        let call = Unanswered {
            sequence,
            proposal: None,
            bytes,
            payer,
            admitted_at: now,
        };
        self.unanswered.insert(place, call);
        let proposal = payer.propose(self.input(place, invocation));
        if route.has_told_of_cut {
            self.has_kept_calls = true;
        } else {
            route.proposals.push(proposal.clone());
        }
        self.unanswered[place].proposal = Some(proposal);
        Ok(())
    }

    fn check_throttled(&self, reducer: Option<ReducerId>, now: Moment) -> Result<(), Error> {
        match &self.throttled {
            Some((throttled, until, error)) if *throttled == reducer && now < *until => {
                reached("node: a call is throttled before the log");
                Err(error
                    .clone()
                    .retry_after(until.since(now).max(Duration::from_millis(1))))
            }
            _ => Ok(()),
        }
    }

    fn release(&mut self, call: &Unanswered, route: &mut WorldRoute) {
        self.unanswered_bytes -= call.bytes;
        route.in_flight.remove(call.bytes);
    }

    /// Returns whether the client is waiting for this answer. A call may be given more than one.
    pub(super) fn settle(
        &mut self,
        sequence: Sequence,
        answer: &Answer,
        route: &mut WorldRoute,
        now: Moment,
    ) -> bool {
        let Some(call) = self
            .place_of(sequence)
            .ok()
            .and_then(|it| self.unanswered.remove(it))
        else {
            return false;
        };
        self.release(&call, route);
        if let Answer::NeverRuns(error) = answer
            && error.code == ErrorCode::Throttled
        {
            let wait = Duration::from_millis(error.retry_after_ms.unwrap_or(0).into());
            self.throttled = Some((call.payer.reducer, now + wait, error.clone()));
            self.newcomer_since = now;
        }
        route.on_answer(now.since(call.admitted_at));
        self.retry.restart(now);
        sequence > self.acknowledged
    }

    /// When the first unanswered call came.
    pub(super) fn waiting_since(&self) -> Option<Moment> {
        self.unanswered.front().map(|it| it.admitted_at)
    }

    /// When it was last proposed.
    pub(super) fn proposed_at(&self) -> Moment {
        (self.waiting_since().unwrap_or_default()).max(self.repeated_at)
    }

    pub(super) fn has_kept_calls(&self) -> bool {
        self.has_kept_calls
    }

    pub(super) fn is_overdue(&self, first_wait: Duration, now: Moment) -> bool {
        self.retry.is_due(self.retry.backoff(first_wait), now)
    }

    /// Whether a call that [`admit`](Self::admit) did not take should wait, and not be refused.
    pub(super) fn should_wait(&self, refusal: &Error, now: Moment) -> bool {
        refusal.code == ErrorCode::Overloaded && now < self.deep_until
    }

    pub(super) fn is_empty(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Whether each call is as it was admitted. If not, only the client can repeat it.
    pub(super) fn is_intact(&self) -> bool {
        let mut proposals = self.unanswered.iter().flat_map(|it| &it.proposal);
        proposals.all(Proposal::is_intact)
    }

    pub(super) fn propose_again(&mut self, route: &mut WorldRoute, now: Moment) {
        self.has_kept_calls = route.has_told_of_cut;
        if !self.has_kept_calls && !self.is_empty() && self.is_intact() {
            reached("node: a gateway proposes calls again");
            route
                .proposals
                .extend((0..self.unanswered.len()).map(|place| self.repeat(place)));
            self.retry.on_attempt(now);
            self.repeated_at = now;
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

    /// The calls before it may have been answered since it was first made.
    fn repeat(&self, place: usize) -> Proposal {
        let call = &self.unanswered[place];
        match call.proposal.clone() {
            Some(first) => first.map(|input| match input {
                Input::Call(first) => self.input(place, first.invocation),
                _ => unreachable!("an intact proposal is the call that was admitted"),
            }),
            None => call.payer.propose(self.input(place, None)),
        }
    }

    fn input(&self, place: usize, invocation: Option<Invocation>) -> Input {
        let sequence = self.unanswered[place].sequence;
        let after = place
            .checked_sub(1)
            .map_or(Sequence(0), |before| self.unanswered[before].sequence);
        // The world forgets what came of a call that has been acknowledged.
        let answered = Sequence(self.unanswered[0].sequence.0 - 1);
        let (session, acknowledged) = (self.session, self.acknowledged.min(answered));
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

#[cfg(test)]
mod tests {
    use reprise_types::Identity;

    use super::*;

    #[test]
    fn a_session_waits_for_room_while_it_has_lately_had_many_calls_in_flight() {
        let (now, mut route, tuning) = (Moment(0), WorldRoute::default(), Tuning::default());
        let mut calls = Calls::new(SessionId(1), Payer::new(Identity::guest(2), None), now);
        let busy = ErrorCode::Overloaded.because("busy");
        for number in 1..=tuning.deep_pipeline as u64 + 1 {
            assert!(!calls.should_wait(&busy, now));
            (calls.admit(Sequence(number), None, &mut route, &tuning, now)).unwrap();
        }
        calls.release_all(&mut route);

        assert!(calls.should_wait(&busy, now));
        assert!(!calls.should_wait(&ErrorCode::DiskFull.because("full"), now));
        assert!(!calls.should_wait(&busy, now + tuning.max_queue_wait));
    }

    #[test]
    fn a_call_in_which_a_bit_has_flipped_is_not_repeated() {
        let (now, mut route) = (Moment(0), WorldRoute::default());
        let mut calls = Calls::new(SessionId(1), Payer::new(Identity::guest(2), None), now);
        let pay = |amount: u8| Invocation {
            reducer: "pay".to_owned(),
            arguments: vec![amount].into(),
        };
        let tuning = Tuning::default();
        (calls.admit(Sequence(1), Some(pay(2)), &mut route, &tuning, now)).unwrap();
        calls.propose_again(&mut route, now);
        assert_eq!(route.proposals.len(), 2);

        let flipped = calls.input(0, Some(pay(3)));
        let kept = calls.unanswered[0].proposal.as_mut().unwrap();
        kept.corrupt(|input| *input = flipped);
        calls.propose_again(&mut route, now);

        assert_eq!(route.proposals.len(), 2);
    }

    #[test]
    fn a_call_that_is_given_up_keeps_its_room_until_the_world_answers() {
        let (now, mut route) = (Moment(0), WorldRoute::default());
        let mut calls = Calls::new(SessionId(1), Payer::new(Identity::guest(2), None), now);
        let send = |calls: &mut Calls, route: &mut WorldRoute, number: u64| {
            let invocation = Some(Invocation {
                reducer: "say".to_owned(),
                arguments: vec![0; MAX_SESSION_CALL_BYTES].into(),
            });
            calls.acknowledge(Sequence(number - 1));
            calls.admit(Sequence(number), invocation, route, &Tuning::default(), now)
        };
        send(&mut calls, &mut route, 1).unwrap();
        let refusal = send(&mut calls, &mut route, 2).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Overloaded);

        calls.propose_again(&mut route, now);
        let Input::Call(repeat) = route.proposals.pop().unwrap().input().unwrap().into_owned()
        else {
            panic!("it is not a call");
        };
        assert_eq!(
            (repeat.invocation, repeat.acknowledged),
            (None, Sequence(0))
        );

        let answer = Answer::NeverRuns(ErrorCode::Superseded.because("it was withdrawn"));
        assert!(!calls.settle(Sequence(1), &answer, &mut route, now));
        send(&mut calls, &mut route, 3).unwrap();
    }
}
