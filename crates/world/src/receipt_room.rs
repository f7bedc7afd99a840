//! What a world's keyed receipts weigh, and who has room for another.
//!
//! The quota sizes a room, of which guests have only a part, since their identities are free. While the
//! world's nodes have memory to spare, its primary logs a *loan* too. That is only for small results, so
//! a busy world's players can use it and those who hoard large ones cannot.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::{Features, Identity, Revision};

use crate::limits::{
    FEW_RECEIPT_BYTES, KEYED_RECEIPT_BYTES, LEAST_KEYED_RECEIPT_BYTES, MAX_GUEST_RECEIPT_BYTES,
    MAX_KEYED_RECEIPT_BYTES, PLAYER_RECEIPTS_DIVISOR, QUOTA_PER_KEYED_RECEIPT_BYTE,
    SMALL_RECEIPT_BYTES,
};

/// What a caller has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoomFor {
    Nothing,
    SmallResult,
    AnyResult,
}

/// The receipts' sizes. It follows from their rows.
#[derive(Default)]
pub(crate) struct Ledger {
    every: Sums,
    /// The same, leaving out the small ones.
    large: Sums,
    /// The guests whose receipts have changed. It is no part of the world's state.
    pub(crate) changed_guests: BTreeSet<Identity>,
}

#[derive(Default)]
struct Sums {
    by_caller: BTreeMap<Identity, Held>,
    guests: Held,
    tokens: Held,
    all: Held,
}

#[derive(Clone, Copy, Default)]
struct Held {
    rows: u64,
    bytes: u64,
}

impl Held {
    /// Before revision 5, only the rows counted.
    fn weight(self, revision: Revision) -> u64 {
        match Features::at(revision).receipts_weigh_overhead {
            true => self.bytes + self.rows * KEYED_RECEIPT_BYTES,
            false => self.bytes,
        }
    }
}

impl Ledger {
    /// `sign` is 1 for a row that has come, and -1 for one that has gone.
    pub(crate) fn count(&mut self, caller: Identity, row_bytes: usize, sign: i64) {
        self.every.count(caller, row_bytes, sign);
        (self.changed_guests).extend(caller.is_guest().then_some(caller));
        if row_bytes > SMALL_RECEIPT_BYTES {
            self.large.count(caller, row_bytes, sign);
        }
    }

    pub(crate) fn weight(&self, revision: Revision) -> u64 {
        self.every.all.weight(revision)
    }

    /// What each administrator's large ones weigh. The parts of imports are among those.
    pub(crate) fn administrators_large(&self, revision: Revision) -> Vec<(Identity, u64)> {
        let tokens = Identity::administrator(0)..=Identity::administrator(u64::MAX);
        let owner = self.large.by_caller.get_key_value(&Identity::OWNER);
        let held = owner.into_iter().chain(self.large.by_caller.range(tokens));
        Vec::from_iter(held.map(|(&caller, held)| (caller, held.weight(revision))))
    }

    /// What a caller's receipts weigh, and then only the large ones.
    pub(crate) fn held_by(&self, caller: Identity) -> (u64, u64) {
        let held = |sums: &Sums| sums.held_by(caller, Features::SINCE.receipt_rooms_by_kind);
        (held(&self.every), held(&self.large))
    }

    /// What is free for those two.
    pub(crate) fn free_for_guests(
        &self,
        (quota_bytes, loan_bytes): (Option<u64>, u64),
    ) -> (u64, u64) {
        let revision = Features::SINCE.receipt_rooms_by_kind;
        let room = room(quota_bytes, revision);
        let free = |sums: &Sums| guests_room(room).saturating_sub(sums.guests.weight(revision));
        let lent = self.left_of_loan(loan_bytes, room, revision);
        (free(&self.every).max(lent), free(&self.large))
    }

    fn left_of_loan(&self, loan_bytes: u64, room: u64, revision: Revision) -> u64 {
        (loan_bytes.min(2 * room)).saturating_sub(self.weight(revision))
    }

    pub(crate) fn room_for(
        &self,
        caller: Identity,
        (quota_bytes, loan_bytes): (Option<u64>, u64),
        revision: Revision,
    ) -> RoomFor {
        let room = room(quota_bytes, revision);
        if self.every.has_room_for(caller, room, revision) {
            return RoomFor::AnyResult;
        }
        let left = self.left_of_loan(loan_bytes, room, revision);
        let held = self.every.held_by(caller, revision);
        if caller.is_owner() || held >= left / PLAYER_RECEIPTS_DIVISOR {
            return RoomFor::Nothing;
        }
        match self.large.has_room_for(caller, room, revision) {
            true => RoomFor::AnyResult,
            false => RoomFor::SmallResult,
        }
    }
}

impl Sums {
    fn count(&mut self, caller: Identity, row_bytes: usize, sign: i64) {
        let adjust = |held: &mut Held| {
            held.rows = held.rows.wrapping_add_signed(sign);
            held.bytes = held.bytes.wrapping_add_signed(sign * row_bytes as i64);
        };
        adjust(&mut self.all);
        if caller.is_guest() {
            adjust(&mut self.guests);
        } else if caller.administrator_number().is_some() {
            adjust(&mut self.tokens);
        }
        let held = self.by_caller.entry(caller).or_default();
        adjust(held);
        if held.rows == 0 {
            self.by_caller.remove(&caller);
        }
    }

    fn held_by(&self, caller: Identity, revision: Revision) -> u64 {
        (self.by_caller.get(&caller)).map_or(0, |it| it.weight(revision))
    }

    /// No player can crowd out a token, and from revision 5 no guest can crowd out an account.
    fn has_room_for(&self, caller: Identity, room: u64, revision: Revision) -> bool {
        let held = self.held_by(caller, revision);
        let all = self.all.weight(revision) - self.held_by(Identity::OWNER, revision);
        let [guests, tokens] = [self.guests, self.tokens].map(|it| it.weight(revision));
        let is_by_kind = Features::at(revision).receipt_rooms_by_kind;
        let guests_room = guests_room(room);
        match caller {
            Identity::OWNER => true,
            _ if caller.is_owner() => held < room / 2 && (tokens < room || !is_by_kind),
            _ if !is_by_kind => is_within_share(held, all, room),
            _ if caller.is_guest() => {
                is_within_share(held, all, room) && is_within_share(held, guests, guests_room)
            }
            // What guests have borrowed takes nothing from accounts.
            _ => is_within_share(held, all - guests.saturating_sub(2 * guests_room), room),
        }
    }
}

fn guests_room(room: u64) -> u64 {
    (room / 2).min(MAX_GUEST_RECEIPT_BYTES)
}

/// A player's share shrinks as the room fills, but those who hold next to nothing have as much room again.
fn is_within_share(held: u64, taken: u64, room: u64) -> bool {
    match held < FEW_RECEIPT_BYTES {
        true => taken < room * 2,
        false => held < room.saturating_sub(taken) / PLAYER_RECEIPTS_DIVISOR,
    }
}

/// The room for receipts in a world with this quota. Those who hold little may take as much again.
pub(crate) fn room(quota_bytes: Option<u64>, revision: Revision) -> u64 {
    let mut bytes = quota_bytes.unwrap_or(u64::MAX);
    if Features::at(revision).receipt_room_is_a_fraction {
        bytes /= QUOTA_PER_KEYED_RECEIPT_BYTE;
    }
    bytes.clamp(LEAST_KEYED_RECEIPT_BYTES, MAX_KEYED_RECEIPT_BYTES)
}
