//! Inputs on their way to the log: the primary stamps them, and any other copy forwards them.
//!
//! Nothing here is reliable. Whoever wants an input repeats it until they hear its result.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use reprise_replication::Group;
use reprise_types::input::{Action, Batch, Check, Import, Input, Restoration};
use reprise_types::probe::reached;
use reprise_types::{Moment, WorldId, wire};

use super::message::Message;
use super::turn::Turn;
use crate::limits::{BUSY_ALARM_GAPS, BUSY_BATCH_INPUTS, MAX_WAITING_INPUTS};

#[derive(Default)]
pub(super) struct Intake {
    inputs: VecDeque<Input>,
    checks: Vec<Check>,
    next_batch_at: Moment,
    /// Whether inputs were coming faster than batches, at the last of those.
    is_busy: bool,
}

impl Intake {
    pub(super) fn add(&mut self, inputs: Vec<Input>, checks: Vec<Check>) {
        if self.inputs.len() < MAX_WAITING_INPUTS {
            self.inputs.extend(inputs);
        }
        self.checks.extend(checks);
    }

    pub(super) fn clear(&mut self) {
        self.inputs.clear();
        self.checks.clear();
    }

    fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.checks.is_empty()
    }

    pub(super) fn submit(&mut self, group: &mut Group, turn: &mut Turn<'_>) {
        let Some(primary) = group.primary() else {
            return self.clear();
        };
        let is_handing_over = group.is_primary() && !group.takes_entries();
        if self.is_empty() || is_handing_over || !self.is_due(turn) {
            return;
        }

        while !self.is_empty() {
            let (inputs, checks) = (self.take_batch(turn), std::mem::take(&mut self.checks));
            if !group.is_primary() {
                turn.send(primary, Message::Forward { inputs, checks });
            } else if !group.propose(stamp(inputs, checks, turn)) {
                reached("node: the primary has no room for inputs");
                self.clear();
            }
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

    fn take_batch(&mut self, turn: &Turn<'_>) -> Vec<Input> {
        let tuning = turn.tuning();
        let mut bytes = 0;
        let fitting = self
            .inputs
            .iter()
            .take(tuning.entry_inputs)
            .take_while(|input| {
                let has_room = bytes <= tuning.message_bytes;
                bytes += payload_bytes(input);
                has_room
            });
        let count = fitting.count();
        self.inputs.drain(..count).collect()
    }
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

pub(super) fn stamp(inputs: Vec<Input>, checks: Vec<Check>, turn: &mut Turn<'_>) -> Vec<u8> {
    let batch = Batch {
        time: turn.world_time(),
        seed: turn.host.random.random(),
        inputs,
        checks,
    };
    let mut entry = wire::encode(&batch);
    // It stays in memory until the next snapshot.
    entry.shrink_to_fit();
    entry
}

fn payload_bytes(input: &Input) -> usize {
    match input {
        Input::Call(call) => call.invocation.as_ref().map_or(0, |it| it.arguments.len()),
        Input::Keyed(keyed) => match &keyed.action {
            Action::Invoke(invocation) => invocation.arguments.len(),
            Action::Publish { module, .. } => module.len(),
            Action::SetQuota(_) => 0,
            Action::Restore(Restoration::Begin { module, .. }) => module.len(),
            Action::Restore(
                Restoration::Open { present, .. } | Restoration::OpenPaused { present, .. },
            ) => size_of_val(&present[..]),
            Action::Restore(Restoration::Rows { rows, .. })
            | Action::Import(Import { rows, .. }) => rows.iter().map(|row| row.len()).sum(),
        },
        _ => 0,
    }
}
