//! A message leaves its world only as the committed log makes it, and only once a second copy has made it too.

use std::collections::BTreeMap;

use reprise_types::input::Input;
use reprise_types::outside::{Message, Parcel, StreamId, Target};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, NodeId, Position};
use reprise_world::World;
use reprise_world::outside::Outgoing;

use super::Promise::Messages;
use super::{Checked, Checker, require};

/// What one history has put in its outbox.
#[derive(Default)]
pub(crate) struct SentMessages {
    by_number: BTreeMap<(StreamId, u64), Sent>,
    /// How far each node's copy has come with the right hashes.
    right_through: BTreeMap<NodeId, Position>,
}

struct Sent {
    message: Message,
    entry: LogIndex,
    position: Position,
}

impl SentMessages {
    /// Notes the messages that an input of this entry has added. A restore adds them out of order.
    pub(super) fn note_input(&mut self, entry: LogIndex, replay: &World) {
        let (outbox, position) = (&replay.outside().outbox, replay.position());
        for (name, queue) in outbox.queues() {
            let is_known = |it: &Outgoing| self.by_number.contains_key(&(it.stream, it.number));
            if outbox.get(name, queue.last).is_some_and(is_known) {
                continue;
            }
            for it in outbox.after(name, 0) {
                let Target::World { reducer, .. } = &it.request.target else {
                    break;
                };
                let sent = || Sent {
                    message: Message {
                        number: it.number,
                        sent_at: it.sent_at,
                        reducer: reducer.clone(),
                        value: it.request.value.clone(),
                    },
                    entry,
                    position,
                };
                (self.by_number.entry((it.stream, it.number))).or_insert_with(sent);
            }
        }
    }

    pub(crate) fn note_right_copy(&mut self, node: NodeId, position: Position) {
        let through = self.right_through.entry(node).or_default();
        *through = position.max(*through);
    }
}

/// A world has taken messages from this input. Only those of a sender that it does not accept may have come empty.
pub(super) fn check_arrival(input: &Input, receiver: &World) -> Checked {
    if let Input::Outside(input) = input
        && let Some(parcel) = input.parcel()
    {
        let name = &parcel.from.name;
        require!(
            Messages,
            *parcel != parcel.emptied() || !receiver.outside().accepts(&parcel.from),
            "a message of {name}, which is accepted, is refused as a stranger's"
        );
    }
    Ok(())
}

impl Checker {
    /// A node hands a parcel on, to a peer or to another of its own worlds.
    pub(crate) fn parcel_leaves(&self, node: NodeId, parcel: &Parcel) -> Checked {
        let (world, name) = (parcel.from.id, &parcel.from.name);
        if self.ledger.is_forfeit(world) {
            return Ok(());
        }
        let all = &self.history(world)?.sent;
        for message in &parcel.messages {
            let number = message.number;
            let sent = all.by_number.get(&(parcel.stream, number));
            let Some(sent) = sent.filter(|it| it.message == *message) else {
                return Err(Messages.broken(format!(
                    "node {node} sends a message {number} that the log of {name} does not make"
                )));
            };
            let mut others = all.right_through.iter().filter(|it| *it.0 != node);
            require!(
                Messages,
                others.any(|it| *it.1 >= sent.position)
                    || self.ledger.has_been_lone_since(world, sent.entry),
                "node {node} sends message {number} of {name} before a second copy has made it"
            );
        }
        reached("sim: a parcel is compared with its sender's log");
        Ok(())
    }
}
