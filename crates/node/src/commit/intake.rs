//! Inputs on their way to the log: the primary schedules and stamps them, and any other copy
//! forwards them.
//!
//! Nothing here is reliable. Whoever wants an input repeats it until they hear its result.
//! But a publish is repeated seldom, and a few fill the primary's room, so large inputs wait for theirs.
//! And the repeat of a large input goes no further while an earlier copy is [`UnderWay`].

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use reprise_actor::{Progress, Proposal, Tuning};
use reprise_replication::Group;
use reprise_types::input::{Batch, Check, Input};
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId, WorldId, wire};

use super::delivery::Delivery;
use super::held::Held;
use super::scheduling::{Ready, Scheduling};
use super::under_way::{Mark, UnderWay};
use crate::commit::scheduler::Grant;
use crate::limits::{
    BUSY_ALARM_GAPS, BUSY_BATCH_INPUTS, CALL_ENVELOPE_BYTES, LARGE_INPUT_BYTES,
    MAX_ENTRY_BUDGETS_US, MAX_WAITING_INPUTS,
};
use crate::peers::message::Message;
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(crate) struct Intake {
    inputs: VecDeque<Proposal>,
    checks: Vec<Check>,
    held: Held,
    pub(crate) under_way: UnderWay,
    /// `None` unless this copy is the primary.
    scheduling: Option<Scheduling>,
    next_batch_at: Moment,
    /// Whether inputs were coming faster than batches, at the last of those.
    is_busy: bool,
}

impl Intake {
    pub(crate) fn add(&mut self, inputs: Vec<Proposal>, checks: Vec<Check>) {
        if self.inputs.len() < MAX_WAITING_INPUTS {
            self.inputs.extend(inputs);
        }
        self.checks.extend(checks);
    }

    pub(crate) fn clear(&mut self) {
        self.inputs.clear();
        self.checks.clear();
        self.held.clear();
        self.scheduling = None;
    }

    fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.checks.is_empty()
    }

    pub(crate) fn on_executed(&mut self, progress: &Progress, turn: &Turn<'_>) {
        if let Some(scheduling) = &mut self.scheduling {
            scheduling.on_executed(progress, turn.now());
        }
    }

    pub(crate) fn submit(&mut self, group: &mut Group, delivery: &Delivery, turn: &mut Turn<'_>) {
        (self.under_way).review(group.epoch(), delivery.progress().index, turn.now());
        let Some(primary) = group.primary() else {
            return self.clear();
        };
        self.pass_on(primary, group, delivery, turn);
        if !group.is_primary() {
            self.under_way.ask(primary, turn);
        } else if self.inputs.is_empty() {
            self.under_way.answer(group.last_index(), turn);
        }
    }

    fn pass_on(
        &mut self,
        primary: NodeId,
        group: &mut Group,
        delivery: &Delivery,
        turn: &mut Turn<'_>,
    ) {
        (self.scheduling).take_if(|it| !group.is_primary() || it.epoch != group.epoch());
        if self.scheduling.is_none() {
            self.held.clear();
        }
        let is_handing_over = group.is_primary() && !group.takes_entries();
        let is_idle = self.is_empty()
            && self.held.is_empty()
            && self
                .scheduling
                .as_ref()
                .is_none_or(|it| it.scheduler.is_idle());
        if is_idle || is_handing_over || !self.is_due(turn) {
            return;
        }

        self.under_way.drop_repeats(&mut self.inputs);
        if group.is_primary() {
            return self.log(group, delivery, turn);
        }
        let marks = self.inputs.iter().filter_map(|it| Mark::of(&it.input));
        marks.for_each(|mark| self.under_way.on_forwarded(mark));
        while !self.is_empty() {
            let count = batch_length(self.inputs.iter().map(|it| &it.input), turn.tuning());
            let inputs = self.inputs.drain(..count).collect();
            let checks = std::mem::take(&mut self.checks);
            turn.send(primary, Message::Forward { inputs, checks });
        }
    }

    fn log(&mut self, group: &mut Group, delivery: &Delivery, turn: &mut Turn<'_>) {
        let scheduling =
            (self.scheduling).get_or_insert_with(|| Scheduling::new(group.epoch(), turn));
        let mut ready = VecDeque::<Ready>::new();
        self.held.expire(turn.tuning(), turn.now());
        for input in self.inputs.drain(..) {
            let bytes = payload_bytes(&input.input).saturating_sub(CALL_ENVELOPE_BYTES);
            // A parting is repeated only so often, so it must not be lost to its account's flood.
            let is_parting =
                |it: &Proposal| matches!(it.input, Input::Detach { .. } | Input::Abandon(_));
            let unscheduled = match input.payer {
                Some(payer) => {
                    let mark = Mark::of(&input.input);
                    let dropped = scheduling.add(input, payer, bytes, turn.now());
                    if let Some(mark) = mark.filter(|_| dropped.is_none()) {
                        self.under_way.on_scheduled(mark, turn);
                    }
                    dropped.filter(is_parting)
                }
                None if bytes > LARGE_INPUT_BYTES => {
                    self.held.add(input, turn.now());
                    None
                }
                None => Some(input),
            };
            ready.extend(unscheduled.map(|input| (input, None)));
        }
        scheduling.decide(&mut ready, delivery, turn);

        let mut has_room = true;
        loop {
            if ready.is_empty() {
                // The entry's head is allowed for, generously.
                let fits = |bytes| has_room && group.has_room_for(bytes + LARGE_INPUT_BYTES);
                ready.extend(self.held.take_if(fits).map(|input| (input, None)));
            }
            if ready.is_empty() && self.checks.is_empty() {
                break;
            }
            let count = batch_length(within_budget(&ready), turn.tuning());
            let marks = Vec::from_iter(ready.range(..count).filter_map(|it| Mark::of(&it.0.input)));
            let (inputs, grants) = scheduling.encode(ready.drain(..count), turn);
            let checks = std::mem::take(&mut self.checks);
            let entry = stamp_encoded((grants.len(), &inputs), checks, turn);
            has_room = has_room && group.propose(entry);
            scheduling.on_proposed(grants, has_room.then(|| group.last_index()), turn.now());
            for mark in marks {
                self.under_way.on_proposed(mark, group.last_index());
            }
        }
        if !has_room || !self.held.is_empty() {
            reached("node: the primary has no room for inputs");
            turn.wake_after(turn.tuning().peer_retry);
        }
    }

    /// Whether the gap since the last batch has passed. If so, the next gap begins.
    ///
    /// A timer costs more than a message. A busy world is woken all the time in any case, so its
    /// alarm is set late, and rings only when it has stopped being busy.
    fn is_due(&mut self, turn: &mut Turn<'_>) -> bool {
        let (now, gap) = (turn.now(), entry_gap(turn));
        if now < self.next_batch_at {
            let slack = gap * if self.is_busy { BUSY_ALARM_GAPS } else { 0 };
            turn.wake_after(self.next_batch_at.since(now) + slack);
            return false;
        }
        self.is_busy = self.inputs.len() >= BUSY_BATCH_INPUTS && now < self.next_batch_at + gap * 2;
        self.next_batch_at = now + gap;
        true
    }
}

