//! What the guests of each address hold of a world's rooms for receipts.
//!
//! Identities are free, and a world sees no addresses. So a node notes where its guests come from, its copy
//! says what each of them holds, and an address may have only a part of what is free. Once nothing is, each
//! address may still have a little of what the world keeps for newcomers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_limits::Principal;
use reprise_types::limits::MAX_RESULT_BYTES;
use reprise_types::{Identity, Moment, WorldId};
use reprise_world::{GuestBytes, GuestNews};

use crate::limits::{FEW_ADDRESS_BYTES, GUEST_MEMORY, SHARE_DIVISOR, USUAL_COPIES};

/// A node's accounts, for each world that it runs.
#[derive(Default)]
pub struct Addresses(Mutex<BTreeMap<WorldId, Book>>);

/// Room for the largest result, until it is dropped.
#[derive(Default)]
pub struct Reservation {
    _counted: Option<[Arc<()>; 2]>,
}

#[derive(Default)]
struct Book {
    free: GuestBytes,
    guests: BTreeMap<Identity, Guest>,
    accounts: BTreeMap<IpAddr, Account>,
    /// Those with a session that the game has seen leave, whichever node they used.
    have_left: BTreeSet<Identity>,
    /// Each guest once, with when to see whether it can be forgotten.
    reviews: VecDeque<(Moment, Identity)>,
    reservations: Arc<()>,
}

/// It stays with its first address, or what it holds could be moved to one that is given up for lost.
struct Guest {
    address: IpAddr,
    held: GuestBytes,
    seen_at: Moment,
}

#[derive(Default)]
struct Account {
    guests: usize,
    held: GuestBytes,
    reservations: Arc<()>,
}

impl Addresses {
    /// Takes a copy's word for what is free, and for what some guests now hold.
    pub fn report(&self, world: WorldId, free: GuestBytes, changed: &[GuestNews]) {
        let mut books = self.lock();
        let book = books.entry(world).or_default();
        book.free = free;
        for &GuestNews {
            guest,
            held: new,
            has_left,
        } in changed
        {
            match has_left {
                true => book.have_left.insert(guest),
                false => book.have_left.remove(&guest),
            };
            if let Some(guest) = book.guests.get_mut(&guest) {
                let old = std::mem::replace(&mut guest.held, new);
                let held = &mut book.accounts.entry(guest.address).or_default().held;
                held.receipts = held.receipts - old.receipts + new.receipts;
                held.large_receipts = held.large_receipts - old.large_receipts + new.large_receipts;
                held.left_behind = held.left_behind - old.left_behind + new.left_behind;
            }
        }
    }

    /// The copy has gone.
    pub fn forget(&self, world: WorldId) {
        let _dropped_unlocked = self.lock().remove(&world);
    }

    /// Whether a caller may make a call with a key. No one knows how large a result is until it has come.
    pub fn admit_call(
        &self,
        world: WorldId,
        caller: Principal,
        may_be_large: bool,
        now: Moment,
    ) -> Option<Reservation> {
        let admitted = self.with_account(world, caller, now, |account, book| {
            let (free, all) = (book.free, &book.reservations);
            let reserved = |it| (Arc::strong_count(it) - 1) as u64 * MAX_RESULT_BYTES as u64;
            let (mut large, mut free_for_large) =
                (account.held.large_receipts, free.large_receipts);
            if may_be_large {
                // The other nodes may have let in as many.
                large += reserved(&account.reservations);
                free_for_large = free_for_large.saturating_sub(reserved(all) * USUAL_COPIES);
            }
            let has_room = is_within_share(account.held.receipts, free.receipts)
                && is_within_share(large, free_for_large);
            has_room.then(|| Reservation {
                _counted: may_be_large.then(|| [account.reservations.clone(), all.clone()]),
            })
        });
        admitted.unwrap_or(Some(Reservation::default()))
    }

    /// Whether a caller may connect. One who is playing may always come back to its session.
    pub fn admit_session(
        &self,
        world: WorldId,
        caller: Principal,
        is_new: bool,
        now: Moment,
    ) -> bool {
        let admitted = self.with_account(world, caller, now, |account, book| {
            is_within_share(account.held.left_behind, book.free.left_behind)
                || !(is_new || book.have_left.contains(&caller.identity()))
        });
        admitted.unwrap_or(true)
    }

