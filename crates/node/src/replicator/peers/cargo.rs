//! The large messages that a peer may ask for again before it has had them.
//!
//! Messages cross a link in order, and pings say which has come last. So it is known which are still crossing.

use std::time::Duration;

use reprise_actor::Effect;
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, Moment, NodeId, WorldId};

use super::Peers;
use crate::limits::LARGE_MESSAGE_BYTES;
use crate::replicator::message::{Body, Message};

/// What a message and its repeats have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::replicator) enum Cargo {
    /// What an epoch's primary has after this entry.
    Entries(Epoch, LogIndex),
    /// The entries that end here.
    Recalled(EntryId),
    /// This snapshot's manifest.
    Offer(LogIndex),
}

/// Those of one link.
#[derive(Default)]
pub(super) struct Cargoes(Vec<Shipment>);

struct Shipment {
    cargo: (WorldId, Cargo),
    sequence: u64,
    sent_at: Moment,
    /// Once it has come or been lost, until when the peer may still be storing it.
    until: Option<Moment>,
}

impl Cargoes {
    /// Entries are answered only once they are flushed. That is given as long again as they took, up to `most`.
    pub(super) fn on_received(&mut self, sequence: u64, most: Duration, now: Moment) {
        for it in self.0.iter_mut().filter(|it| it.sequence <= sequence) {
            let grace = match it.cargo.1 {
                Cargo::Entries(..) => now.since(it.sent_at).min(most),
                Cargo::Recalled(_) | Cargo::Offer(_) => Duration::ZERO,
            };
            it.until.get_or_insert(now + grace);
        }
        (self.0).retain(|it| it.until.is_none_or(|until| now < until));
    }
}

impl Peers {
    pub(in crate::replicator) fn is_crossing(&self, peer: NodeId, cargo: (WorldId, Cargo)) -> bool {
        let link = self.links.get(&peer);
        let is_crossing =
            link.is_some_and(|link| link.cargoes.0.iter().any(|it| it.cargo == cargo));
        if is_crossing {
            reached("node: a message that is under way is not repeated");
        }
        is_crossing
    }

    /// Sends a message, and remembers it if it is large.
    pub(in crate::replicator) fn send_cargo(
        &mut self,
        peer: NodeId,
        (cargo, message): ((WorldId, Cargo), Message),
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let earlier = effects.len();
        self.send(peer, Body::World(cargo.0, message), effects);
        if matches!(effects.get(earlier), Some(Effect::SendPeer(_, it)) if it.len() > LARGE_MESSAGE_BYTES)
            && let Some(link) = self.links.get_mut(&peer)
        {
            link.cargoes.0.push(Shipment {
                cargo,
                sequence: link.sent,
                sent_at: now,
                until: None,
            });
        }
    }
}
