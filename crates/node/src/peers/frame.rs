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

#[cfg(test)]
mod tests {
    use reprise_actor::{Now, Tuning};
    use reprise_types::membership::{EntryId, Growth};
    use reprise_types::{Epoch, LogIndex, Moment, Timestamp, wire};
    use reprise_wal::Entry;

    use super::*;
    use crate::limits::CHUNKING_THRESHOLD_BYTES;
    use crate::peers::Link;
    use crate::peers::message::Envelope;

    const PEER: NodeId = NodeId(2);
    const WORLDS: [WorldId; 2] = [WorldId(1), WorldId(2)];

    fn linked() -> Peers {
        let (steady, wall) = (Moment(0), Timestamp(0));
        let process = crate::fixture::rig::process(Tuning::default(), Now { steady, wall });
        let mut peers = Peers::new(process, Vec::new(), steady);
        peers.links.insert(PEER, Link::default());
        peers
    }

    fn entries(bytes: usize) -> Vec<Entry> {
        vec![Entry::sealed(Epoch(1), &vec![0; bytes])]
    }

    /// Only a group can make one, so it is read as it would come from a peer.
    fn append(bytes: usize) -> Item {
        let heading = (0_u32, 1_u64, Epoch(1), None::<Growth>);
        let item = (heading, LogIndex(1), LogIndex(1), Some(entries(bytes)));
        wire::decode(&wire::encode(&item)).unwrap()
    }

    /// The size of each message, and how many items it has.
    fn sent(effects: &[Effect]) -> Vec<(usize, usize)> {
        let measure = |effect: &Effect| {
            let Effect::SendPeer(_, bytes) = effect else {
                panic!("only messages are sent");
            };
            match wire::decode::<Envelope>(bytes).unwrap().body {
                Body::Frame(frame) => (bytes.len(), frame.items.len()),
                _ => (bytes.len(), 0),
            }
        };
        effects.iter().map(measure).collect()
    }

    fn item_counts(effects: &[Effect]) -> Vec<usize> {
        sent(effects).into_iter().map(|it| it.1).collect()
    }

    /// After a primary's word that it has stepped down, its item would make the replica believe in it again.
    #[test]
    fn only_another_worlds_message_overtakes_an_item() {
        let (mut peers, mut effects) = (linked(), Vec::new());
        peers.send_item(PEER, WORLDS[1], append(10), &mut effects);
        for world in WORLDS {
            peers.send(PEER, Body::World(world, Message::Slow), &mut effects);
        }
        peers.send_frames(&mut effects);

        assert_eq!(item_counts(&effects), [0, 1, 0]);
    }

    #[test]
    fn only_another_worlds_item_overtakes_a_message_that_is_cut_into_parts() {
        let (mut peers, mut effects) = (linked(), Vec::new());
        let (after, entries) = (EntryId::default(), entries(CHUNKING_THRESHOLD_BYTES));
        let large = Body::World(WORLDS[0], Message::FetchedEntries { after, entries });
        peers.send(PEER, large, &mut effects);
        for world in WORLDS {
            peers.send_item(PEER, world, append(10), &mut effects);
        }
        peers.send_frames(&mut effects);

        assert_eq!(item_counts(&effects), [1]);
    }

    #[test]
    fn no_frame_is_larger_than_a_part() {
        for bytes in [0, 100, 8 << 10] {
            let (mut peers, mut effects) = (linked(), Vec::new());
            (0..2000)
                .for_each(|it| peers.send_item(PEER, WorldId(it), append(bytes), &mut effects));
            peers.send_frames(&mut effects);

            assert!(sent(&effects).iter().all(|it| it.0 <= PART_BYTES));
            assert_eq!(item_counts(&effects).iter().sum::<usize>(), 2000);
        }
    }
}