    /// A connection has closed, and its session is about to count.
    pub fn note_departure(&self, world: WorldId, caller: Principal, now: Moment) {
        self.with_account(world, caller, now, |_, _| ());
    }

    /// Only a guest whose address is known has one.
    fn with_account<T>(
        &self,
        world: WorldId,
        caller: Principal,
        now: Moment,
        act: impl FnOnce(&Account, &Book) -> T,
    ) -> Option<T> {
        let (identity, address) = (caller.identity(), caller.address()?);
        let mut books = self.lock();
        let book = books.get_mut(&world)?;
        book.review(now);
        let guest = book.guests.entry(identity).or_insert_with(|| {
            book.accounts.entry(address).or_default().guests += 1;
            book.reviews.push_back((now + GUEST_MEMORY, identity));
            Guest {
                address,
                held: GuestBytes::default(),
                seen_at: now,
            }
        });
        guest.seen_at = now;
        let address = guest.address;
        Some(act(&book.accounts[&address], book))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<WorldId, Book>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Book {
    /// Forgets guests who hold nothing and have not been seen lately, faster than new ones can come.
    fn review(&mut self, now: Moment) {
        for _ in 0..4 {
            let Some((_, identity)) = self.reviews.pop_front_if(|it| it.0 <= now) else {
                return;
            };
            let guest = &self.guests[&identity];
            if guest.held != GuestBytes::default() || now < guest.seen_at + GUEST_MEMORY {
                self.reviews.push_back((now + GUEST_MEMORY, identity));
                continue;
            }
            let address = guest.address;
            self.guests.remove(&identity);
            let account = self.accounts.entry(address).or_default();
            account.guests -= 1;
            if account.guests == 0 {
                self.accounts.remove(&address);
            }
        }
    }
}

fn is_within_share(held: u64, free: u64) -> bool {
    held < FEW_ADDRESS_BYTES.max(free / SHARE_DIVISOR as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORLD: WorldId = WorldId(1);

    fn guest(number: u128, host: u8) -> Principal {
        let address = IpAddr::from([192, 0, 2, host]);
        Principal::new(Identity::guest(number), Some(address))
    }

    fn each(bytes: u64) -> GuestBytes {
        GuestBytes {
            receipts: bytes,
            large_receipts: bytes,
            left_behind: bytes,
        }
    }

    #[test]
    fn what_a_guest_holds_stays_with_its_first_address_until_it_has_gone() {
        let (addresses, now) = (Addresses::default(), Moment(0));
        let admits = |caller, now| addresses.admit_session(WORLD, caller, true, now);
        let holds = |bytes| {
            let news = GuestNews {
                guest: guest(1, 1).identity(),
                held: each(bytes),
                has_left: bytes > 0,
            };
            addresses.report(WORLD, each(60 << 20), &[news]);
        };
        holds(0);
        assert!(admits(guest(1, 1), now));

        holds(10 << 20);
        let later = now + GUEST_MEMORY * 2;
        let admitted = [guest(2, 1), guest(1, 2), guest(3, 2)].map(|it| admits(it, later));
        assert_eq!(admitted, [false, false, true]);
        let may_resume = |it| addresses.admit_session(WORLD, guest(it, 1), false, later);
        assert_eq!([1, 2].map(may_resume), [false, true]);

        holds(0);
        assert!(admits(guest(4, 1), later + GUEST_MEMORY * 2));
        let book = &addresses.lock()[&WORLD];
        assert_eq!((book.guests.len(), book.accounts.len()), (1, 1));
    }

    #[test]
    fn calls_in_flight_count_as_the_largest_unless_their_results_are_small() {
        let addresses = Addresses::default();
        let burst = |host, may_be_large| -> Vec<_> {
            let admit = |it| addresses.admit_call(WORLD, guest(it, host), may_be_large, Moment(0));
            (0..256)
                .map_while(|it| admit(it + 1000 * u128::from(host)))
                .collect()
        };

        addresses.report(WORLD, each(256 << 20), &[]);
        assert_eq!(burst(1, true).len(), 256);

        addresses.report(WORLD, each(0), &[]);
        let held = burst(1, true);
        assert_eq!((held.len(), burst(2, true).len()), (2, 2));
        assert_eq!(burst(1, false).len(), 256);
    }
}
