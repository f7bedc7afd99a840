//! The memory that requests take beyond their bodies. A few bytes can ask for a long rule to be planned,
//! a wide type to be copied, or many fields to be filled in.

use std::collections::BTreeMap;

use reprise_actor::{RequestKind, Ticket};
use reprise_types::{Error, ErrorCode, Identity, WorldId};

use super::PendingRequest;
use crate::Gateway;
use crate::limits::{MAX_LARGE_REQUEST_BYTES, SMALL_REQUEST_BYTES};

/// What the large requests have taken. Those that have ended are looked for when there is no room.
#[derive(Default)]
pub(crate) struct RequestPool {
    taken: BTreeMap<Ticket, (ShareKey, usize)>,
    held: BTreeMap<ShareKey, usize>,
    total: usize,
}

/// Those who share a part of it. A guest can keep queries waiting at will, which must cost no one a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ShareKey {
    Readers(WorldId),
    Callers(WorldId),
    Administrator(Identity),
}

impl RequestPool {
    /// A party may take more while it holds less than is free.
    fn take(
        &mut self,
        (ticket, party): (Ticket, ShareKey),
        bytes: usize,
        is_waiting: impl Fn(&Ticket) -> bool,
    ) -> bool {
        if self.taken.contains_key(&ticket) || !self.has_room_for(party) {
            for (other, (party, bytes)) in std::mem::take(self).taken {
                if other != ticket && is_waiting(&other) {
                    self.add(other, party, bytes);
                }
            }
        }
        let has_room = self.has_room_for(party);
        if has_room {
            self.add(ticket, party, bytes);
        }
        has_room
    }

    fn has_room_for(&self, party: ShareKey) -> bool {
        self.total + self.held.get(&party).unwrap_or(&0) < MAX_LARGE_REQUEST_BYTES
    }

    fn add(&mut self, ticket: Ticket, party: ShareKey, bytes: usize) {
        self.taken.insert(ticket, (party, bytes));
        *self.held.entry(party).or_default() += bytes;
        self.total += bytes;
    }
}

impl Gateway {
    /// Lets a request hold this much until it ends, in place of what it held before.
    pub(super) fn take_room(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        bytes: usize,
    ) -> Result<(), Error> {
        let party = match pending.kind {
            _ if bytes <= SMALL_REQUEST_BYTES || pending.caller == Identity::OWNER => return Ok(()),
            _ if pending.caller.is_owner() => ShareKey::Administrator(pending.caller),
            RequestKind::Sql { .. } => ShareKey::Readers(world),
            _ => ShareKey::Callers(world),
        };
        let is_waiting = |ticket: &Ticket| self.pending_requests.contains_key(ticket);
        if !self.request_room.take((ticket, party), bytes, is_waiting) {
            let error = ErrorCode::Overloaded.because("too many large requests are waiting");
            return Err(error.retry_after(self.process.config.tuning.input_retry));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_worlds_queries_leave_room_for_its_calls_and_for_other_worlds() {
        let (mut room, mut tickets) = (RequestPool::default(), (1..).map(Ticket));
        let mut take = |party, is_waiting| {
            room.take((tickets.next().unwrap(), party), 1 << 20, |_| is_waiting)
        };
        let flood = ShareKey::Readers(WorldId(1));

        assert_eq!((0..999).filter(|_| take(flood, true)).count(), 64);

        assert!(take(ShareKey::Callers(WorldId(1)), true));
        assert!(take(ShareKey::Readers(WorldId(2)), true));
        assert!(take(flood, false));
    }
}
