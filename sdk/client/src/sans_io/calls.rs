//! Calls, from when they are made until they are settled.
//!
//! A call keeps its sequence number at every attempt, and that is what makes it run at most once.
//! The care is all in what may be said afterwards: "refused" promises that no attempt will ever
//! run, including one that is still on its way through a node that the client has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use reprise_types::input::Invocation;
use reprise_types::limits::{MAX_ARGUMENT_BYTES, MAX_NAME_BYTES, MAX_UNSETTLED_CALLS};
use reprise_types::protocol::ClientMessage;
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, Moment, Outcome, Position, Reducer, Schema, Sequence,
    Signature, Type, probe,
};

use super::verdicts::{Held, Verdicts};
use super::{Outbox, View, pause_after};
use crate::expected::{Adapter, ChangedReducers};
use crate::limits::MAX_QUEUED_CALLS;
use crate::{Event, PackedValue, Verdict};

#[derive(Debug, Default)]
pub(super) struct Calls {
    unsettled: BTreeMap<Sequence, Call>,
    held: Verdicts,
    newest: Sequence,
    /// The current link has been sent every unsettled call up to here.
    sent: Sequence,
    deadlines: BTreeSet<(Moment, Sequence)>,
    /// When to send the current link each withdrawal that is not on its way.
    withdrawals: BTreeSet<(Moment, Sequence)>,
    /// The reducers that are no longer what their arguments would be packed for.
    changed: ChangedReducers,
    /// Each reducer's, in the newest schema that a node has sent.
    forms: Option<BTreeMap<String, Form>>,
    /// Set once a call has committed with a result that the bindings cannot hold, which ends the client.
    pub(super) overflow: Option<Error>,
}

/// What a reducer takes and returns.
#[derive(Debug)]
struct Form {
    signature: Signature,
    returns: Arc<Type>,
}

#[derive(Debug)]
struct Call {
    /// Unsigned.
    invocation: Invocation,
    /// What it was packed for. `None` until the client has been told of its reducer.
    signature: Option<Signature>,
    /// What the game is given, once the client has been told of the form that it was packed for.
    returns: Option<Arc<Type>>,
    /// What translated its arguments, and so must translate its result, with the arguments as the game gave them.
    adapter: Option<(Arc<Adapter>, Bytes)>,
    /// Whether it was signed while its reducer was not as the bindings know it, so that their types do not apply.
    bypasses_bindings: bool,
    /// Whether it is sent with its signature, for the world to translate.
    keeps_form: bool,
    deadline: Option<Moment>,
    stage: Stage,
}

impl Call {
    fn adapt(&mut self, adapter: &Arc<Adapter>) -> Result<(), Error> {
        let given = self
            .adapter
            .as_ref()
            .map_or(&self.invocation.arguments, |it| &it.1)
            .clone();
        self.invocation.arguments = adapter.arguments(&given)?;
        self.adapter = Some((adapter.clone(), given));
        self.returns = Some(adapter.known_result.clone());
        Ok(())
    }

    /// A call that names no form is taken to be packed for the first that the client is told of.
    fn learn(&mut self, live: Option<&Form>) {
        if let Some(live) = live
            && *self.signature.get_or_insert(live.signature) == live.signature
        {
            self.returns.get_or_insert_with(|| live.returns.clone());
        }
    }

    fn committed(&self, position: Position, value: Bytes) -> Verdict {
        let value = PackedValue::new(value, self.returns.clone());
        Verdict::Committed { position, value }
    }

    /// The world translates an attempt that is on its way. One in doubt may have run under either form,
    /// so its result must be the same under both.
    fn may_adapt_again(&self, adapter: &Adapter) -> bool {
        match self.stage {
            _ if self.bypasses_bindings => false,
            Stage::Unsent => true,
            Stage::InDoubt => adapter.has_same_result(self.adapter.as_ref().map(|it| &*it.0)),
            Stage::Sent | Stage::Withdrawing(_) => false,
        }
    }
}

#[derive(Debug)]
enum Stage {
    Unsent,
    /// Its only attempt is on the current link.
    Sent,
    /// An attempt on an earlier link may have run, or may yet.
    InDoubt,
    /// It was in doubt, and then an attempt was refused for this reason.
    Withdrawing(Error),
}

