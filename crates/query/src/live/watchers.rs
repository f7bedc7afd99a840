//! Who watches the feeds, and so who pays for them.
//!
//! A feed's cost is shared among its watchers, and added up for each of them. So nothing is gained by
//! spreading work over many small queries, and a feed is kept as long as one modest player watches it.
//!
//! Guests are free, so a crowd of them can each be cheaper than an honest player. What they cannot have
//! is that player's [`Priority`], so those of the best are spared, up to half of the cost.

use std::sync::Arc;

use reprise_limits::{Principal, ShareId};
use reprise_types::{Identity, SessionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::FeedId;
use super::open::Feed;
use crate::limits::{LIGHT_VIEW_COMPARISONS, MODEST_VIEW_BYTES, SPARED_DIVISOR};

/// A connection that holds feeds.
#[derive(Clone, Copy, Debug)]
pub struct Watcher {
    /// No two that are open have the same.
    pub connection: u64,
    /// The player.
    pub principal: Principal,
}

/// Where the memory of feeds comes from.
pub trait Memory: Send {
    /// Sets some aside, unless the watcher has had their share. It is `modest` if a whole view of feeds
    /// of this size would be small.
    fn take(&self, watcher: Watcher, bytes: usize, is_modest: bool) -> Option<Lease>;
}

/// Gives memory back when its last clone is dropped.
pub type Lease = Arc<dyn Send + Sync>;

#[derive(Default)]
pub(super) struct Watchers {
    /// By connection, each with how many holds it has.
    all: FxHashMap<u64, (Watcher, usize, Priority)>,
    arrivals: u64,
    /// With none, there is no bound.
    pub(super) memory: Option<Box<dyn Memory>>,
}

/// The least is the best: anyone before a guest, then the oldest session, and then whoever has watched for longest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    is_guest: bool,
    session: u64,
    arrival: u64,
}

/// One of those who answer for a feed.
#[derive(Clone, Copy)]
struct Payer {
    accounts: [Account; 2],
    priority: Priority,
}

/// What costs are added up by.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Account {
    Share(ShareId),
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
    Heavy {
        only_guests: bool,
    },
    /// To the half with the worse standing.
    Newer {
        only_guests: bool,
    },
    Everyone,
}

impl Watcher {
    /// The player's.
    pub fn identity(self) -> Identity {
        self.principal.identity()
    }

    /// The wider first. An administrator's connections may each serve someone else.
    pub(super) fn accounts(self) -> [Account; 2] {
        let own = match self.principal.is_administrator() {
            true => Account::Connection(self.connection),
            false => Account::Share(ShareId::Identity(self.identity())),
        };
        let address = self.principal.address().map(ShareId::Address);
        [address.map_or(own, Account::Share), own]
    }
}

impl Watchers {
    pub(super) fn get(&self, connection: u64) -> Option<Watcher> {
        self.all.get(&connection).map(|(watcher, ..)| *watcher)
    }

    pub(super) fn session(&self, connection: u64) -> Option<SessionId> {
        self.all
            .get(&connection)
            .map(|(.., it)| SessionId(it.session))
    }

    pub(super) fn add(&mut self, watcher: Watcher, feed: &mut Feed) {
        self.arrivals += 1;
        let priority = Priority {
            is_guest: watcher.identity().is_guest(),
            session: 0,
            arrival: self.arrivals,
        };
        let entry = self.all.entry(watcher.connection);
        entry.or_insert((watcher, 0, priority)).1 += 1;
        feed.watcher_holds += 1;
        *feed.watchers.entry(watcher.connection).or_default() += 1;
    }

    pub(super) fn note_session(&mut self, connection: u64, session: SessionId) {
        if let Some((.., priority)) = self.all.get_mut(&connection) {
            priority.session = session.0;
        }
    }

    pub(super) fn remove(&mut self, connection: u64, feed: &mut Feed) {
        let (_, all, _) = self.all.get_mut(&connection).expect("it was added");
        *all -= 1;
        if *all == 0 {
            self.all.remove(&connection);
        }
        feed.watcher_holds -= 1;
        let holds = feed.watchers.get_mut(&connection).expect("it was added");
        *holds -= 1;
        if *holds == 0 {
            feed.watchers.remove(&connection);
        }
    }

    pub(super) fn lease(&self, watcher: Watcher, bytes: usize) -> Option<Lease> {
        let Some(memory) = &self.memory else {
            return Some(Arc::new(()));
        };
        let holds = self.all.get(&watcher.connection).map_or(0, |it| it.1);
        memory.take(watcher, bytes, (holds + 1) * bytes <= MODEST_VIEW_BYTES)
    }

    /// Memory for what a feed has come to need, from the first of its watchers who has room.
    pub(super) fn lease_for(&self, feed: &Feed, bytes: usize) -> Option<Lease> {
        match feed.watchers.is_empty() {
            true => Some(Arc::new(())),
            false => (feed.watchers.keys()).find_map(|it| self.lease(self.all[it].0, bytes)),
        }
    }

