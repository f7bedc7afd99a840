//! Sharing out a fixed amount of memory among those who cause a node to hold it.
//!
//! Whoever holds some has a [`PoolPermit`], and dropping that gives it back. The cluster's owner has no bound,
//! and takes nothing from anyone's share. A pool can as well count something other than bytes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{Class, Principal, ShareId};

/// What is about to be given back puts no one else in the way, up to one part in this many of the pool.
const LEAVING_DIVISOR: usize = 8;

/// The size of a pool, and how it is shared.
#[derive(Clone, Copy, Debug)]
pub struct PoolLimits {
    /// The most that all may hold together, but for `reserve` and overdrafts.
    pub size: usize,
    /// The most that one share may hold.
    pub share: Share,
    /// Those who are not guests may hold this much together, however full guests have made the pool.
    pub reserve: usize,
    /// Who may go past their share.
    pub overdraft: Overdraft,
}

/// The most that one share may hold.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// One part in this many of what is free. The pool then shrinks for those who hoard it, and lasts for
    /// those who hold little.
    PartOfFree(usize),
    /// This much, while the pool has it.
    Fixed(usize),
}

/// Who is granted a request of any size while they hold less than their share, since one may be larger than that.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Overdraft {
    NoOne,
    Tokens,
    Anyone,
}

/// Some of a node's memory, in a share for each `K`. Its clones are the same pool.
#[derive(Clone)]
pub struct MemoryPool<K = ShareId>(Arc<Mutex<Ledger<K>>>);

struct Ledger<K> {
    limits: PoolLimits,
    /// What each share holds. One that holds nothing has no entry.
    held: BTreeMap<K, usize>,
    /// The same for what it keeps alive together with others.
    shared: BTreeMap<K, usize>,
    total: usize,
    /// The part of the total that is not held by guests.
    vouched_for: usize,
    /// The part of the total that is about to be given back.
    leaving: usize,
}

/// Bytes of a pool, until it is dropped.
pub struct PoolPermit<K: Ord + Copy = ShareId> {
    pool: MemoryPool<K>,
    share: K,
    class: Class,
    bytes: usize,
    shared_bytes: usize,
}

/// A permit that is about to be dropped.
pub struct Leaving<K: Ord + Copy = ShareId>(PoolPermit<K>);

impl PoolLimits {
    /// Limits with no reserve and no overdraft.
    pub const fn new(size: usize, share: Share) -> Self {
        Self {
            size,
            share,
            reserve: 0,
            overdraft: Overdraft::NoOne,
        }
    }
}

impl MemoryPool {
    /// A permit for nothing yet, which counts against the principal's share.
    pub fn open(&self, principal: Principal) -> PoolPermit {
        self.open_share(principal.share(), principal.class())
    }
}

impl<K: Ord + Copy> MemoryPool<K> {
    /// A pool of which nothing is held.
    pub fn new(limits: PoolLimits) -> Self {
        Self(Arc::new(Mutex::new(Ledger {
            limits,
            held: BTreeMap::new(),
            shared: BTreeMap::new(),
            total: 0,
            vouched_for: 0,
            leaving: 0,
        })))
    }

    /// A permit for nothing yet, in a pool that is shared by something other than principals.
    pub fn open_share(&self, share: K, class: Class) -> PoolPermit<K> {
        PoolPermit {
            pool: self.clone(),
            share,
            class,
            bytes: 0,
            shared_bytes: 0,
        }
    }

    /// As in its limits.
    pub fn size(&self) -> usize {
        self.lock().limits.size
    }

    /// What all shares hold.
    pub fn taken(&self) -> usize {
        self.lock().total
    }

    fn lock(&self) -> MutexGuard<'_, Ledger<K>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<K: Ord + Copy> Ledger<K> {
    fn held_by(&self, share: K) -> usize {
        self.held.get(&share).copied().unwrap_or(0)
    }

    /// What is free for this class, if the pool were larger by `extra`.
    fn free_for(&self, class: Class, extra: usize) -> usize {
        let free = (self.limits.size.saturating_add(extra)).saturating_sub(self.total);
        match class {
            Class::Guest => free,
            _ => free.max(self.limits.reserve.saturating_sub(self.vouched_for)),
        }
    }

    fn has_room(&self, share: K, class: Class, more: usize) -> bool {
        let (held, free) = (self.held_by(share), self.free_for(class, 0));
        let left = match self.limits.share {
            Share::PartOfFree(divisor) => (free / divisor).saturating_sub(held),
            Share::Fixed(most) => most.saturating_sub(held).min(free),
        };
        match (self.limits.overdraft, class) {
            (Overdraft::Anyone, _) | (Overdraft::Tokens, Class::Token) => left > 0,
            _ => more <= left,
        }
    }