impl Calls {
    /// Takes a call on, or refuses it if no node could.
    pub(super) fn add(
        &mut self,
        mut invocation: Invocation,
        deadline: Option<Moment>,
        outbox: &mut Outbox,
    ) -> Sequence {
        self.newest.0 += 1;
        let call = self.newest;
        let (name, signature) = invocation.target();
        let bypasses_bindings = signature.is_some() && self.changed.contains_key(name);
        let live = self.forms.as_ref().and_then(|forms| forms.get(name));
        invocation.reducer.truncate(name.len());
        let mut unsent = Call {
            invocation,
            signature,
            returns: None,
            adapter: None,
            bypasses_bindings,
            keeps_form: false,
            deadline,
            stage: Stage::Unsent,
        };
        unsent.learn(live);
        let adapted = match self.changed.get(&*unsent.invocation.reducer) {
            Some(Ok(adapter)) if !bypasses_bindings => unsent.adapt(adapter),
            _ => Ok(()),
        };
        if let Err(error) = adapted.and_then(|()| self.admit(&unsent)) {
            let verdict = Verdict::Refused(error);
            outbox.tell(Event::Settled { call, verdict });
            return call;
        }

        self.deadlines.extend(deadline.map(|at| (at, call)));
        self.unsettled.insert(call, unsent);
        call
    }

    fn admit(&self, call: &Call) -> Result<(), Error> {
        let invocation = &call.invocation;
        if let Some(misfit) = self.misfit(call) {
            Err(misfit)
        } else if invocation.reducer.len() > MAX_NAME_BYTES {
            Err(ErrorCode::UnknownReducer.because("no reducer has so long a name"))
        } else if invocation.arguments.len() > MAX_ARGUMENT_BYTES {
            let message = format!("a call's arguments may be {MAX_ARGUMENT_BYTES} bytes at most");
            Err(ErrorCode::TooLarge.because(message))
        } else if self.unsettled.len() + self.held.len() >= MAX_QUEUED_CALLS {
            Err(ErrorCode::Overloaded.because("this client has too many calls unsettled"))
        } else {
            Ok(())
        }
    }

    fn misfit(&self, call: &Call) -> Option<Error> {
        let reducer = &*call.invocation.reducer;
        match self.changed.get(reducer) {
            _ if call.bypasses_bindings => {}
            Some(Err(misfit)) => return Some(misfit.clone()),
            _ if call.keeps_form => return None,
            Some(Ok(_)) if call.adapter.is_none() => return Some(Signature::misfit(reducer)),
            _ => {}
        }
        let live = self.forms.as_ref()?.get(reducer).map(|it| it.signature);
        (live != Some(call.signature?)).then(|| Signature::misfit(reducer))
    }

    /// Makes no further attempt on the reducers that no longer fit, nor at a call that was packed for another
    /// signature than this schema's. A call in doubt is withdrawn instead.
    pub(super) fn adopt(&mut self, schema: &Schema, changed: ChangedReducers, outbox: &mut Outbox) {
        let form = |(reducer, signature): (&Reducer, _)| {
            let returns = Arc::new(reducer.returns.clone());
            (reducer.name.clone(), Form { signature, returns })
        };
        let forms = BTreeMap::from_iter(schema.reducers.iter().zip(schema.signatures()).map(form));
        for call in self.unsettled.values_mut() {
            let form = forms.get(&call.invocation.reducer);
            let live = form.map(|it| it.signature);
            if let Some(Ok(adapter)) = changed.get(&*call.invocation.reducer)
                && call.signature != live
            {
                if !call.may_adapt_again(adapter) {
                    call.keeps_form =
                        matches!(call.stage, Stage::InDoubt) && !call.bypasses_bindings;
                } else if call.adapt(adapter).is_ok() {
                    call.signature = live;
                }
            }
            call.learn(form);
        }
        (self.changed, self.forms) = (changed, Some(forms));

        let misfit = |(&sequence, call): (_, &Call)| Some((sequence, self.misfit(call)?));
        let misfits: Vec<_> = self.unsettled.iter().filter_map(misfit).collect();
        for (sequence, misfit) in misfits {
            match self
                .unsettled
                .get_mut(&sequence)
                .map(|call| &mut call.stage)
            {
                Some(Stage::Unsent) => self.give_up(sequence, misfit, outbox),
                Some(stage @ Stage::InDoubt) => *stage = Stage::Withdrawing(misfit),
                _ => {}
            }
        }
    }

