//! All the worlds' [items](Item) for one peer cross in one message, at the end of the poll.
//!
//! Each world's items and messages keep one order. A frame that holds an item of a world is sent before that world's
//! next message, and an item that would overtake a [chunked message](super::chunking) goes as a message itself.

use reprise_actor::Effect;
use reprise_replication::Item;
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{NodeId, WorldId};
use serde::{Deserialize, Serialize};

use super::Peers;
use crate::limits::PART_BYTES;
use crate::peers::message::{Body, Message};

/// No less than an item takes beside its entries, in practice.
const ITEM_BYTES: usize = 48;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Frame {
    /// That of the sender's node.
    pub life: VoterId,
    pub items: Vec<(WorldId, Item)>,
}

/// The items that wait on one link. They go with the link when it meets another process.
#[derive(Default)]
pub(super) struct UnsentItems {
    items: Vec<(WorldId, Item)>,
    bytes: usize,
}

impl UnsentItems {
    /// Whether they must be sent before this.
    pub(super) fn precede(&self, body: &Body) -> bool {
        match body {
            Body::World(world, _) => self.items.iter().any(|it| it.0 == *world),
            _ => !self.items.is_empty(),
        }
    }
}

impl Peers {
    /// Adds an item to the peer's frame.
    pub(crate) fn send_item(
        &mut self,
        peer: NodeId,
        world: WorldId,
        item: Item,
        effects: &mut Vec<Effect>,
    ) {
        let Some(link) = self.links.get_mut(&peer) else {
            return;
        };
        if link.chunked_messages.waiting_since(world).is_some() {
            reached("node: an item waits behind a large message");
            let message = Message::Replication(item.into_message(self.process.life));
            return self.send(peer, Body::World(world, message), effects);
        }
        let unsent = &mut link.unsent_items;
        unsent.bytes += ITEM_BYTES + item.entries().iter().map(|it| it.data.len()).sum::<usize>();
        unsent.items.push((world, item));
        // It then stays within the size of message that is never cut into parts.
        if unsent.bytes > PART_BYTES / 2 {
            self.send_frame(peer, effects);
        }
    }

    /// Sends each peer its frame, if that holds anything.
    pub(crate) fn send_frames(&mut self, effects: &mut Vec<Effect>) {
        let waiting = (self.links.iter()).filter(|it| !it.1.unsent_items.items.is_empty());
        for peer in Vec::from_iter(waiting.map(|it| *it.0)) {
            self.send_frame(peer, effects);
        }
    }

    pub(super) fn send_frame(&mut self, peer: NodeId, effects: &mut Vec<Effect>) {
        let link = self.links.get_mut(&peer).expect("only a link has items");
        let frame = Frame {
            life: self.process.life,
            items: std::mem::take(&mut link.unsent_items).items,
        };
        self.send(peer, Body::Frame(frame), effects);
    }
}