    fn replace(&mut self, share: K, class: Class, old: usize, new: usize) {
        self.total = self.total - old + new;
        if class != Class::Guest {
            self.vouched_for = self.vouched_for - old + new;
        }
        match self.held_by(share) - old + new {
            0 => self.held.remove(&share),
            held => self.held.insert(share, held),
        };
    }
}

impl<K: Ord + Copy> PoolPermit<K> {
    /// How far its holder is trusted.
    pub fn class(&self) -> Class {
        self.class
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What its share holds in all, by this permit and others.
    pub fn held_by_share(&self) -> usize {
        self.pool.lock().held_by(self.share)
    }

    /// Makes it this size, unless that takes its share past its limit. Says whether it did.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        if bytes <= self.bytes || self.class == Class::Owner {
            self.resize(bytes);
            return true;
        }
        let mut ledger = self.pool.lock();
        let has_room = ledger.has_room(self.share, self.class, bytes - self.bytes);
        if has_room {
            ledger.replace(self.share, self.class, self.bytes, bytes);
            self.bytes = bytes;
        }
        has_room
    }

    /// Makes it this size in any case, for what has been let in already.
    pub fn resize(&mut self, bytes: usize) {
        let old = std::mem::replace(&mut self.bytes, bytes);
        if old != bytes && self.class != Class::Owner {
            self.pool.lock().replace(self.share, self.class, old, bytes);
        }
    }

    /// Makes it this size in any case if its share has no other permit in use, and says whether it did.
    /// So a request that is larger than any share can still be served, by itself.
    #[must_use]
    pub fn resize_if_alone(&mut self, bytes: usize) -> bool {
        if self.class == Class::Owner {
            return self.try_resize(bytes);
        }
        let mut ledger = self.pool.lock();
        let is_alone = ledger.held_by(self.share) == self.bytes;
        if is_alone {
            ledger.replace(self.share, self.class, self.bytes, bytes);
            self.bytes = bytes;
        }
        is_alone
    }

    /// Whether the pool has since become so full that its share holds more than is free. If such
    /// permits are given up, a hundred hoarders still leave a hundredth of the pool.
    pub fn is_in_the_way(&self) -> bool {
        self.bytes + self.shared_bytes > 0 && {
            let ledger = self.pool.lock();
            // Without this, making room for one would close all who came next until the first had gone.
            let leaving = ledger.leaving.min(ledger.limits.size / LEAVING_DIVISOR);
            let shared = ledger.shared.get(&self.share).copied().unwrap_or(0);
            let free = ledger.free_for(self.class, leaving).saturating_sub(shared);
            ledger.held_by(self.share) + shared > free
        }
    }

    /// Notes that it also keeps alive so many bytes that another permit counts. They take nothing more from the pool,
    /// but its share is [in the way](Self::is_in_the_way) as soon as it would be with copies of its own.
    pub fn set_shared(&mut self, bytes: usize) {
        let old = std::mem::replace(&mut self.shared_bytes, bytes);
        if old != bytes && self.class != Class::Owner {
            let shared = &mut self.pool.lock().shared;
            match shared.remove(&self.share).unwrap_or(0) - old + bytes {
                0 => {}
                total => _ = shared.insert(self.share, total),
            }
        }
    }

    /// It still takes room that others might ask for, but no one need be closed for its sake.
    pub fn leave(mut self) -> Leaving<K> {
        self.set_shared(0);
        self.pool.lock().leaving += self.counted();
        Leaving(self)
    }

    fn counted(&self) -> usize {
        match self.class {
            Class::Owner => 0,
            _ => self.bytes,
        }
    }
}

impl<K: Ord + Copy> Drop for PoolPermit<K> {
    fn drop(&mut self) {
        self.resize(0);
        self.set_shared(0);
    }
}