    /// Whether the node owes an answer to any.
    pub(super) fn are_waiting(&self) -> bool {
        !self.unsettled.is_empty()
    }

    pub(super) fn are_in_doubt(&self) -> bool {
        let oldest = self.unsettled.values().next();
        oldest.is_some_and(|call| matches!(call.stage, Stage::InDoubt))
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        let firsts = [self.deadlines.first(), self.withdrawals.first()];
        firsts.into_iter().flatten().map(|(at, _)| *at).min()
    }

    /// The next message for the current link.
    pub(super) fn next_message(&mut self, now: Moment) -> Option<ClientMessage> {
        while let Some(sequence) = pop_due(&mut self.withdrawals, now) {
            if self.unsettled.contains_key(&sequence) {
                return Some(ClientMessage::Withdraw { sequence });
            }
        }
        self.next_attempt()
    }

    /// The same, leaving out withdrawals that are due: calls in order, as far as the window allows.
    pub(super) fn next_attempt(&mut self) -> Option<ClientMessage> {
        let acknowledged = Sequence(self.unsettled.first_key_value()?.0.0 - 1);
        let (&sequence, call) = (self.unsettled.range_mut(Sequence(self.sent.0 + 1)..)).next()?;
        if sequence.0 - acknowledged.0 > MAX_UNSETTLED_CALLS {
            return None;
        }
        self.sent = sequence;
        match call.stage {
            Stage::Withdrawing(_) => return Some(ClientMessage::Withdraw { sequence }),
            Stage::Unsent => call.stage = Stage::Sent,
            Stage::Sent | Stage::InDoubt => probe::reached("client: call repeated"),
        }
        let invocation = match call.signature.filter(|_| call.keeps_form) {
            Some(signature) => call.invocation.clone().signed(signature),
            None => call.invocation.clone(),
        };
        Some(ClientMessage::Call {
            sequence,
            acknowledged,
            invocation,
        })
    }

    /// Takes the answer to an attempt. If the call ran, its verdict waits to be released.
    pub(super) fn answered(
        &mut self,
        call: Sequence,
        answer: Answer,
        now: Moment,
        outbox: &mut Outbox,
    ) {
        let Some(verdict) = self.judge(call, answer, now) else {
            return;
        };
        let Some(position) = verdict.position() else {
            self.remove(call);
            return outbox.tell(Event::Settled { call, verdict });
        };
        let deadline = self.unsettled.remove(&call).and_then(|it| it.deadline);
        let held = Held {
            verdict,
            position,
            deadline,
        };
        self.held.hold(call, held);
    }

    /// Gives out the verdicts that have nothing more to wait for.
    pub(super) fn release(&mut self, view: &mut View, outbox: &mut Outbox) {
        let unanswered = self.unsettled.keys().next().copied();
        while let Some((call, held)) = self.held.release(unanswered, view) {
            if let Some(deadline) = held.deadline {
                self.deadlines.remove(&(deadline, call));
            }
            let verdict = held.verdict;
            outbox.tell(Event::Settled { call, verdict });
        }
    }

    pub(super) fn session_began(&mut self) {
        self.held.session_began();
    }

    pub(super) fn are_held(&self) -> bool {
        self.held.len() > 0
    }

