//! Inputs on their way to the log: the primary schedules and stamps them, and any other copy
//! forwards them.
//!
//! Nothing here is reliable. Whoever wants an input repeats it until they hear its result.
//! But a publish is repeated seldom, and a few fill the primary's room, so large inputs wait for theirs.
//! And the repeat of a large input goes no further while an earlier copy is [`InFlightInputs`].

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use reprise_actor::{Progress, Proposal, Tuning};
use reprise_replication::Group;
use reprise_types::input::{Batch, Check, Input};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, NodeId, WorldId, wire};

use super::company::Company;
use super::deferred_inputs::DeferredInputs;
use super::delivery::Delivery;
use super::in_flight_inputs::InFlightInputs;
use super::issued_tokens::UncheckedInputs;
use super::pace::Pace;
use super::scheduling::{Ready, Scheduling};
use super::verdicts::Verdicts;
use crate::commit::scheduler::Grant;
use crate::host::context::Context;
use crate::limits::{
    CALL_ENVELOPE_BYTES, FULL_BATCH_INPUTS, LARGE_INPUT_BYTES, MAX_ENTRY_BUDGETS_US,
    MAX_WAITING_INPUTS,
};
use crate::peers::message::Message;
use crate::peers::reports::Mark;

#[derive(Default)]
pub(crate) struct Intake {
    inputs: VecDeque<Proposal>,
    checks: Vec<Check>,
    unchecked: UncheckedInputs,
    deferred: DeferredInputs,
    pub(crate) in_flight: InFlightInputs,
    /// Whether `inputs` has a batch that is to be followed.
    has_batch: bool,
    /// `None` unless this copy is the primary.
    scheduling: Option<Scheduling>,
    pace: Pace,
    pub(super) company: Company,
    /// Only the directory's primary has any.
    verdicts: Option<Box<Verdicts>>,
}

impl Intake {
    pub(crate) fn add(&mut self, inputs: Vec<Proposal>, checks: Vec<Check>) {
        if self.inputs.len() < MAX_WAITING_INPUTS {
            self.inputs.extend(inputs);
        }
        self.checks.extend(checks);
    }

    /// Follows the inputs that are here now, until this copy has run them or they are known to be lost.
    pub(crate) fn follow_inputs(&mut self) {
        self.has_batch = self.has_inputs();
    }

    pub(crate) fn is_following(&self) -> bool {
        self.has_batch || self.in_flight.has_batch()
    }

    pub(crate) fn clear(&mut self) {
        self.has_batch = false;
        self.inputs.clear();
        self.checks.clear();
        self.unchecked.clear();
        self.deferred.clear();
        self.scheduling = None;
        self.verdicts = None;
    }

    pub(crate) fn has_inputs(&self) -> bool {
        !self.inputs.is_empty()
    }

    fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.checks.is_empty()
    }

    /// Whether nothing here would go further because an entry has run.
    pub(crate) fn awaits_no_entry(&self) -> bool {
        self.inputs.is_empty()
            && self.unchecked.is_empty()
            && self.deferred.is_empty()
            && self.in_flight.is_empty()
            && (self.scheduling.as_ref()).is_none_or(|it| it.scheduler.is_empty())
    }

    pub(crate) fn on_executed(&mut self, progress: &Progress, context: &Context<'_>) {
        if let Some(scheduling) = &mut self.scheduling {
            scheduling.on_executed(progress, context.now());
        }
    }

    pub(crate) fn on_standing_wait(&mut self, wait: Duration, now: Moment) {
        if let Some(scheduling) = &mut self.scheduling {
            scheduling.scheduler.on_standing_wait(wait, now);
        }
    }

    pub(crate) fn set_has_laggard(&mut self, has_laggard: bool) {
        if let Some(scheduling) = &mut self.scheduling {
            scheduling.scheduler.has_laggard = has_laggard;
        }
    }

    pub(crate) fn submit(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        self.submit_behind(None, group, delivery, context);
    }

    /// Whether the primary would log some inputs now, so that a tick could ride with them.
    pub(super) fn has_due_inputs(&self, context: &Context<'_>) -> bool {
        self.has_inputs() && self.gap_ends_at(context) <= context.now()
    }

    fn gap_ends_at(&self, context: &Context<'_>) -> Moment {
        match self.inputs.len() < FULL_BATCH_INPUTS {
            true => self.company.gap_ends_at(context),
            false => Moment(0),
        }
    }

    /// With a tick, all that is waiting is logged at once, behind it. Returns the entry that begins with the tick.
    pub(super) fn submit_behind(
        &mut self,
        tick: Option<Input>,
        group: &mut Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> Option<LogIndex> {
        (self.in_flight).review(group.epoch(), delivery.progress().index, context);
        let Some(primary) = group.primary() else {
            self.clear();
            return None;
        };
        let mut entry = None;
        if self.is_ready(tick.is_some(), group, delivery, context) {
            self.company.on_batch(context.now());
            self.in_flight.drop_repeats(&mut self.inputs);
            match group.is_primary() {
                true => entry = self.log(tick, group, delivery, context),
                false => self.forward(primary, context),
            }
        }
        if self.has_batch && self.inputs.is_empty() {
            self.has_batch = false;
            (self.in_flight).on_batch(group.is_primary().then(|| group.last_index()));
            // If the primary had no room for it, no event will follow.
            context.again();
        }
        let last = group.is_primary().then(|| group.last_index());
        if self.inputs.is_empty() && self.in_flight.on_drained(last) {
            context.again();
        }
        if !group.is_primary() {
            self.in_flight.ask(primary, context);
        } else if self.inputs.is_empty() {
            self.in_flight.answer(group.last_index(), context);
        }
        entry
    }

    /// Whether to make a batch now.
    fn is_ready(
        &mut self,
        has_tick: bool,
        group: &Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> bool {
        (self.scheduling).take_if(|it| !group.is_primary() || it.epoch != group.epoch());
        if self.scheduling.is_none() {
            self.unchecked.clear();
            self.deferred.clear();
        }
        if !self.unchecked.is_empty() {
            self.unchecked.release(&mut self.inputs, context);
        }
        if group.is_primary() && !group.takes_entries() {
            return false;
        }
        if has_tick {
            return true;
        }
        let has_work = self.has_inputs()
            || !self.deferred.is_empty()
            || (self.scheduling.as_ref()).is_some_and(|it| !it.scheduler.is_idle());
        if !has_work && self.checks.is_empty() {
            return false;
        }
        if context.world == WorldId::DIRECTORY && group.is_primary() {
            let verdicts = self.verdicts.get_or_insert_default();
            if !has_work && verdicts.may_wait(&self.checks, &delivery.progress().checks, context) {
                return false;
            }
        }
        if self.company.is_sought(group, delivery.progress(), context) {
            let do_checks_wait =
                self.checks.is_empty() || self.company.is_awaited_by(&self.checks, context);
            if do_checks_wait && !has_work {
                return false;
            }
            // The scheduler's own queue has waited already, and must keep the thread fed.
            let is_only_inputs = self
                .scheduling
                .as_ref()
                .is_none_or(|it| it.scheduler.is_idle());
            if do_checks_wait && is_only_inputs && !context.has_come(self.gap_ends_at(context)) {
                reached("node: calls wait for each other on a node under pressure");
                return false;
            }
        }
        self.is_due(group, context)
    }

    fn forward(&mut self, primary: NodeId, context: &mut Context<'_>) {
        let marks = self.inputs.iter().filter_map(Mark::of);
        marks.for_each(|mark| self.in_flight.on_forwarded(mark));
        while !self.is_empty() {
            let count = batch_length(self.inputs.iter(), context.tuning());
            let inputs = self.inputs.drain(..count).collect();
            let checks = std::mem::take(&mut self.checks);
            context.send(primary, Message::Forward { inputs, checks });
        }
    }

    /// Returns the first entry that it has made, unless there was no room for that.
    fn log(
        &mut self,
        tick: Option<Input>,
        group: &mut Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> Option<LogIndex> {
        let scheduling =
            (self.scheduling).get_or_insert_with(|| Scheduling::new(group.epoch(), context));
        let mut ready = VecDeque::<Ready>::with_capacity(self.inputs.len() + 1);
        ready.extend(tick.map(|it| (it.into(), None)));
        self.deferred.expire(context.tuning(), context.now());
        for input in self.inputs.drain(..) {
            let Some(input) = self.unchecked.check(input, context) else {
                continue;
            };
            let bytes = input.encoded_bytes().saturating_sub(CALL_ENVELOPE_BYTES);
            // A parting is repeated only so often, so it must not be lost to its account's flood.
            let is_parting = |it: &Proposal| {
                matches!(it.decoded(), Some(Input::Detach { .. } | Input::Abandon(_)))
            };
            let unscheduled = match input.payer {
                Some(payer) => {
                    let mark = Mark::of(&input);
                    let dropped = scheduling.add(input, payer, bytes, context.now());
                    if let Some(mark) = mark.filter(|_| dropped.is_none()) {
                        self.in_flight.on_scheduled(mark, context);
                    }
                    dropped.filter(is_parting)
                }
                None if bytes > LARGE_INPUT_BYTES => {
                    self.deferred.add(input, context.now());
                    None
                }
                None => Some(input),
            };
            ready.extend(unscheduled.map(|input| (input, None)));
        }
        scheduling.decide(&mut ready, delivery, context);

        if let Some(verdicts) = &mut self.verdicts {
            verdicts.on_logged(&self.checks, &delivery.progress().checks);
        }
        let (mut has_room, mut first) = (true, None);
        loop {
            if ready.is_empty() {
                // The entry's head is allowed for, generously.
                let fits = |bytes| has_room && group.has_room_for(bytes + LARGE_INPUT_BYTES);
                ready.extend(self.deferred.take_if(fits).map(|input| (input, None)));
            }
            if ready.is_empty() && self.checks.is_empty() {
                break;
            }
            let count = batch_length(within_budget(&ready), context.tuning());
            let marks = Vec::from_iter(ready.range(..count).filter_map(|it| Mark::of(&it.0)));
            let (inputs, grants) = scheduling.encode(ready.drain(..count), context);
            let checks = std::mem::take(&mut self.checks);
            let entry = stamp_encoded((grants.len(), &inputs), checks, context);
            has_room = has_room && group.propose(entry);
            first = first.or(has_room.then(|| group.last_index()));
            scheduling.on_proposed(grants, has_room.then(|| group.last_index()), context.now());
            for mark in marks {
                self.in_flight.on_proposed(mark, group.last_index());
            }
        }
        if !has_room || !self.deferred.is_empty() {
            reached("node: the primary has no room for inputs");
            context.wake_after(context.tuning().peer_retry);
        }
        first
    }

    /// Whether the gap since the last batch has passed. If so, the next gap begins.
    fn is_due(&mut self, group: &Group, context: &mut Context<'_>) -> bool {
        let (waiting, gap) = (self.inputs.len(), entry_gap(group, context));
        let begun = self.pace.begin_batch(waiting, gap, context.now());
        begun.map_err(|wait| context.wake_after(wait)).is_ok()
    }
}

/// How many of these fit in one entry or message. The first always does.
///
/// An entry that there is no room for is dropped whole, so large inputs must not share one.
fn batch_length<'a>(inputs: impl Iterator<Item = &'a Proposal>, tuning: &Tuning) -> usize {
    let (most, mut bytes) = (tuning.message_bytes.min(tuning.uncommitted_bytes / 2), 0);
    let fitting = inputs.take(tuning.entry_inputs).take_while(|input| {
        let is_first = bytes == 0;
        bytes += input.encoded_bytes();
        is_first || bytes <= most
    });
    fitting.count()
}

/// The first of these, as far as their budgets may share an entry. That bounds an executor's turn.
fn within_budget(ready: &VecDeque<Ready>) -> impl Iterator<Item = &Proposal> {
    let mut budgets_us = 0;
    ready.iter().map_while(move |(proposal, grant)| {
        let has_room = budgets_us < MAX_ENTRY_BUDGETS_US;
        budgets_us += grant.as_ref().map_or(0, Grant::budget_us);
        has_room.then_some(proposal)
    })
}

/// Each of the directory's entries goes to every node. Spacing them by as much keeps what its primary
/// sends in a second the same in a fleet of any size.
fn entry_gap(group: &Group, context: &Context<'_>) -> Duration {
    match context.world {
        WorldId::DIRECTORY if group.is_primary() => {
            context.tuning().entry_gap * context.host.peers.linked().len().max(1) as u32
        }
        _ => context.tuning().entry_gap,
    }
}

pub(crate) fn stamp(inputs: Vec<Input>, checks: Vec<Check>, context: &mut Context<'_>) -> Vec<u8> {
    let mut encoded = Vec::new();
    inputs.iter().for_each(|it| wire::write(&mut encoded, it));
    stamp_encoded((inputs.len(), &encoded), checks, context)
}

/// The same, for so many inputs that have been encoded end to end.
fn stamp_encoded(
    (count, inputs): (usize, &[u8]),
    checks: Vec<Check>,
    context: &mut Context<'_>,
) -> Vec<u8> {
    let head = Batch {
        time: context.world_time(),
        seed: context.shard.random.random(),
        inputs: Vec::new(),
        checks,
    };
    let mut entry = wire::encode(&head);
    // A batch ends with its inputs, so that was their count.
    entry.pop();
    wire::write(&mut entry, &count);
    entry.extend_from_slice(inputs);
    entry
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_share_an_entry_only_while_it_is_at_most_half_of_the_primarys_room() {
        let input = Proposal::from(Input::Served(u64::MAX));
        let sharing = |room_for: usize| {
            let tuning = Tuning {
                uncommitted_bytes: room_for * input.encoded_bytes(),
                ..Tuning::default()
            };
            batch_length([&input; 10].into_iter(), &tuning)
        };

        assert_eq!([1, 3, 4, 9, 100].map(sharing), [1, 1, 2, 4, 10]);
    }
}
