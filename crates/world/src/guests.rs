//! What guests hold of a world's rooms. A world sees no addresses, so it tells its node, which does.

use reprise_types::Identity;

use crate::World;

/// Bytes of each of the rooms that guests share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GuestBytes {
    /// Keyed receipts.
    pub receipts: u64,
    /// Those of them that are too large for a loan.
    pub large_receipts: u64,
    /// Sessions that have no connection, with their receipts.
    pub left_behind: u64,
}

/// How one guest now stands.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct GuestNews {
    pub guest: Identity,
    pub held: GuestBytes,
    /// Whether it has a session that the game has seen leave.
    pub has_left: bool,
}

impl World {
    /// What is free of those rooms, leaving out what is kept for newcomers.
    pub fn free_for_guests(&self) -> GuestBytes {
        let limits = (
            self.game.limits.quota_bytes(),
            self.current_receipt_limit_bytes(),
        );
        let (receipts, large_receipts) = self.keys.ledger().free_for_guests(limits);
        GuestBytes {
            receipts,
            large_receipts,
            left_behind: self.sessions.holdings().free_for_guests(),
        }
    }

    /// What each guest holds, of those for whom that has changed since this was last asked.
    pub fn take_changed_guests(&mut self) -> Vec<GuestNews> {
        let mut guests = self.keys.take_changed_guests();
        guests.append(&mut self.sessions.take_changed_guests());
        let holdings = self.sessions.holdings();
        let news = |guest| {
            let (receipts, large_receipts) = self.keys.ledger().held_by(guest);
            let held = GuestBytes {
                receipts,
                large_receipts,
                left_behind: holdings.left_behind_by(guest),
            };
            GuestNews {
                guest,
                held,
                has_left: holdings.has_left(guest),
            }
        };
        guests.into_iter().map(news).collect()
    }
}
