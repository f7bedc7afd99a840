//! What a world's sessions and their receipts weigh, and who has room for more.
//!
//! A receipt must be kept once it is made, so room is refused beforehand. Guests, accounts and tokens
//! each have a room of their own, and a caller may hold only a part of what is free in it. A player who is
//! connected and acknowledges its answers is never refused. It all follows from the sessions, so every copy
//! gives the same verdict.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::Identity;

use super::{Receipts, Session};
use crate::limits::{
    FEW_ABANDONED_BYTES, FEW_SESSION_RECEIPT_BYTES, PLAYER_RECEIPTS_DIVISOR, SESSION_BYTES,
    SESSION_ROOM_BYTES,
};

/// Their [`kind`].
const GUESTS: usize = 0;

#[derive(Default)]
pub(crate) struct Holdings {
    /// By [`kind`].
    all: [u64; 4],
    /// The same for the sessions that have no connection.
    unattached: [u64; 4],
    unattached_by_caller: BTreeMap<Identity, u64>,
    /// The part of that which guests have, in sessions that the game has seen leave.
    absent_by_guest: BTreeMap<Identity, u64>,
    /// The guests for whom that has changed. It is no part of the world's state.
    pub(super) changed_guests: BTreeSet<Identity>,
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
            (self.changed_guests).extend(caller.is_guest().then_some(caller));
            if self.left_behind_by(caller) == 0 {
                self.unattached_by_caller.remove(&caller);
            }
            if caller.is_guest() && !session.presence.is_present() {
                adjust(self.absent_by_guest.entry(caller).or_default());
                if self.absent_by_guest[&caller] == 0 {
                    self.absent_by_guest.remove(&caller);
                }
            }
        }
    }

    pub(crate) fn has_left(&self, guest: Identity) -> bool {
        self.absent_by_guest.contains_key(&guest)
    }

    pub(crate) fn free_for_guests(&self) -> u64 {
        SESSION_ROOM_BYTES.saturating_sub(self.unattached[GUESTS])
    }

    pub(crate) fn left_behind_by(&self, caller: Identity) -> u64 {
        *self.unattached_by_caller.get(&caller).unwrap_or(&0)
    }

    fn share(&self, caller: Identity) -> u64 {
        match caller {
            Identity::OWNER => u64::MAX,
            _ => {
                SESSION_ROOM_BYTES.saturating_sub(self.all[kind(caller)]) / PLAYER_RECEIPTS_DIVISOR
            }
        }
    }
}

fn weight(session: &Session) -> u64 {
    let account = session.account.as_ref().map_or(0, |it| it.packed.len());
    SESSION_BYTES + session.receipts.weight() + account as u64
}

#[inline]
fn kind(caller: Identity) -> usize {
    match caller {
        _ if caller.is_guest() => GUESTS,
        Identity::OWNER => 1,
        _ if caller.is_owner() => 2,
        _ => 3,
    }
}
