//! Inputs on their way to the log: the primary stamps them, and any other copy forwards them.
//!
//! Nothing here is reliable. Whoever wants an input repeats it until they hear its result.

use std::collections::VecDeque;

use rand::Rng;
use reprise_types::input::{Action, Batch, Input};
use reprise_types::probe::reached;
use reprise_types::{Moment, wire};

use super::group::Group;
use super::message::Message;
use super::turn::Turn;
use crate::limits::MAX_WAITING_INPUTS;

#[derive(Default)]
pub(super) struct Intake {
    inputs: VecDeque<Input>,
    next_batch_at: Moment,
}

impl Intake {
    pub(super) fn add(&mut self, inputs: Vec<Input>) {
        if self.inputs.len() < MAX_WAITING_INPUTS {
            self.inputs.extend(inputs);
        }
    }

    pub(super) fn clear(&mut self) {
        self.inputs.clear();
    }

    pub(super) fn submit(&mut self, group: &mut Group, turn: &mut Turn<'_>) {
        let Some(primary) = group.primary() else {
            return self.clear();
        };
        let is_handing_over = group.is_primary() && !group.takes_entries();
        if self.inputs.is_empty() || is_handing_over || !turn.has_come(self.next_batch_at) {
            return;
        }
        self.next_batch_at = turn.now() + turn.tuning().entry_gap;

        while !self.inputs.is_empty() {
            let inputs = self.take_batch(turn);
            if !group.is_primary() {
                turn.send(primary, Message::Forward(inputs));
            } else if !group.propose(stamp(inputs, turn)) {
                reached("node: the primary has no room for inputs");
                self.clear();
            }
        }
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

pub(super) fn stamp(inputs: Vec<Input>, turn: &mut Turn<'_>) -> Vec<u8> {
    let batch = Batch {
        time: turn.agreed_time(),
        seed: turn.host.random.random(),
        inputs,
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
        },
        _ => 0,
    }
}
