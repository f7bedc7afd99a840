//! Sending a message: at once, as a chunked message, or not at all.

use reprise_actor::Effect;
use reprise_types::{Features, Moment, NodeId};

use super::chunking::ChunkedMessage;
use super::{InFlightKey, Peers};
use crate::limits::LARGE_MESSAGE_BYTES;
use crate::peers::message::{Body, Message};

impl Peers {
    /// Sends a message, or drops it if the peer is out of reach.
    pub(crate) fn send(&mut self, peer: NodeId, body: Body, effects: &mut Vec<Effect>) {
        self.send_keyed(peer, (None, body), self.last_awake, effects);
    }

    /// The same, and remembers that it carries this, if it is large.
    pub(crate) fn send_keyed(
        &mut self,
        peer: NodeId,
        (key, body): (Option<InFlightKey>, Body),
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let Some(link) = self.links.get_mut(&peer) else {
            return;
        };
        if link.unsent_items.precede(&body) {
            self.send_frame(peer, effects);
            return self.send_keyed(peer, (key, body), now, effects);
        }
        self.sent += 1;
        let world = match body {
            Body::World(world, _) => Some(world),
            _ => None,
        };
        if link.down_since.is_some() {
            link.sent = self.sent;
            return world
                .into_iter()
                .for_each(|it| link.chunked_messages.on_dropped(it));
        }
        // A transfer paces itself, and a confined reader's messages are screened whole.
        let may_be_cut = !matches!(body, Body::World(_, Message::Snapshot(_)))
            && !self.process.config.auth.is_confined();
        let previous = link.sent;
        let mut bytes = link.seal(&self.process, self.founding, self.sent, body);
        let key = key.filter(|_| bytes.len() > LARGE_MESSAGE_BYTES);

        let revision = (link.health.revision).min(self.process.config.machine.revision);
        let mut carrier = None;
        if let Some(boot) = link.boot
            && may_be_cut
            && Features::at(revision).modules_cross_once
            && let Some((abridged, first)) = self.modules.abridge((&bytes, self.sent), (peer, boot))
        {
            link.sent = previous;
            bytes = link.seal(
                &self.process,
                self.founding,
                self.sent,
                Body::Abridged(abridged),
            );
            carrier = first.filter(|&it| link.chunked_messages.is_waiting(it));
        }

        let is_chunked = |&world: &_| {
            carrier.is_some()
                || link.chunked_messages.waiting_since(world).is_some()
                || (may_be_cut && !link.chunked_messages.admit_whole(self.sent, bytes.len()))
        };
        let Some(world) = world.filter(is_chunked) else {
            if let Some(key) = world.zip(key) {
                link.in_flight.on_sent(key, self.sent, now);
            }
            return effects.push(Effect::SendPeer(peer, bytes));
        };
        let chunked = ChunkedMessage {
            number: self.sent,
            bytes: bytes.into(),
            key,
            since: now,
        };
        match link.chunked_messages.add(world, chunked) {
            true => {
                link.sent = previous;
                (link.chunked_messages.followers).extend(carrier.map(|it| (self.sent, it)));
            }
            false => link.chunked_messages.on_dropped(world),
        }
    }

    /// The sequence of the last message, to any peer.
    pub(crate) fn last_sent(&self) -> u64 {
        self.sent
    }

    /// Sends the parts that it is time for. They outlast a brief silence, as a connection's queue does.
    pub(crate) fn send_parts(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        for (peer, boot, hash) in std::mem::take(&mut self.modules.owed) {
            if self
                .links
                .get(&peer)
                .is_some_and(|it| it.boot == Some(boot))
            {
                self.send(peer, Body::LacksModule(hash), effects);
            }
        }
        let timeout = self.process.config.tuning.request_timeout;
        for (&peer, link) in &mut self.links {
            if let Some(since) = link.down_since {
                if (!link.is_connection_known || now >= since + timeout)
                    && link.chunked_messages.abandon()
                {
                    self.sent += 1;
                    link.sent = self.sent;
                }
                continue;
            }
            while let Some(next) = link.chunked_messages.next(self.sent + 1, now) {
                self.sent += 1;
                let bytes = link.seal(
                    &self.process,
                    self.founding,
                    self.sent,
                    Body::Part(next.part),
                );
                effects.push(Effect::SendPeer(peer, bytes));
                if let Some(key) = next.key {
                    link.in_flight.on_sent(key, self.sent, now);
                }
                self.sent += u64::from(next.precedes_gap);
                link.sent = self.sent;
            }
        }
    }
}