/// How many of these fit in one entry or message. The first always does.
///
/// An entry that there is no room for is dropped whole, so large inputs must not share one.
fn batch_length<'a>(inputs: impl Iterator<Item = &'a Input>, tuning: &Tuning) -> usize {
    let (most, mut bytes) = (tuning.message_bytes.min(tuning.uncommitted_bytes / 2), 0);
    let fitting = inputs.take(tuning.entry_inputs).take_while(|input| {
        let is_first = bytes == 0;
        bytes += payload_bytes(input);
        is_first || bytes <= most
    });
    fitting.count()
}

/// The first of these, as far as their budgets may share an entry. That bounds an executor's turn.
fn within_budget(ready: &VecDeque<Ready>) -> impl Iterator<Item = &Input> {
    let mut budgets_us = 0;
    ready.iter().map_while(move |(proposal, grant)| {
        let has_room = budgets_us < MAX_ENTRY_BUDGETS_US;
        budgets_us += grant.as_ref().map_or(0, Grant::budget_us);
        has_room.then_some(&proposal.input)
    })
}

/// Each of the directory's entries goes to every node. Spacing them by as much keeps what its primary
/// sends in a second the same in a fleet of any size.
fn entry_gap(turn: &Turn<'_>) -> Duration {
    match turn.world {
        WorldId::DIRECTORY => {
            turn.tuning().entry_gap * turn.host.peers.linked().len().max(1) as u32
        }
        _ => turn.tuning().entry_gap,
    }
}

pub(crate) fn stamp(inputs: Vec<Input>, checks: Vec<Check>, turn: &mut Turn<'_>) -> Vec<u8> {
    let mut encoded = Vec::new();
    inputs.iter().for_each(|it| wire::write(&mut encoded, it));
    stamp_encoded((inputs.len(), &encoded), checks, turn)
}

/// The same, for so many inputs that have been encoded end to end.
fn stamp_encoded(
    (count, inputs): (usize, &[u8]),
    checks: Vec<Check>,
    turn: &mut Turn<'_>,
) -> Vec<u8> {
    let head = Batch {
        time: turn.world_time(),
        seed: turn.host.random.random(),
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

fn payload_bytes(input: &Input) -> usize {
    wire::Size::of(input).bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_share_an_entry_only_while_it_is_at_most_half_of_the_primarys_room() {
        let input = Input::Served(u64::MAX);
        let sharing = |room_for: usize| {
            let tuning = Tuning {
                uncommitted_bytes: room_for * payload_bytes(&input),
                ..Tuning::default()
            };
            batch_length([&input; 10].into_iter(), &tuning)
        };

        assert_eq!([1, 3, 4, 9, 100].map(sharing), [1, 1, 2, 4, 10]);
    }
}
