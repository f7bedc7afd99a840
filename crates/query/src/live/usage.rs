//! What each watcher costs, so that the costliest can be followed on another thread when there is too much to do.
//!
//! Timing each feed would cost more than most feeds do. So work is counted in nominal nanoseconds, and the
//! time that it all took is shared out in proportion to those.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::form::Tallies;
use super::{FeedChanges, FeedId, Feeds, Lease, LiveQuery, Watcher};
use crate::limits::{COPY_NS, SENT_BYTES_PER_NS};
use reprise_types::SessionId;

/// The work that feeds have caused since it was last cleared.
#[derive(Default)]
pub(super) struct Usage {
    /// By feed. Its watchers share this.
    pub(super) matching: Vec<usize>,
    /// By feed. Each of its watchers causes this.
    sending: Vec<usize>,
    total: Cost,
}

/// Work in nominal nanoseconds, by where it is done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// Finding the feeds that changes concern.
    pub matching: usize,
    /// Copying the updates to each watcher, and writing them.
    pub sending: usize,
    /// The changes that caused it.
    pub changes: usize,
}

/// All that is needed to open a connection's feeds somewhere else.
pub struct Holdings {
    /// Whose they are.
    pub watcher: Watcher,
    /// See [`Feeds::note_session`].
    pub session: SessionId,
    /// One for each hold, in the order of their ids.
    pub feeds: Vec<FeedId>,
    /// The query of each.
    pub queries: Vec<LiveQuery>,
    /// The memory of each.
    pub(super) leases: Vec<Option<Lease>>,
    /// Those that are known, by feed.
    totals: Vec<(FeedId, Tallies)>,
}

impl Holdings {
    /// For a view that does not stand where these feeds did.
    pub fn forget_totals(&mut self) {
        self.totals.clear();
    }

    /// Leaves out one hold on each of these feeds.
    pub fn omit(&mut self, feeds: &[FeedId]) {
        for feed in feeds {
            if let Ok(place) = self.feeds.binary_search(feed) {
                self.feeds.remove(place);
                self.queries.remove(place);
                self.leases.remove(place);
            }
        }
    }
}

impl Usage {
    pub(super) fn add_id(&mut self) {
        self.matching.push(0);
        self.sending.push(0);
    }

    pub(super) fn forget(&mut self, id: FeedId) {
        (self.matching[id.place()], self.sending[id.place()]) = (0, 0);
    }

    #[inline]
    pub(super) fn add_matching(&mut self, id: FeedId, nanos: usize) {
        self.matching[id.place()] += nanos;
        self.total.matching += nanos;
    }
}

impl Feeds {
    /// What all feeds have cost since [`clear_costs`](Self::clear_costs).
    pub fn cost(&self) -> Cost {
        self.open.usage.total
    }

    /// Each connection's part of that, in the order of the connections. One that has cost nothing is left out.
    /// Matching is scaled so that it comes to `matching_ns` in all.
    pub fn costs_by_connection(&self, matching_ns: usize) -> Vec<(usize, u64)> {
        let (usage, mut costs) = (&self.open.usage, FxHashMap::<u64, usize>::default());
        let nominal = usage.matching.iter().sum::<usize>().max(1) as u128;
        for (place, feed) in self.open.feeds.iter().enumerate() {
            let matching = (usage.matching[place] as u128 * matching_ns as u128 / nominal) as usize;
            let sending = usage.sending[place];
            let Some(feed) = feed.as_ref().filter(|_| matching + sending > 0) else {
                continue;
            };
            let followers = || feed.followers.iter().map(|&it| &self.open.get(it).watchers);
            let payers = feed.watchers.len() + followers().map(|it| it.len()).sum::<usize>();
            let share = matching.div_ceil(payers.max(1));
            for (&connection, &holds) in &feed.watchers {
                *costs.entry(connection).or_default() += share + sending * holds as usize;
            }
            for &connection in followers().flat_map(|it| it.keys()) {
                *costs.entry(connection).or_default() += share;
            }
        }
        let mut costs = Vec::from_iter(
            costs
                .into_iter()
                .map(|(connection, cost)| (cost, connection)),
        );
        costs.sort_unstable_by_key(|it| it.1);
        costs
    }

    /// Starts counting afresh, towards the [limits](super::WorkLimits) too. Called as time passes, it lets a quiet
    /// world bear what would be too much for each change of a busy one.
    pub fn clear_costs(&mut self) {
        self.open.work_budget.forgive();
        let usage = &mut self.open.usage;
        let total = std::mem::take(&mut usage.total);
        if total.matching + total.sending > 0 {
            usage.matching.fill(0);
            usage.sending.fill(0);
        }
    }

    /// The connections that hold any of these feeds, in order.
    pub fn watchers_of(&self, feeds: &[FeedId]) -> Vec<u64> {
        let feeds = feeds.iter().filter_map(|&id| self.open.find(id));
        let connections = feeds.flat_map(|it| it.watchers.keys().copied());
        BTreeSet::from_iter(connections).into_iter().collect()
    }

    /// What these connections hold, in the same order. One that holds nothing is left out. So are the
    /// feeds that an upgrade has ended, since no view has those any more.
    pub fn holdings(&self, connections: &[u64]) -> Vec<Holdings> {
        let mut held: FxHashMap<_, _> = connections.iter().map(|&it| (it, Vec::new())).collect();
        for (id, feed) in (0..).map(FeedId).zip(&self.open.feeds) {
            for (connection, &holds) in feed
                .iter()
                .filter(|it| !it.has_ended)
                .flat_map(|it| &it.watchers)
            {
                if let Some(feeds) = held.get_mut(connection) {
                    feeds.extend(std::iter::repeat_n(id, holds as usize));
                }
            }
        }
        let holdings = |connection: &u64| {
            let feeds = held.remove(connection)?;
            Some(Holdings {
                watcher: self.watcher(*connection)?,
                session: self.open.watchers.session(*connection)?,
                queries: feeds
                    .iter()
                    .map(|&id| self.open.get(id).query.clone())
                    .collect(),
                leases: feeds
                    .iter()
                    .map(|&id| self.open.get(id).lease.clone())
                    .collect(),
                totals: feeds
                    .iter()
                    .filter_map(|&id| Some((id, self.known_totals(id)?)))
                    .collect(),
                feeds,
            })
        };
        connections.iter().filter_map(holdings).collect()
    }

    /// Spares the feeds that have been `opened` for a view from adding up their rows. It must have left its last
    /// lane at the position that this one is at.
    pub fn take_totals(&mut self, view: &Holdings, opened: &[FeedId]) {
        for (old, totals) in &view.totals {
            if let Ok(place) = view.feeds.binary_search(old) {
                self.learn_totals(opened[place], totals);
            }
        }
    }

    /// Ends a batch of so many changes.
    pub(super) fn count_sending(&mut self, sent: &FeedChanges, changes: usize) {
        self.open.usage.total.changes += changes;
        for (id, range) in &sent.feeds {
            let nanos = COPY_NS + range.len() / SENT_BYTES_PER_NS;
            let holds = self
                .open
                .is_wanted(*id)
                .then(|| self.open.brief(*id).watcher_holds);
            let usage = &mut self.open.usage;
            usage.sending[id.place()] += nanos;
            usage.total.sending += nanos * holds.unwrap_or(0) as usize;
        }
    }
}
