//! The large messages that a peer may ask for again before it has had them.
//!
//! Messages cross a link in order, and pings say which has come last. So it is known which are still crossing.

use std::time::Duration;

use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, Moment, NodeId, WorldId};

use super::Peers;
use crate::limits::MAX_UNRECEIPTED_MESSAGES;

/// What a message and its repeats have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InFlightKey {
    /// What an epoch's primary has after this entry.
    Entries(Epoch, LogIndex),
    /// The entries that end here.
    FetchedEntries(EntryId),
    /// This snapshot's manifest.
    Offer(LogIndex),
}

/// Those of one link.
#[derive(Default)]
pub(super) struct InFlightMessages(Vec<InFlightMessage>);

struct InFlightMessage {
    key: (WorldId, InFlightKey),
    sequence: u64,
    sent_at: Moment,
    /// Once it has come or been lost, until when the peer may still be storing it.
    until: Option<Moment>,
}

impl InFlightMessages {
    /// One that is not remembered may be repeated, which does no harm.
    pub(super) fn on_sent(&mut self, key: (WorldId, InFlightKey), sequence: u64, now: Moment) {
        if self.0.len() < MAX_UNRECEIPTED_MESSAGES {
            self.0.push(InFlightMessage {
                key,
                sequence,
                sent_at: now,
                until: None,
            });
        }
    }

    /// Entries are answered only once they are flushed. That is given as long again as they took, up to `most`.
    pub(super) fn on_received(&mut self, sequence: u64, most: Duration, now: Moment) {
        for it in self.0.iter_mut().filter(|it| it.sequence <= sequence) {
            let grace = match it.key.1 {
                InFlightKey::Entries(..) => now.since(it.sent_at).min(most),
                InFlightKey::FetchedEntries(_) | InFlightKey::Offer(_) => Duration::ZERO,
            };
            it.until.get_or_insert(now + grace);
        }
        (self.0).retain(|it| it.until.is_none_or(|until| now < until));
    }
}

impl Peers {
    pub(crate) fn is_crossing(&self, peer: NodeId, key: (WorldId, InFlightKey)) -> bool {
        let link = self.links.get(&peer);
        let is_crossing = link.is_some_and(|link| {
            link.chunked_messages.holds(key) || link.in_flight.0.iter().any(|it| it.key == key)
        });
        if is_crossing {
            reached("node: a message that is under way is not repeated");
        }
        is_crossing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cargo_is_remembered_until_a_later_message_has_come_and_entries_while_they_are_stored() {
        let (mut in_flight, second) = (InFlightMessages::default(), Duration::from_secs(1));
        let (start, index) = (Moment(0), LogIndex(1));
        let kinds = [
            InFlightKey::Entries(Epoch(1), index),
            InFlightKey::Offer(index),
            InFlightKey::FetchedEntries(EntryId::default()),
        ];
        for (sequence, key) in (1..).zip(kinds) {
            in_flight.on_sent((WorldId(1), key), sequence, start);
        }
        let mut left_after = |sequence, seconds| {
            in_flight.on_received(sequence, second, start + second * seconds);
            Vec::from_iter(in_flight.0.iter().map(|it| it.sequence))
        };

        assert_eq!(left_after(0, 60), [1, 2, 3]);
        assert_eq!(left_after(2, 61), [1, 3]);
        assert_eq!(left_after(2, 62), [3]);
        assert!(left_after(9, 62).is_empty());
    }

    #[test]
    fn a_peer_that_owns_up_to_no_cargo_takes_only_so_much_memory() {
        let mut in_flight = InFlightMessages::default();
        for it in 1..100_000 {
            in_flight.on_sent(
                (WorldId(1), InFlightKey::Offer(LogIndex(it))),
                it,
                Moment(0),
            );
        }

        assert_eq!(in_flight.0.len(), MAX_UNRECEIPTED_MESSAGES);
    }
}