impl<K: Ord + Copy> Drop for Leaving<K> {
    fn drop(&mut self) {
        // In this order, what is soon free never seems less for a moment.
        let bytes = self.0.counted();
        self.0.resize(0);
        self.0.pool.lock().leaving -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Identity;

    use super::*;

    fn sixths(size: usize) -> MemoryPool {
        MemoryPool::new(PoolLimits::new(size, Share::PartOfFree(6)))
    }

    fn guest(number: u8, address: u8) -> Principal {
        let address = [192, 0, 2, address].into();
        Principal::new(Identity::guest(number.into()), Some(address))
    }

    fn take(pool: &MemoryPool, who: impl Into<Principal>, bytes: usize) -> Option<PoolPermit> {
        let mut permit = pool.open(who.into());
        permit.try_resize(bytes).then_some(permit)
    }

    #[test]
    fn the_guests_of_an_address_are_refused_together_and_alone_until_they_give_some_back() {
        let pool = sixths(7000);

        let held = Vec::from_iter((0..=255).map_while(|it| take(&pool, guest(it, 1), 100)));

        assert_eq!((held.len(), pool.taken()), (10, 1000));
        assert!(take(&pool, guest(0, 2), 1000).is_some());
        assert!(take(&pool, Identity::OWNER, 9999).is_some());
        drop(held);
        assert!(pool.lock().held.is_empty() && pool.taken() == 0);
    }

    #[test]
    fn a_fixed_share_is_the_same_for_each_until_the_pool_is_full() {
        let pool = MemoryPool::new(PoolLimits::new(25, Share::Fixed(10)));
        let all_of =
            |address| Vec::from_iter(std::iter::from_fn(|| take(&pool, guest(0, address), 1)));

        let held = [1, 2, 3, 4].map(all_of);

        assert_eq!(held.each_ref().map(Vec::len), [10, 10, 5, 0]);
    }

    #[test]
    fn an_overdraft_is_one_request_past_the_share_for_those_who_have_it() {
        let token = Principal::from(Identity::administrator(1));
        for (overdraft, expected) in [
            (Overdraft::NoOne, [1, 1]),
            (Overdraft::Tokens, [2, 1]),
            (Overdraft::Anyone, [2, 2]),
        ] {
            let limits = PoolLimits::new(1000, Share::Fixed(10));
            let pool = MemoryPool::new(PoolLimits {
                overdraft,
                ..limits
            });
            let granted = |who| Vec::from_iter(std::iter::from_fn(|| take(&pool, who, 7))).len();
            assert_eq!([token, guest(0, 1)].map(granted), expected);
        }
    }

    #[test]
    fn a_request_that_is_larger_than_a_share_fits_only_by_itself() {
        let pool = MemoryPool::new(PoolLimits::new(1000, Share::Fixed(10)));
        let [mut first, mut second] = [1, 2].map(|it| pool.open(guest(it, 1)));

        assert!(!first.try_resize(50) && first.resize_if_alone(50));
        assert!(!second.try_resize(1) && !second.resize_if_alone(1));
        drop(first);
        assert!(second.resize_if_alone(50));
    }

    #[test]
    fn those_who_hold_most_are_in_the_way_once_many_have_come() {
        let pool = sixths(6000);
        let hoard = |address| take(&pool, guest(0, address), (6000 - pool.taken()) / 6).unwrap();
        let mut held = vec![hoard(0)];
        assert!(!held[0].is_in_the_way());

        for address in 1..100 {
            held.push(hoard(address));
            held.retain(|it| !it.is_in_the_way());
        }

        assert!(6000 - pool.taken() >= 6000 / 100);
    }

    #[test]
    fn a_crowd_that_overfills_the_pool_loses_only_as_many_as_it_must() {
        let pool = sixths(100_000);
        let player = |it| take(&pool, Identity::guest(it), 100);
        let mut crowd = Vec::from_iter((0..5000).map_while(player));
        // An update comes for each.
        crowd.iter_mut().for_each(|it| it.resize(101));

        let close = |it: PoolPermit| match it.is_in_the_way() {
            true => Err(it.leave()),
            false => Ok(it),
        };
        let crowd = Vec::from_iter(crowd.into_iter().map(close));

        assert_eq!(crowd.iter().filter(|it| it.is_err()).count(), 6);
        assert!(player(5000).is_none());
        drop(crowd);
        assert_eq!((pool.taken(), pool.lock().leaving), (0, 0));
    }

    #[test]
    fn no_number_of_guests_takes_the_reserve() {
        let limits = PoolLimits::new(100, Share::Fixed(100));
        let pool = MemoryPool::new(PoolLimits {
            reserve: 20,
            ..limits
        });
        let _everything = take(&pool, guest(0, 1), 100).unwrap();

        assert!(take(&pool, guest(0, 2), 1).is_none());
        let _reserve = take(&pool, Identity::account(4), 20).unwrap();
        assert!(take(&pool, Identity::account(8), 1).is_none());
    }
}