    /// The verdict, if this answer settles the call.
    fn judge(&mut self, sequence: Sequence, answer: Answer, now: Moment) -> Option<Verdict> {
        let call = self.unsettled.get_mut(&sequence)?;
        let verdict = match (answer, &call.stage) {
            (Answer::Ran(Outcome { position, result }), _) => match result {
                Ok(value) => match call.adapter.as_ref().map(|it| it.0.result(&value)) {
                    None => call.committed(position, value),
                    Some(Some(value)) => call.committed(position, value),
                    Some(None) => {
                        let overflow = result_overflow(&call.invocation.reducer);
                        Verdict::Unknown(self.overflow.insert(overflow).clone())
                    }
                },
                Err(failure) => Verdict::Failed { position, failure },
            },
            (Answer::Refused(error), Stage::Unsent | Stage::Sent) => Verdict::Refused(error),
            // Without the session's receipts, the node cannot speak for earlier attempts.
            (Answer::Refused(error) | Answer::NeverRuns(error), _)
                if error.code == ErrorCode::SessionExpired =>
            {
                Verdict::Unknown(error)
            }
            (Answer::NeverRuns(_), Stage::Withdrawing(reason)) => Verdict::Refused(reason.clone()),
            (Answer::NeverRuns(error), _) if error.code == ErrorCode::Superseded => {
                probe::reached("client: a refusal was lost");
                Verdict::Refused(lost_refusal())
            }
            (Answer::NeverRuns(error), _) => Verdict::Refused(error),
            (Answer::Refused(error), Stage::InDoubt) => {
                probe::reached("client: call in doubt withdrawn");
                call.stage = Stage::Withdrawing(error);
                self.withdrawals.insert((now, sequence));
                return None;
            }
            (Answer::Refused(error), Stage::Withdrawing(_)) => {
                (self.withdrawals).insert((now + pause_after(&error), sequence));
                return None;
            }
        };
        Some(verdict)
    }

    pub(super) fn link_lost(&mut self) {
        self.sent = Sequence(0);
        self.withdrawals.clear();
        for call in self.unsettled.values_mut() {
            if matches!(call.stage, Stage::Sent) {
                call.stage = Stage::InDoubt;
            }
        }
    }

    /// Gives up on the calls whose deadlines have passed.
    pub(super) fn expire(&mut self, now: Moment, view: &mut View, outbox: &mut Outbox) {
        while let Some(call) = pop_due(&mut self.deadlines, now) {
            let error = ErrorCode::Unavailable.because("the call's deadline passed");
            if self.held.forget(call) {
                let verdict = Verdict::Unknown(error);
                outbox.tell(Event::Settled { call, verdict });
            } else {
                self.give_up(call, error, outbox);
            }
            self.release(view, outbox);
        }
    }

    /// Gives up on the calls that were sent in a session which has ended. The rest go to the next.
    pub(super) fn give_up_sent(&mut self, error: &Error, outbox: &mut Outbox) {
        while let Some((&sequence, call)) = self.unsettled.first_key_value()
            && !matches!(call.stage, Stage::Unsent)
        {
            self.give_up(sequence, error.clone(), outbox);
        }
    }

    pub(super) fn give_up_all(&mut self, error: &Error, outbox: &mut Outbox) {
        while let Some((&sequence, _)) = self.unsettled.first_key_value() {
            self.give_up(sequence, error.clone(), outbox);
        }
    }

    fn give_up(&mut self, call: Sequence, error: Error, outbox: &mut Outbox) {
        let verdict = match self.remove(call).stage {
            Stage::Unsent => Verdict::Refused(error),
            _ => Verdict::Unknown(error),
        };
        outbox.tell(Event::Settled { call, verdict });
    }

    fn remove(&mut self, sequence: Sequence) -> Call {
        let call = self.unsettled.remove(&sequence);
        let call = call.expect("a call is settled once");
        if let Some(deadline) = call.deadline {
            self.deadlines.remove(&(deadline, sequence));
        }
        call
    }
}

/// A call that was never withdrawn is superseded only if a node refused it, the refusal was lost, and
/// later calls went on. Sending it again would run it after them, so that is left to the game.
fn lost_refusal() -> Error {
    ErrorCode::Unavailable.because("a node refused the call just before the connection broke")
}

fn result_overflow(reducer: &str) -> Error {
    ErrorCode::OutdatedClient.because(format!(
        "`{reducer}` committed, but this client cannot hold its result: run `reprise generate` again"
    ))
}

fn pop_due(timers: &mut BTreeSet<(Moment, Sequence)>, now: Moment) -> Option<Sequence> {
    timers.first().filter(|(at, _)| *at <= now)?;
    timers.pop_first().map(|(_, sequence)| sequence)
}
