//! The transactions that the outside causes: messages, outcomes and webhooks. Also how what a
//! transaction asks for gets into the outbox.

use std::sync::Arc;

use reprise_sandbox::{Finished, HostFault, OutsideCall};
use reprise_types::outside::{
    Address, Message, Order, Outcome, OutsideInput, Parcel, Payload, Receipt, Response, Settlement,
    Target,
};
use reprise_types::probe::{planted, reached};
use reprise_types::{
    Answer, Bytes, Data, ErrorCode, Failure, Features, Identity, LogLevel, LogLine, Position,
    ReducerId, Revision, Timestamp, Trigger, WorldId,
};

use super::{Game, Rules, never_runs};
use crate::Output;
use crate::clock::Clock;
use crate::limits::{
    MAX_EXCEPTIONS, MAX_OUTBOX_BYTES, MAX_OUTCOMES_PER_INPUT, MAX_REASON_BYTES,
    OUTCOME_WORK_PER_INPUT_US,
};
use crate::outside::{
    Aging, BIRTH, Correspondent, Dealing, END, FailedOutcome, Outgoing, Outside, draw_stream,
    stream_to,
};

type Done = Result<(), HostFault>;
/// The metered work that was done, in microseconds.
type Worked = Result<u32, HostFault>;

impl Game {
    /// Readies the next call of a module that can send, and says whether this is one.
    #[inline(always)]
    pub(super) fn show_outside(&mut self, revision: Revision) -> bool {
        let can_send = self.outside_call().is_some();
        if can_send {
            self.prepare_call(revision);
        }
        can_send
    }

    fn prepare_call(&mut self, revision: Revision) {
        let (outside, capacity) = (self.outside.clone(), self.outbox_capacity(revision));
        if let Some(call) = self.outside_call() {
            call.surroundings = Some(outside);
            call.outbox_capacity = capacity;
        }
    }

    #[inline(always)]
    fn outside_call(&mut self) -> Option<&mut OutsideCall> {
        match &mut self.rules {
            Rules::Module(live) => live.instance.outside(),
            _ => None,
        }
    }

    pub(crate) fn can_reach_outside(&self) -> bool {
        matches!(&self.rules, Rules::Module(live) if live.instance.can_reach_outside())
    }

    pub(crate) fn outside_mut(&mut self) -> &mut Outside {
        Arc::make_mut(&mut self.outside)
    }

    /// Ends a call of a module that can send. If it has committed, its requests go in the outbox.
    pub(super) fn collect_requests(&mut self, has_committed: bool, clock: &Clock) {
        let call = self.outside_call().map(std::mem::take);
        let requests = call.filter(|_| has_committed);
        let own = self.firing.as_ref().map(|_| self.outside.address.id);
        let timer_of = own.or(self.timer_of);
        for request in requests.into_iter().flat_map(|it| it.requests) {
            let destination = request.target.destination();
            if self.outside.is_held && self.outside.outbox.queue(destination).is_none() {
                let advice =
                    format!("nothing goes to {destination} until `reprise outbox release`");
                self.emitted.logs.push(warning(advice, clock));
            }
            let bound_to = self.outside.binding_for(destination, clock.time);
            bound_to.iter().for_each(|it| self.hear_birth(it, clock));
            let Outside {
                outbox, address, ..
            } = self.outside_mut();
            let drawn = || draw_stream(&(clock.seed, clock.position, address));
            let stream = stream_to(*outbox.stream.get_or_insert_with(drawn), destination);
            outbox.push(Outgoing {
                stream,
                number: outbox.last_number() + 1,
                sent_at: clock.time,
                bound_to,
                request: Arc::new(request),
                timer_of,
            });
        }
    }

