//! Who watches the feeds, and so who pays for them.
//!
//! A feed's cost is shared among its watchers, and added up for each of them. So nothing is gained by
//! spreading work over many small queries, and a feed is kept as long as one modest player watches it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use reprise_types::Identity;
use rustc_hash::FxHashMap;

use super::FeedId;
use super::open::Feed;
use crate::limits::{LIGHT_VIEW_COMPARISONS, MODEST_VIEW_BYTES};

/// A connection that holds feeds.
#[derive(Clone, Copy, Debug)]
pub struct Watcher {
    /// No two that are open have the same.
    pub connection: u64,
    /// The player.
    pub identity: Identity,
    /// Set if the player is to be counted together with the others of this address.
    pub address: Option<IpAddr>,
}

/// Where the memory of feeds comes from.
pub trait Memory: Send {
    /// Sets some aside, unless the watcher has had their share. It is `modest` if a whole view of feeds
    /// of this size would be small.
    fn take(&self, watcher: Watcher, bytes: usize, is_modest: bool) -> Option<Lease>;
}

/// Gives memory back when it is dropped.
pub type Lease = Box<dyn Send>;

#[derive(Default)]
pub(super) struct Watchers {
    /// By connection, each with how many holds it has.
    all: BTreeMap<u64, (Watcher, usize)>,
    /// With none, there is no bound.
    pub(super) memory: Option<Box<dyn Memory>>,
}

/// What costs are added up by.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Address(IpAddr),
    Player(Identity),
    Connection(u64),
    /// A feed that was opened for no one in particular.
    Feed(FeedId),
}

/// How far blame is narrowed down.
#[derive(Clone, Copy)]
pub(super) enum Scope {
    /// To the costliest addresses, and then to the costliest players among those.
    Players,
    Addresses,
    /// To all the players whose views are not light.
    Heavy,
    Everyone,
}

impl Watcher {
    /// The wider first. An administrator's connections may each serve someone else.
    fn accounts(self) -> [Account; 2] {
        let own = match self.identity.is_owner() {
            true => Account::Connection(self.connection),
            false => Account::Player(self.identity),
        };
        [self.address.map_or(own, Account::Address), own]
    }
}

impl Watchers {
    pub(super) fn get(&self, connection: u64) -> Option<Watcher> {
        self.all.get(&connection).map(|(watcher, _)| *watcher)
    }

    pub(super) fn add(&mut self, watcher: Watcher, feed: &mut Feed) {
        self.all.entry(watcher.connection).or_insert((watcher, 0)).1 += 1;
        *feed.watchers.entry(watcher.connection).or_default() += 1;
    }

    pub(super) fn remove(&mut self, connection: u64, feed: &mut Feed) {
        let (_, all) = self.all.get_mut(&connection).expect("it was added");
        *all -= 1;
        if *all == 0 {
            self.all.remove(&connection);
        }
        let holds = feed.watchers.get_mut(&connection).expect("it was added");
        *holds -= 1;
        if *holds == 0 {
            feed.watchers.remove(&connection);
        }
    }

    pub(super) fn lease(&self, watcher: Watcher, bytes: usize) -> Option<Lease> {
        let Some(memory) = &self.memory else {
            return Some(Box::new(()));
        };
        let holds = self.all.get(&watcher.connection).map_or(0, |it| it.1);
        memory.take(watcher, bytes, (holds + 1) * bytes <= MODEST_VIEW_BYTES)
    }

    /// Memory for what a feed has come to need, from the first of its watchers who has room.
    pub(super) fn lease_for(&self, feed: &Feed, bytes: usize) -> Option<Lease> {
        match feed.watchers.is_empty() {
            true => Some(Box::new(())),
            false => (feed.watchers.keys()).find_map(|it| self.lease(self.all[it].0, bytes)),
        }
    }

    /// The feeds that are watched only by whoever has cost most, and by those who are nearly as bad.
    /// There is at least one, if any has a cost, unless only the heavy are sought. `feeds` and `costs` are by id.
    pub(super) fn most_to_blame(
        &self,
        feeds: &[Option<Feed>],
        costs: &[usize],
        scope: Scope,
    ) -> Vec<FeedId> {
        let get = |id: FeedId| {
            feeds[id.place()]
                .as_ref()
                .filter(|it| !it.is_given_up && !it.has_ended)
        };
        let ids = (0..feeds.len() as u32).map(FeedId);
        let open = Vec::from_iter(ids.filter(|&id| get(id).is_some()));
        let own_payers = |id: FeedId| {
            let feed = feeds[id.place()].as_ref().expect("the feed is open");
            let is_nobodys = feed.watchers.is_empty() && feed.followers.is_empty();
            let watchers = feed.watchers.keys().map(|it| self.all[it].0.accounts());
            watchers.chain(is_nobodys.then_some([Account::Feed(id); 2]))
        };
        let payers = |id: FeedId| {
            let followers = get(id).into_iter().flat_map(|feed| &feed.followers);
            own_payers(id).chain(followers.copied().flat_map(own_payers))
        };

        let mut suspects = open.clone();
        let levels = match scope {
            Scope::Players => 0..2,
            Scope::Addresses => 0..1,
            Scope::Heavy => 1..2,
            Scope::Everyone => 0..0,
        };
        for level in levels {
            let mut totals = FxHashMap::<Account, usize>::default();
            for &id in open.iter().filter(|id| costs[id.place()] > 0) {
                let share = costs[id.place()].div_ceil(payers(id).count());
                payers(id).for_each(|it| *totals.entry(it[level]).or_default() += share);
            }
            let total = |payer: [Account; 2]| totals.get(&payer[level]).copied().unwrap_or(0);
            let guilt = |id: FeedId| payers(id).map(total).min().unwrap_or(0);
            let costly = suspects.iter().filter(|id| costs[id.place()] > 0);
            let worst = costly.map(|&id| guilt(id)).max().unwrap_or(usize::MAX);
            let excused = match scope {
                Scope::Heavy => LIGHT_VIEW_COMPARISONS,
                _ => worst / 2,
            };
            suspects.retain(|&id| guilt(id) > excused);
        }
        suspects
    }
}
