//! The one way in which a node shares out memory among those whom it serves.
//!
//! A room has a fixed size, and a party may hold only a part of what is still free in it. So the room
//! shrinks for those who hoard it, and lasts for those who hold little.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_types::Identity;

use crate::limits::{
    ACCOUNTS_UNSENT_DIVISOR, LEAVING_DIVISOR, ROOM_SHARE_DIVISOR, UNSENT_BYTES, UNSENT_DIVISOR,
};

/// Those who have one share between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Principal {
    /// Identities are free, so the guests of an address count as one.
    Guests(IpAddr),
    /// Anyone else, and a guest behind a trusted proxy.
    One(Identity),
}

/// Some of a node's memory. Its clones are the same room.
#[derive(Clone)]
pub struct MemoryPool(Arc<Mutex<Book>>);

struct Book {
    size: usize,
    share_divisor: usize,
    total: usize,
    /// The part of that which is about to be given up.
    leaving: usize,
    /// Those who are not guests have so much, however full guests have made the room...
    assured: usize,
    /// ...and hold so much.
    accounts_total: usize,
    held: BTreeMap<Principal, usize>,
}

/// Bytes of a room, until it is dropped.
pub struct PoolPermit {
    room: MemoryPool,
    party: Principal,
    bytes: usize,
}

/// A holding that is about to be given up.
pub struct Leaving(PoolPermit);

impl Principal {
    /// A trusted proxy has no address.
    pub fn of(identity: Identity, address: Option<IpAddr>) -> Self {
        (address.filter(|_| identity.is_guest())).map_or(Self::One(identity), Self::Guests)
    }

    fn is_guests(self) -> bool {
        !matches!(self, Self::One(identity) if !identity.is_guest())
    }

    /// Whether it is the cluster's owner, or an issued token.
    pub fn is_administrator(self) -> bool {
        matches!(self, Self::One(identity) if identity.is_owner())
    }
}

impl MemoryPool {
    /// Of so many bytes.
    pub fn new(size: usize) -> Self {
        Self::with_shares(size, ROOM_SHARE_DIVISOR)
    }

    /// One in which a party may hold one part in so many of what is free.
    pub fn with_shares(size: usize, share_divisor: usize) -> Self {
        let (total, leaving, assured, accounts_total, held) = Default::default();
        Self(Arc::new(Mutex::new(Book {
            size,
            share_divisor,
            total,
            leaving,
            assured,
            accounts_total,
            held,
        })))
    }

    /// The room for what waits to be sent, on a machine with so much memory.
    pub fn for_unsent(memory_bytes: u64) -> Self {
        let (least, most) = UNSENT_BYTES;
        let size = (memory_bytes / UNSENT_DIVISOR).clamp(least, most) as usize;
        let room = Self::new(size);
        room.lock().assured = size / ACCOUNTS_UNSENT_DIVISOR;
        room
    }

    /// A holding that has nothing yet.
    pub fn open(&self, party: Principal) -> PoolPermit {
        let (room, bytes) = (self.clone(), 0);
        PoolPermit { room, party, bytes }
    }

    /// The most that one answer should count as. It is more than any share, but never in the way by itself.
    pub fn largest_charge(&self) -> usize {
        self.lock().size / 4
    }

    /// What all parties hold.
    pub fn taken(&self) -> usize {
        self.lock().total
    }

    fn lock(&self) -> MutexGuard<'_, Book> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Book {
    fn free(&self) -> usize {
        self.size.saturating_sub(self.total)
    }

    /// Without this, making room for one would close all who came next until the first had gone.
    fn soon_free(&self) -> usize {
        (self.size + self.leaving.min(self.size / LEAVING_DIVISOR)).saturating_sub(self.total)
    }

    /// What is free for this party, if so much is for anyone.
    fn free_for(&self, party: Principal, free: usize) -> usize {
        match party.is_guests() {
            true => free,
            false => free.max(self.assured.saturating_sub(self.accounts_total)),
        }
    }

    fn held_by(&self, party: Principal) -> usize {
        self.held.get(&party).copied().unwrap_or(0)
    }

    /// An administrator's one request may be larger than any share.
    fn has_room(&self, party: Principal, more: usize) -> bool {
        let share = self.free_for(party, self.free()) / self.share_divisor;
        let held = self.held_by(party);
        match party.is_administrator() {
            true => held < share,
            false => held + more <= share,
        }
    }

    fn replace(&mut self, party: Principal, old: usize, new: usize) {
        self.total = self.total - old + new;
        if !party.is_guests() {
            self.accounts_total = self.accounts_total - old + new;
        }
        match self.held_by(party) - old + new {
            0 => self.held.remove(&party),
            held => self.held.insert(party, held),
        };
    }
}

