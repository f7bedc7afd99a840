//! What a world's sessions and their receipts weigh, and who has room for more.
//!
//! A receipt must be kept once it is made, so room is refused beforehand. Guests, accounts and tokens
//! each have a room of their own, and a caller may hold only a part of what is free in it. A player who is
//! connected and acknowledges its answers is never refused. It all follows from the sessions, so every copy
//! gives the same verdict.

use std::collections::BTreeMap;

use reprise_types::Identity;

use super::{Receipts, Session};
use crate::limits::{
    FEW_ABANDONED_BYTES, FEW_SESSION_RECEIPT_BYTES, PLAYER_RECEIPTS_ONE_IN, SESSION_BYTES,
    SESSION_ROOM_BYTES,
};

#[derive(Default)]
pub(crate) struct Holdings {
    /// By [`kind`].
    all: [u64; 4],
    /// The same for the sessions that have no connection.
    unattached: [u64; 4],
    unattached_by_caller: BTreeMap<Identity, u64>,
}

impl Holdings {
    /// Whether a session with these receipts may have another.
    #[inline]
    pub(crate) fn has_room_for_call(&self, caller: Identity, receipts: &Receipts) -> bool {
        receipts.weight() < FEW_SESSION_RECEIPT_BYTES
            || self.left_behind_by(caller) + receipts.weight() < self.share(caller)
    }

    /// Whether a caller whom the game has seen leave may come back.
    pub(crate) fn has_room_for_return(&self, caller: Identity) -> bool {
        caller == Identity::OWNER || self.unattached[kind(caller)] < 2 * SESSION_ROOM_BYTES
    }

    pub(crate) fn has_room_for_session(&self, caller: Identity) -> bool {
        self.has_room_for_return(caller)
            && self.left_behind_by(caller) < self.share(caller).max(FEW_ABANDONED_BYTES)
    }

    pub(super) fn add(&mut self, session: &Session) {
        self.change(session, weight(session).cast_signed());
    }

    pub(super) fn remove(&mut self, session: &Session) {
        self.change(session, -weight(session).cast_signed());
    }

    /// A session's weight has changed by this much.
    #[inline]
    pub(super) fn change(&mut self, session: &Session, bytes: i64) {
        let (caller, kind) = (session.identity, kind(session.identity));
        let adjust = |sum: &mut u64| *sum = sum.wrapping_add_signed(bytes);
        adjust(&mut self.all[kind]);
        if session.presence.connection().is_none() {
            adjust(&mut self.unattached[kind]);
            adjust(self.unattached_by_caller.entry(caller).or_default());
            if self.left_behind_by(caller) == 0 {
                self.unattached_by_caller.remove(&caller);
            }
        }
    }

    fn left_behind_by(&self, caller: Identity) -> u64 {
        *self.unattached_by_caller.get(&caller).unwrap_or(&0)
    }

    fn share(&self, caller: Identity) -> u64 {
        match caller {
            Identity::OWNER => u64::MAX,
            _ => SESSION_ROOM_BYTES.saturating_sub(self.all[kind(caller)]) / PLAYER_RECEIPTS_ONE_IN,
        }
    }
}

fn weight(session: &Session) -> u64 {
    SESSION_BYTES + session.receipts.weight()
}

#[inline]
fn kind(caller: Identity) -> usize {
    match caller {
        _ if caller.is_guest() => 0,
        Identity::OWNER => 1,
        _ if caller.is_owner() => 2,
        _ => 3,
    }
}