    /// A feed's watchers, and those of the feeds that come to it.
    fn payers<'a>(
        &'a self,
        feeds: &'a [Option<Feed>],
        id: FeedId,
    ) -> impl Iterator<Item = Payer> + 'a {
        let feed = |id: FeedId| feeds[id.place()].as_ref().expect("the feed is open");
        let own_payers = move |id: FeedId| {
            let is_nobodys = feed(id).watchers.is_empty() && feed(id).followers.is_empty();
            let watchers = feed(id).watchers.keys().map(|it| {
                let (watcher, _, priority) = self.all[it];
                let accounts = watcher.accounts();
                Payer { accounts, priority }
            });
            watchers.chain(is_nobodys.then_some(Payer {
                accounts: [Account::Feed(id); 2],
                priority: Priority {
                    is_guest: true,
                    session: u64::MAX,
                    arrival: u64::MAX,
                },
            }))
        };
        own_payers(id).chain(feed(id).followers.iter().copied().flat_map(own_payers))
    }

    /// Whether feeds that only guests watch make up most of the cost.
    pub(super) fn are_guests_to_blame(&self, feeds: &[Option<Feed>], costs: &[usize]) -> bool {
        let mut totals = [0, 0];
        for id in followed(feeds).filter(|id| costs[id.place()] > 0) {
            let is_guests = self.payers(feeds, id).all(|it| it.priority.is_guest);
            totals[usize::from(is_guests)] += costs[id.place()];
        }
        totals[1] > totals[0]
    }

    /// Those of the best standing, for as long as their feeds come to no more than half of the cost. A
    /// feed counts in full here, since one watcher who is spared keeps it. At the second `level`, the same is
    /// done among the guests of the addresses that are suspected.
    fn spared(
        &self,
        feeds: &[Option<Feed>],
        costs: &[usize],
        suspects: &[FeedId],
        level: usize,
    ) -> FxHashSet<Account> {
        let mut parties = FxHashMap::<Account, (Priority, Vec<FeedId>)>::default();
        let mut total = 0;
        let is_at_level = |it: &Payer| level == 0 || it.accounts[0] != it.accounts[1];
        for &id in suspects.iter().filter(|id| costs[id.place()] > 0) {
            total += costs[id.place()];
            for Payer { accounts, priority } in self.payers(feeds, id).filter(is_at_level) {
                let (best, ids) = parties
                    .entry(accounts[level])
                    .or_insert((priority, Vec::new()));
                *best = priority.min(*best);
                if ids.last() != Some(&id) {
                    ids.push(id);
                }
            }
        }
        let mut parties = Vec::from_iter(parties);
        parties.retain(|(account, _)| !matches!(account, Account::Feed(_)));
        parties.sort_unstable_by_key(|(_, (priority, _))| *priority);

        let (mut unspared, mut left) = (costs.to_vec(), total / 2);
        let spare = |(account, (_, ids)): (Account, (Priority, Vec<FeedId>))| {
            let cost: usize = ids.iter().map(|id| unspared[id.place()]).sum();
            (cost <= left.min(total / SPARED_DIVISOR)).then(|| {
                left -= cost;
                ids.iter().for_each(|id| unspared[id.place()] = 0);
                account
            })
        };
        parties.into_iter().filter_map(spare).collect()
    }

    /// The feeds that are watched only by the half of the connections with the worse standing.
    fn of_the_newer(&self, feeds: &[Option<Feed>], only_guests: bool) -> Vec<FeedId> {
        let best = |id| Some((self.payers(feeds, id).map(|it| it.priority).min()?, id));
        let mut ranked = Vec::from_iter(followed(feeds).filter_map(best));
        ranked.retain(|(priority, _)| priority.is_guest || !only_guests);
        ranked.sort_unstable();
        let connections = Vec::from_iter(ranked.chunk_by(|a, b| a.0 == b.0));
        let newer = connections[connections.len() / 2..].iter().copied();
        newer.flatten().map(|&(_, id)| id).collect()
    }

    /// The feeds that are watched only by whoever has cost most, and by those who are nearly as bad.
    /// There is at least one, if any has a cost, unless only the heavy or the newer are sought. `feeds`
    /// and `costs` are by id.
    pub(super) fn most_to_blame(
        &self,
        feeds: &[Option<Feed>],
        costs: &[usize],
        scope: Scope,
    ) -> Vec<FeedId> {
        let open = Vec::from_iter(followed(feeds));
        let payers = |id: FeedId| self.payers(feeds, id);
        let mut suspects = open.clone();
        let levels = match scope {
            Scope::Players => 0..2,
            Scope::Addresses => 0..1,
            Scope::Heavy { only_guests } => {
                suspects.retain(|&id| !only_guests || payers(id).all(|it| it.priority.is_guest));
                1..2
            }
            Scope::Newer { only_guests } => return self.of_the_newer(feeds, only_guests),
            Scope::Everyone => 0..0,
        };
        for level in levels {
            let mut totals = FxHashMap::<Account, usize>::default();
            for &id in open.iter().filter(|id| costs[id.place()] > 0) {
                let share = costs[id.place()].div_ceil(payers(id).count());
                payers(id).for_each(|it| *totals.entry(it.accounts[level]).or_default() += share);
            }
            if !matches!(scope, Scope::Heavy { .. }) {
                let spared = self.spared(feeds, costs, &suspects, level);
                totals.retain(|account, _| !spared.contains(account));
            }
            let total = |payer: Payer| totals.get(&payer.accounts[level]).copied().unwrap_or(0);
            let guilt = |id: FeedId| payers(id).map(total).min().unwrap_or(0);
            let costly = suspects.iter().filter(|id| costs[id.place()] > 0);
            let worst = costly.map(|&id| guilt(id)).max().unwrap_or(usize::MAX);
            let excused = match scope {
                Scope::Heavy { .. } => LIGHT_VIEW_COMPARISONS,
                _ => worst / 2,
            };
            suspects.retain(|&id| guilt(id) > excused);
        }
        suspects
    }
}

/// The feeds that still get changes.
fn followed(feeds: &[Option<Feed>]) -> impl Iterator<Item = FeedId> {
    let is_followed = |it: &Feed| !it.is_given_up && !it.has_ended;
    let ids = (0..feeds.len() as u32).map(FeedId);
    ids.filter(move |id| feeds[id.place()].as_ref().is_some_and(is_followed))
}