impl PoolPermit {
    /// Whose it is.
    pub fn party(&self) -> Principal {
        self.party
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Makes it this size, unless that takes its party past its share. Says whether it did.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        if bytes <= self.bytes || self.is_exempt() {
            self.resize(bytes);
            return true;
        }
        let mut book = self.room.lock();
        let has_room = book.has_room(self.party, bytes - self.bytes);
        if has_room {
            book.replace(self.party, std::mem::replace(&mut self.bytes, bytes), bytes);
        }
        has_room
    }

    /// Makes it this size in any case, for what has been let in already.
    pub fn resize(&mut self, bytes: usize) {
        let old = std::mem::replace(&mut self.bytes, bytes);
        if old != bytes && !self.is_exempt() {
            self.room.lock().replace(self.party, old, bytes);
        }
    }

    /// Whether the room has since become so full that its party holds more than is free. If such
    /// holdings are given up, a hundred hoarders still leave a hundredth of the room.
    pub fn is_in_the_way(&self) -> bool {
        self.bytes > 0 && {
            let book = self.room.lock();
            book.held_by(self.party) > book.free_for(self.party, book.soon_free())
        }
    }

    /// It still takes room that others might ask for, but no one need be closed for its sake.
    pub fn leave(self) -> Leaving {
        self.room.lock().leaving += self.counted();
        Leaving(self)
    }

    fn counted(&self) -> usize {
        if self.is_exempt() { 0 } else { self.bytes }
    }

    /// The cluster's owner has no bound, and takes nothing from anyone's share.
    fn is_exempt(&self) -> bool {
        self.party == Principal::One(Identity::OWNER)
    }
}

impl Drop for PoolPermit {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        // In this order, what is soon free never seems less for a moment.
        let bytes = self.0.counted();
        self.0.resize(0);
        self.0.room.lock().leaving -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guest(number: u8, address: u8) -> Principal {
        let address = IpAddr::from([192, 0, 2, address]);
        Principal::of(Identity::guest(number.into()), Some(address))
    }

    fn take(room: &MemoryPool, party: Principal, bytes: usize) -> Option<PoolPermit> {
        let mut holding = room.open(party);
        holding.try_resize(bytes).then_some(holding)
    }

    #[test]
    fn the_guests_of_an_address_are_refused_together_and_alone_until_they_give_some_back() {
        let room = MemoryPool::new(7000);

        let held = Vec::from_iter((0..=255).map_while(|it| take(&room, guest(it, 1), 100)));

        assert_eq!((held.len(), room.taken()), (10, 1000));
        assert!(take(&room, guest(0, 2), 1000).is_some());
        assert!(take(&room, Principal::One(Identity::OWNER), 9999).is_some());
        drop(held);
        assert!(room.lock().held.is_empty() && room.taken() == 0);
    }

    #[test]
    fn those_who_hold_most_are_in_the_way_once_many_have_come() {
        let room = MemoryPool::new(6000);
        let hoard = |address| {
            let most = room.lock().free() / ROOM_SHARE_DIVISOR;
            take(&room, guest(0, address), most).unwrap()
        };
        let mut held = vec![hoard(0)];
        assert!(!held[0].is_in_the_way());

        for address in 1..100 {
            held.push(hoard(address));
            held.retain(|it| !it.is_in_the_way());
        }

        assert!(room.lock().free() >= 6000 / 100);
    }

    #[test]
    fn a_crowd_that_overfills_the_room_loses_only_as_many_as_it_must() {
        let room = MemoryPool::new(100_000);
        let player = |it| take(&room, Principal::One(Identity::guest(it)), 100);
        let mut crowd = Vec::from_iter((0..5000).map_while(player));
        // An update comes for each.
        crowd.iter_mut().for_each(|it| it.resize(101));

        let close = |it: PoolPermit| {
            if it.is_in_the_way() {
                Err(it.leave())
            } else {
                Ok(it)
            }
        };
        let crowd = Vec::from_iter(crowd.into_iter().map(close));

        assert_eq!(crowd.iter().filter(|it| it.is_err()).count(), 6);
        assert!(player(5000).is_none());
        drop(crowd);
        assert_eq!((room.taken(), room.lock().leaving), (0, 0));
    }

    #[test]
    fn guests_who_read_slowly_leave_room_for_an_accounts_large_answer() {
        let (room, mut held) = (MemoryPool::for_unsent(4 << 30), Vec::new());
        let account = |number: u128| Principal::One(Identity::account(number << 2));
        let answer = take(&room, account(0), 8 << 20).unwrap();
        for address in 0..=255 {
            let hoard = || take(&room, guest(0, address), 64 << 10);
            held.extend(std::iter::from_fn(hoard));
        }

        assert!(!answer.is_in_the_way());
        assert!(take(&room, account(1), 8 << 20).is_some());

        held.extend((2..5000).filter_map(|it| take(&room, account(it), 64 << 10)));
        assert!(room.taken() <= (512 + 64) << 20);
    }
}