    /// While no reducer can run these do nothing, and so are repeated.
    #[cold]
    pub(crate) fn hear_outside(
        &mut self,
        input: &OutsideInput,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Done {
        match input {
            OutsideInput::Identify(address) => self.outside_mut().address = address.clone(),
            OutsideInput::Reseal { name, old, new } => {
                if self.outside.sealed_secret(name) == Some(old) {
                    self.obey(&Order::Secret(name.clone(), Some(new.clone())), clock, out)?;
                }
            }
            OutsideInput::CloseRoute(to) => self.outside_mut().close_route(&to.name),
            _ if self.check_running().is_err() => {}
            OutsideInput::Bind {
                name,
                through,
                to: Some(to),
            } => {
                if self.outside_mut().outbox.bind(name, *through, to) && !name.contains('/') {
                    self.hear_birth(to, clock);
                }
            }
            OutsideInput::Follow { name, from, to } => self.follow(name, *from, to, clock),
            OutsideInput::Bind {
                name,
                through,
                to: None,
            } => self.turn_back(name, *through, clock, out)?,
            OutsideInput::Route(to) => self.outside_mut().open_route(to, clock.time),
            OutsideInput::Gone(from) => self.give_up_on(&from.name, from, clock, out)?,
            OutsideInput::Ended {
                receipt,
                doubtful_through,
            } => self.take_final(&receipt.from.name, receipt, *doubtful_through, clock, out)?,
            OutsideInput::Receipt(receipt) => {
                self.take_receipt(&receipt.from.name, receipt, clock, out)?
            }
            OutsideInput::Renamed(name, settlement) => match settlement {
                Settlement::Gone(from) => self.give_up_on(name, from, clock, out)?,
                Settlement::Ended {
                    receipt,
                    doubtful_through,
                } => self.take_final(name, receipt, *doubtful_through, clock, out)?,
                Settlement::Receipt(receipt) => self.take_receipt(name, receipt, clock, out)?,
            },
            OutsideInput::Unaccepted(parcel) if self.outside.accepts(&parcel.from) => {
                reached("world: a stranger has been accepted meanwhile");
            }
            OutsideInput::Parcel(parcel) | OutsideInput::Unaccepted(parcel) => {
                self.take_parcel(parcel, clock, out)?
            }
            OutsideInput::Routine(parcel, world) => {
                self.with_cause(Some(*world), |game| game.take_parcel(parcel, clock, out))?
            }
            OutsideInput::Fetched {
                destination,
                number,
                outcome,
            } => {
                if let Some(outgoing) = self.outside.outbox.get(destination, *number).cloned() {
                    self.settle_request(outgoing, outcome, clock, out)?;
                }
            }
        }
        Ok(())
    }

    /// What is sent meanwhile has the same [first cause](Outgoing::timer_of).
    fn with_cause<T>(&mut self, timer_of: Option<WorldId>, act: impl FnOnce(&mut Self) -> T) -> T {
        self.timer_of = timer_of;
        let result = act(self);
        self.timer_of = None;
        result
    }

    fn follow(&mut self, name: &str, from: u64, successor: &Address, clock: &Clock) {
        if self.outside_mut().outbox.rebind(name, from, successor) {
            reached("world: messages follow their receiver's line");
            self.outside_mut().close_route(name);
            self.hear_birth(successor, clock);
        }
    }

    /// Settles the messages to a name that their receiver says it has taken.
    fn take_receipt(
        &mut self,
        name: &str,
        receipt: &Receipt,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Done {
        let outcome = |it: &Outgoing| {
            (receipt.outcomes.of(it.number)).filter(|_| it.stream == receipt.stream)
        };
        self.settle_bound(name, (&receipt.from, receipt.position), outcome, clock, out)
    }

    /// The same by the last receipt of a deleted world, which also settles the messages that it never took.
    fn take_final(
        &mut self,
        name: &str,
        receipt: &Receipt,
        doubtful_through: Option<Timestamp>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Done {
        self.outside_mut().close_route(name);
        let outcome = |it: &Outgoing| final_outcome(it, receipt, doubtful_through);
        self.settle_bound(name, (&receipt.from, receipt.position), outcome, clock, out)
    }

    /// Settles the messages for a history that will never say what became of them.
    fn give_up_on(
        &mut self,
        name: &str,
        address: &Address,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Done {
        self.outside_mut().close_route(name);
        let is_original = *address == Address::nowhere(&address.name)
            && Features::at(clock.revision).keeps_final_receipts;
        let unknown = match is_original {
            true => Outcome::Unknown("it is left to the world that this is a copy of".into()),
            false => unanswered(&address.name),
        };
        self.settle_bound(name, (address, END), |_| Some(unknown.clone()), clock, out)
    }

    fn take_parcel(&mut self, parcel: &Parcel, clock: &mut Clock, out: &mut Output) -> Done {
        let mut inbox = self.outside.inboxes.open(parcel.stream);
        inbox.outcomes.acknowledge(parcel.acknowledged);
        let last = inbox.outcomes.last;
        let has_overtaken = parcel.after > last && !planted("messages-out-of-order");
        if parcel.to != self.outside.address.nonce || has_overtaken {
            return Ok(());
        }

        let (is_accepted, mut received) = (self.outside.accepts(&parcel.from), 0);
        let (has_room, limit) = (self.may_remember_more(clock.revision), self.limit_bytes());
        if !has_room && self.outside.inboxes.outcomes(parcel.stream).is_none()
            || !is_accepted
                && !self
                    .outside_mut()
                    .inboxes
                    .admit_stranger(parcel.stream, limit)
        {
            return Ok(());
        }
        // A full world must be able to lengthen its one run of refusals, or each would take a round trip.
        let most_exceptions = if has_room { MAX_EXCEPTIONS } else { 2 };
        let is_new = |it: &&Message| it.number > last || planted("messages-run-again");
        for message in parcel.messages.iter().filter(is_new) {
            if inbox.outcomes.exceptions.len() >= most_exceptions {
                break;
            }
            let outcome = if Some(message.sent_at) <= inbox.doubtful_through {
                Outcome::Unknown("it is too old for the receiver to know whether it has run".into())
            } else if is_accepted && !message.reducer.is_empty() {
                match self.run_message(&parcel.from.name, message, clock, out)? {
                    Some(outcome) => outcome,
                    None => break,
                }
            } else {
                let (own, sender) = (&self.outside.address.name, &parcel.from.name);
                Outcome::Refused(format!(
                    "`{own}` takes no messages from `{sender}`; allow them with `reprise messages accept`"
                ))
            };
            received += u64::from(outcome == Outcome::Delivered(()));
            inbox.outcomes.push(message.number, outcome);
            inbox.sent_at = message.sent_at;
            self.outside_mut().totals.received += 1;
        }
        if inbox.outcomes.last != last {
            self.outside_mut().inboxes.put(parcel.stream, inbox);
            self.depend_on((&parcel.from, parcel.position), (received, 0), clock);
        }
        Ok(())
    }

    /// It has no outcome if a replay has halted before it.
    fn run_message(
        &mut self,
        sender: &str,
        message: &Message,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Option<Outcome>, HostFault> {
        let schema = self.tables().schema();
        let call = schema
            .triggered(&message.reducer, Trigger::Message)
            .and_then(|id| {
                let packed = message
                    .value
                    .packed_as(&schema.reducer(id).parameters[0].ty);
                Ok((
                    id,
                    packed.map_err(|it| format!("it does not fit `{}`: {it}", message.reducer))?,
                ))
            });
        let result = match call {
            Ok(_) if clock.has_halted() => return Ok(None),
            Ok((id, packed)) => self
                .run_for(Some(sender), (id, &packed), clock, out)?
                .result
                .map(drop)
                .map_err(|it| it.message),
            Err(problem) => Err(problem),
        };
        Ok(Some(result.map_or_else(
            |it| Outcome::Refused(shortened(it)),
            Outcome::Delivered,
        )))
    }

    fn run_for(
        &mut self,
        sender: Option<&str>,
        (reducer, arguments): (ReducerId, &[u8]),
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Finished, HostFault> {
        if let Some(call) = self.outside_call() {
            call.sender = sender.map(str::to_owned);
        }
        self.run(reducer, arguments, (Identity::WORLD, None), clock, out)
    }

    /// A message that has just been bound needs its receiver to exist.
    fn hear_birth(&mut self, to: &Address, clock: &Clock) {
        let is_heard = Features::at(clock.revision).hears_births;
        match self.outside.correspondent(to.nonce) {
            _ if planted("binding-hears-nothing") => {}
            None if is_heard => self.depend_on((to, BIRTH), (0, 0), clock),
            _ => self.note_dealing(to, BIRTH),
        }
    }

    fn note_dealing(&mut self, with: &Address, position: Position) {
        if let Some(dealings) = &mut self.dealings
            && *with != Address::nowhere(&with.name)
        {
            let name = with.name.clone();
            let dealing = (dealings.entry(with.nonce)).or_insert(Dealing { name, position });
            dealing.position = dealing.position.max(position);
        }
    }

    /// Notes that an input has brought news of another history.
    fn depend_on(
        &mut self,
        (from, position): (&Address, Position),
        (received, delivered): (u64, u64),
        clock: &Clock,
    ) {
        self.note_dealing(from, position);
        if Features::at(clock.revision).hears_births {
            if *from == Address::nowhere(&from.name) {
                return;
            }
            // One that has ended may be of an earlier cluster. If not, it was heard of at the binding, or is older than this world.
            if position != END && !planted("ids-are-not-heard") {
                let lineage = &mut self.outside_mut().lineage;
                lineage.newest_heard = lineage.newest_heard.max(from.id);
            }
        }
        let (name, heard_at) = (from.name.clone(), clock.time);
        self.outside_mut().hear(
            from.nonce,
            Correspondent {
                name,
                position,
                heard_at,
                received,
                delivered,
            },
        );
    }

    /// Settles the unbound requests for a destination that does not exist or is not allowed.
    fn turn_back(&mut self, name: &str, through: u64, clock: &mut Clock, out: &mut Output) -> Done {
        let unbound = self
            .outside
            .outbox
            .unbound(name, through)
            .take(MAX_OUTCOMES_PER_INPUT);
        let settled = Vec::from_iter(unbound.map(|outgoing| {
            let reason = match outgoing.request.target {
                Target::World { .. } => format!("there is no world `{name}`"),
                Target::Http(_) => {
                    format!("{name} is not allowed; start the nodes with `--allow-http {name}`")
                }
            };
            let outcome: Outcome = match self.outside.has_never_left(outgoing) {
                true => Outcome::Refused(reason),
                false => Outcome::Unknown(reason),
            };
            (outcome, outgoing.clone())
        }));
        self.settle_first(settled, clock, out).map(drop)
    }

    /// Settles the first requests of a queue, for as long as they are bound to a history and have outcomes.
    fn settle_bound(
        &mut self,
        name: &str,
        (from, position): (&Address, Position),
        outcome: impl Fn(&Outgoing) -> Option<Outcome>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Done {
        let queue = self
            .outside
            .outbox
            .after(name, 0)
            .take(MAX_OUTCOMES_PER_INPUT);
        let bound = queue.take_while(|it| it.is_bound_to(from.nonce));
        let settled = Vec::from_iter(bound.map_while(|it| Some((outcome(it)?, it.clone()))));
        if !settled.is_empty() {
            let delivered = self.settle_first(settled, clock, out)?;
            self.depend_on((from, position), (0, delivered), clock);
        }
        Ok(())
    }

    /// Settles as many of these as one input has time for, and returns how many of those were delivered.
    fn settle_first(
        &mut self,
        settled: Vec<(Outcome, Outgoing)>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<u64, HostFault> {
        let (mut delivered, mut work_us) = (0, 0);
        for (outcome, outgoing) in settled {
            if outgoing.request.then.is_some() && clock.has_halted() {
                break;
            }
            delivered += u64::from(outcome == Outcome::Delivered(()));
            work_us += self.settle_request(outgoing, &outcome, clock, out)?;
            if work_us >= OUTCOME_WORK_PER_INPUT_US {
                break;
            }
        }
        Ok(delivered)
    }

    fn settle_request<T: Data>(
        &mut self,
        outgoing: Outgoing,
        outcome: &Outcome<T>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Worked {
        let Outside { outbox, totals, .. } = self.outside_mut();
        outbox.remove(&outgoing);
        let (count, problem) = match outcome {
            Outcome::Delivered(_) => (&mut totals.delivered, None),
            Outcome::Refused(reason) => (&mut totals.refused, Some(("was refused", reason))),
            Outcome::Unknown(reason) => {
                (&mut totals.unknown, Some(("may not have arrived", reason)))
            }
        };
        *count += 1;
        if outgoing.request.then.is_some() {
            return self.run_outcome(outgoing, outcome.to_packed().into(), clock, out);
        }
        let destination = outgoing.request.target.destination();
        let words = problem
            .map(|(fate, reason)| format!("what was sent to {destination} {fate}: {reason}"));
        out.logs.extend(words.map(|it| warning(it, clock)));
        Ok(0)
    }

    /// Runs a request's `then` reducer, and keeps the outcome if that fails.
    fn run_outcome(
        &mut self,
        outgoing: Outgoing,
        mut outcome: Bytes,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Worked {
        let sender = Some(outgoing.request.target.destination());
        let (error, work_us) = match self.outcome_call(&outgoing, &outcome) {
            Ok((id, arguments)) => {
                let Finished { result, work_us } = self.with_cause(outgoing.timer_of, |game| {
                    game.run_for(sender, (id, &arguments), clock, out)
                })?;
                match result {
                    Ok(_) => return Ok(work_us),
                    Err(failure) => (failure.message, work_us),
                }
            }
            Err(problem) => (problem, 0),
        };
        reached("world: an outcome's reducer failed");
        if outcome.len() > 2 * MAX_REASON_BYTES && self.outside.outbox.bytes() > MAX_OUTBOX_BYTES {
            let reason = "the service answered, but the outbox had no room to keep the response";
            outcome = <Outcome>::Unknown(reason.into()).to_packed().into();
        }
        let error = shortened(error);
        self.outside_mut().outbox.keep_failed(FailedOutcome {
            outgoing,
            outcome,
            error,
        });
        Ok(work_us)
    }

    /// An upgrade may have changed the reducer since the request was made.
    fn outcome_call(
        &self,
        outgoing: &Outgoing,
        outcome: &[u8],
    ) -> Result<(ReducerId, Vec<u8>), String> {
        let (schema, request) = (self.tables().schema(), &outgoing.request);
        let name = request.then.as_deref().unwrap_or_default();
        let id = schema.triggered(name, Trigger::Outcome)?;
        let parameters = &schema.reducer(id).parameters;
        let is_http = matches!(request.target, Target::Http(_));
        if is_http != (parameters[1].ty == Outcome::<Response>::ty()) {
            return Err(format!("`{name}` takes another kind of outcome"));
        }
        let value = request.value.packed_as(&parameters[0].ty);
        let value = value.map_err(|it| format!("the value does not fit `{name}`: {it}"))?;
        let arguments = [&value[..], outcome].concat();
        reprise_types::row::check(parameters, &arguments).map_err(|it| it.to_string())?;
        Ok((id, arguments))
    }

    #[cold]
    pub(crate) fn obey(
        &mut self,
        order: &Order,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        // The order would spoil the hash that the restore must come to, and its next attempt would erase it.
        if self.check_restoring().is_ok()
            && Features::at(clock.revision).unopened_worlds_take_no_orders
        {
            return Ok(never_runs(
                ErrorCode::Unavailable.because(crate::BEING_RESTORED),
            ));
        }
        if matches!(order, Order::RetryFailed(_))
            && let Err(error) = self.check_running()
        {
            return Ok(never_runs(error));
        }
        match order {
            Order::RetryFailed(numbers) => {
                for &number in numbers.iter().take(MAX_OUTCOMES_PER_INPUT) {
                    if !clock.has_halted()
                        && let Some(failed) = self.outside_mut().outbox.take_failed(number)
                    {
                        self.run_outcome(failed.outgoing, failed.outcome, clock, out)?;
                    }
                }
            }
            Order::DropFailed(numbers) => {
                numbers
                    .iter()
                    .for_each(|&it| _ = self.outside_mut().outbox.take_failed(it));
            }
            order => match self.outside.configured(order) {
                Ok(next) => self.outside = Arc::new(next),
                Err(problem) => return Ok(never_runs(ErrorCode::TooLarge.because(problem))),
            },
        }
        Ok(ran(Ok(()), clock))
    }

    /// A delivery whose reducer fails is not remembered, so the provider's retry runs it again.
    /// By the cluster's steady time, the ids up to `aged_through` have had their days.
    pub(crate) fn take_webhook(
        &mut self,
        (reducer, id, payload): (&str, [u8; 16], &Payload),
        aged_through: Option<Timestamp>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        if let Err(error) = self.check_running() {
            return Ok(never_runs(error));
        }
        if self.outside.deliveries.has(&id) {
            return Ok(ran(Ok(()), clock));
        }
        let reducer = match self.tables().schema().triggered(reducer, Trigger::Webhook) {
            Ok(reducer) => reducer,
            Err(problem) => return Ok(never_runs(ErrorCode::UnknownReducer.because(problem))),
        };
        let aging = match Features::at(clock.revision) {
            it if it.keeps_steady_time => Aging::Steady(aged_through),
            it if it.webhooks_outlast_leaps && self.has_room_for_old_webhooks(clock.revision) => {
                Aging::ByGaps
            }
            _ => Aging::ByWorldTime,
        };
        if !(self.outside_mut().deliveries).make_room(clock.time, aging) {
            let problem = "the world remembers as many recent webhooks as it can";
            return Ok(never_runs(ErrorCode::Overloaded.because(problem)));
        }
        if !self.may_remember_more(clock.revision) {
            let problem = "the world is too full to remember another webhook; delete some rows, or raise its quota";
            return Ok(never_runs(ErrorCode::Overloaded.because(problem)));
        }
        let finished = self.run_for(None, (reducer, &payload.to_packed()), clock, out)?;
        let result = finished.result.map(drop);
        if result.is_ok() {
            self.outside_mut()
                .deliveries
                .add(clock.time, id, clock.revision);
            self.outside_mut().totals.webhooks += 1;
        }
        Ok(ran(result, clock))
    }
}

fn unanswered(receiver: &str) -> Outcome {
    Outcome::Unknown(format!("`{receiver}` was deleted before it answered"))
}

/// What became of a message, by the last receipt of a world that will never run another.
fn final_outcome(
    message: &Outgoing,
    receipt: &Receipt,
    doubtful_through: Option<Timestamp>,
) -> Option<Outcome> {
    let name = &receipt.from.name;
    (message.stream == receipt.stream).then(|| match receipt.outcomes.of(message.number) {
        Some(Outcome::Delivered(())) => Outcome::Delivered(()),
        Some(Outcome::Refused(_)) => {
            Outcome::Refused(format!("`{name}` refused it, and has since been deleted"))
        }
        Some(Outcome::Unknown(_)) => unanswered(name),
        None if Some(message.sent_at) <= doubtful_through => unanswered(name),
        None => Outcome::Refused(format!("`{name}` was deleted before it arrived")),
    })
}

fn ran(result: Result<(), Failure>, clock: &Clock) -> Answer {
    let (position, result) = (clock.position, result.map(|()| Bytes::new()));
    Answer::Ran(reprise_types::Outcome { position, result })
}

fn shortened(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
    reason
}

fn warning(message: String, clock: &Clock) -> LogLine {
    LogLine {
        position: clock.position,
        time: clock.time,
        level: LogLevel::Warn,
        reducer: "(outbox)".into(),
        message,
    }
}
