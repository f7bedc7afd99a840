//! The open feeds by id, and testing rows for them.

use std::collections::BTreeMap;

use super::LiveQuery;
use super::anchor::Anchors;
use super::audit::{check, seal_of};
use super::brief::Brief;
use super::query::{OUTPUT, PARTNER};
use super::sorted::FeedSet;
use super::usage::Usage;
use super::watchers::{Lease, Watchers};
use super::work_budget::WorkBudget;
use crate::limits::{
    COMPARISONS_PER_UPDATE, FEED_BYTES, LIGHT_VIEW_COMPARISONS, PATTERN_BYTES_PER_COMPARISON,
};
use crate::plan::{Datum, Filter, RowRef};

/// One distinct live query that is open. Ids are small, and are used again once closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FeedId(pub u32);

/// What a test reads comes first, so that it lies in few cache lines.
#[repr(C, align(64))]
pub(super) struct Feed {
    comparisons: usize,
    patterns: usize,
    /// How many of its holds are those of watchers.
    pub(super) watcher_holds: usize,
    /// Whether an upgrade has left it with nothing to do but wait to be closed.
    pub(super) has_ended: bool,
    /// Whether it has missed changes, so that it too only waits to be closed...
    pub(super) is_given_up: bool,
    /// ...and has been taken out of everything by which a row or an equal query would find it.
    pub(super) is_silent: bool,
    /// Whether its operations have to be cut down to some columns.
    pub(super) names_columns: bool,
    pub(super) holders: usize,
    /// The derived feeds that come to this one. Each is one of its holders.
    pub(super) followers: FeedSet,
    /// By side. Nearly every filter is one of these, and reaching the filter itself takes three
    /// cache misses.
    shortcuts: [Shortcut; 2],
    pub(super) query: LiveQuery,
    /// How many holds each connection has.
    pub(super) watchers: BTreeMap<u64, u32>,
    pub(super) unindexed_comparisons: usize,
    pub(super) anchors: Option<Anchors>,
    /// It stays in the name of whoever first needed the feed.
    pub(super) lease: Option<Lease>,
    /// Of the shortcuts and the anchors.
    seal: u64,
}

#[derive(Clone, Copy, Hash)]
enum Shortcut {
    Always,
    Equals {
        place: u16,
        number: u128,
    },
    Within {
        places: [u16; 2],
        ranges: [[u64; 2]; 2],
    },
    None,
}

/// The places of two columns, and a row's [coordinates](coordinate) there.
pub(super) type Point = ([u16; 2], [u128; 2]);

#[derive(Default)]
pub(super) struct OpenFeeds {
    /// By id.
    pub(super) feeds: Vec<Option<Feed>>,
    /// By id, whether a feed is open and has not been given up on. Every charge asks, and this stays in the cache.
    wanted: Vec<bool>,
    /// By id, those that are known.
    briefs: Vec<Option<Brief>>,
    free: Vec<FeedId>,
    pub(super) watchers: Watchers,
    pub(super) work_budget: WorkBudget,
    pub(super) usage: Usage,
    /// Those that have been given up on, and have yet to be silenced.
    pub(super) unsilenced: Vec<FeedId>,
}

impl FeedId {
    pub(super) fn place(self) -> usize {
        self.0 as usize
    }
}

impl Shortcut {
    fn for_sides_of(query: &LiveQuery) -> [Self; 2] {
        let mut shortcuts = [Self::None; 2];
        for (shortcut, side) in shortcuts.iter_mut().zip(query.sides()) {
            let filter = side.filter.merged();
            *shortcut = match filter.as_point() {
                Some((place, number)) => Self::Equals { place, number },
                None if *filter == Filter::ALWAYS => Self::Always,
                None => filter
                    .as_box()
                    .map_or(Self::None, |(places, ranges)| Self::Within {
                        places,
                        ranges,
                    }),
            };
        }
        shortcuts
    }
}

impl Feed {
    pub(super) fn new(
        query: LiveQuery,
        anchors: Option<Anchors>,
        unindexed_comparisons: usize,
    ) -> Self {
        let comparisons = query.sides().map(|side| side.filter.comparisons()).sum();
        let shortcuts = Shortcut::for_sides_of(&query);
        Self {
            seal: seal_of((&shortcuts, &anchors)),
            unindexed_comparisons,
            patterns: query.sides().map(|side| side.filter.patterns()).sum(),
            names_columns: query.named_columns().is_some(),
            shortcuts,
            query,
            anchors,
            holders: 1,
            watcher_holds: 0,
            followers: FeedSet::default(),
            watchers: BTreeMap::new(),
            lease: None,
            has_ended: false,
            is_given_up: false,
            is_silent: false,
            comparisons,
        }
    }

    /// Takes the same query under a new schema, in which its columns may have moved, or its rule show more.
    pub(super) fn replan(&mut self, query: LiveQuery, anchors: Option<Anchors>) {
        let new = Self::new(query, anchors, 0);
        (self.comparisons, self.patterns) = (new.comparisons, new.patterns);
        (self.shortcuts, self.seal) = (new.shortcuts, new.seal);
        (self.query, self.anchors) = (new.query, new.anchors);
    }

    /// Takes another query, and keeps all who hold it. Returns what it was.
    pub(super) fn shift(&mut self, new: Self) -> Self {
        let mut old = std::mem::replace(self, new);
        (self.holders, self.followers) = (old.holders, std::mem::take(&mut old.followers));
        self.lease = self.lease.take().or(old.lease.take());
        old
    }

    /// The feeds that are told what becomes of it.
    pub(super) fn audience(&self, id: FeedId) -> impl Iterator<Item = FeedId> {
        let is_watched = self.holders > self.followers.len();
        (self.followers.iter().copied()).chain(is_watched.then_some(id))
    }

    /// What a row that finds it counts as, in updates, if that needs no test. A join also tests rows that it has found by their partners.
    pub(super) fn exact_charge(&self) -> Option<u16> {
        let is_exact =
            self.query.is_on_one_table() && self.anchors.as_ref()?.are_exact && self.patterns == 0;
        is_exact.then(|| u16::try_from(1 + self.comparisons / COMPARISONS_PER_UPDATE).ok())?
    }

    /// Starts to fetch what a move reads.
    pub(super) fn prefetch_contents(&self) {
        self.query.prefetch();
        self.anchors.iter().for_each(Anchors::prefetch);
    }

    pub(super) fn check_seals(&self) {
        self.query.check_seal();
        let seal = seal_of((&self.shortcuts, &self.anchors));
        check(seal == self.seal, "anchors");
        check(
            self.names_columns == self.query.named_columns().is_some(),
            "plan",
        );
    }

    /// About the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        let filters: usize = self.query.sides().map(|side| side.filter.bytes()).sum();
        let anchors = self.anchors.as_ref().map_or(0, Anchors::bytes);
        FEED_BYTES + filters.max(self.query.footprint()) + anchors
    }

    /// The most that a change could cost it, in comparisons. That of a pattern has no bound.
    pub(super) fn weight(&self) -> usize {
        self.comparisons + self.patterns * LIGHT_VIEW_COMPARISONS
    }

    /// It may rise once from none, when someone first asks for a feed that others had only come to. So
    /// totals are added up afresh, and never kept.
    pub(super) fn unindexed_comparisons(&self) -> usize {
        self.unindexed_comparisons
    }
}

impl OpenFeeds {
    /// One more than the highest id ever given out.
    pub(super) fn id_count(&self) -> usize {
        self.feeds.len()
    }

    /// An id for `insert` to fill.
    pub(super) fn reserve(&mut self) -> FeedId {
        self.free.pop().unwrap_or_else(|| {
            self.feeds.push(None);
            self.wanted.push(false);
            self.briefs.push(None);
            self.work_budget.add_id();
            self.usage.add_id();
            FeedId(self.feeds.len() as u32 - 1)
        })
    }

    pub(super) fn insert(&mut self, id: FeedId, feed: Feed) {
        self.wanted[id.place()] = !feed.is_given_up;
        self.feeds[id.place()] = Some(feed);
    }

    /// Takes out the feeds that pass a test, for `insert` to put back.
    pub(super) fn lift(&mut self, test: impl Fn(&Feed) -> bool) -> Vec<(FeedId, Feed)> {
        let ids = (0..self.id_count() as u32).map(FeedId);
        ids.filter_map(|id| Some((id, self.lift_one(id, &test)?)))
            .collect()
    }

    /// The same for one, if it is open.
    pub(super) fn lift_one(&mut self, id: FeedId, test: impl Fn(&Feed) -> bool) -> Option<Feed> {
        self.drop_brief(id);
        self.feeds[id.place()].take_if(|feed| test(feed))
    }

    pub(super) fn len(&self) -> usize {
        self.feeds.len() - self.free.len()
    }

    pub(super) fn find(&self, id: FeedId) -> Option<&Feed> {
        self.feeds[id.place()].as_ref()
    }

    #[inline]
    pub(super) fn is_wanted(&self, id: FeedId) -> bool {
        self.wanted[id.place()]
    }

    #[inline]
    pub(super) fn get(&self, id: FeedId) -> &Feed {
        self.feeds[id.place()].as_ref().expect("the feed is open")
    }

    pub(super) fn get_mut(&mut self, id: FeedId) -> &mut Feed {
        self.with_watchers(id).0
    }

    pub(super) fn with_watchers(&mut self, id: FeedId) -> (&mut Feed, &mut Watchers) {
        self.drop_brief(id);
        let feed = self.feeds[id.place()].as_mut().expect("the feed is open");
        (feed, &mut self.watchers)
    }

    #[inline]
    pub(super) fn brief(&mut self, id: FeedId) -> Brief {
        let feed = || self.feeds[id.place()].as_ref().expect("the feed is open");
        *self.briefs[id.place()].get_or_insert_with(|| Brief::of(id, feed()))
    }

    pub(super) fn check_brief(&self, id: FeedId) {
        let is_true = |it| self.find(id).is_some_and(|feed| Brief::of(id, feed) == it);
        check(self.briefs[id.place()].is_none_or(is_true), "brief");
    }

    fn drop_brief(&mut self, id: FeedId) {
        self.check_brief(id);
        self.briefs[id.place()] = None;
    }

    #[cfg(test)]
    pub(super) fn flip_bit_in_brief(&mut self, id: FeedId) {
        self.brief(id);
        self.briefs[id.place()].as_mut().unwrap().flip_bit();
    }

    /// Returns the feed if that was its last holder.
    pub(super) fn release(&mut self, id: FeedId) -> Option<Feed> {
        self.drop_brief(id);
        let slot = &mut self.feeds[id.place()];
        slot.as_mut().expect("the feed is open").holders -= 1;
        let feed = slot.take_if(|feed| feed.holders == 0)?;
        check(feed.followers.is_empty(), "followers");
        check(
            std::mem::take(&mut self.wanted[id.place()]) != feed.is_given_up,
            "flags",
        );
        self.work_budget.forget(id);
        self.usage.forget(id);
        self.free.push(id);
        Some(feed)
    }

    /// Starts to fetch what a [test](Self::test) reads and writes.
    #[inline]
    pub(super) fn prefetch(&self, id: FeedId) {
        if self.briefs[id.place()].is_none_or(|it| it.exact_charge == 0) {
            reprise_store::prefetch_lines(&raw const self.feeds[id.place()], 3);
        }
        reprise_store::prefetch(&self.usage.matching[id.place()]);
    }

    pub(super) fn prefetch_whole(&self, id: FeedId) {
        reprise_store::prefetch(&self.feeds[id.place()]);
    }

    /// Whether a row passes one side of a feed's filter.
    #[inline]
    pub(super) fn test(&mut self, id: FeedId, side: usize, row: RowRef<'_>) -> bool {
        self.test_at(id, side, row, &mut None)
    }

    /// The same for one of many feeds. The row's `point` is read for the first box, and kept for the rest.
    #[inline(always)]
    pub(super) fn test_at(
        &mut self,
        id: FeedId,
        side: usize,
        row: RowRef<'_>,
        point: &mut Option<Point>,
    ) -> bool {
        let feed = self.feeds[id.place()].as_ref().expect("the feed is open");
        if feed.is_given_up {
            return false;
        }
        let is_passed = match feed.shortcuts[side] {
            Shortcut::Always => true,
            Shortcut::Equals { place, number } => row.datum(place) == Datum::Number(number),
            Shortcut::Within { places, ranges } => {
                let [x, y] = match point {
                    Some((known, coordinates)) if *known == places => *coordinates,
                    _ => {
                        point
                            .insert((places, places.map(|it| coordinate(row, it))))
                            .1
                    }
                };
                let within =
                    |at, [least, most]: [u64; 2]| (least.into()..=most.into()).contains(&at);
                within(x, ranges[0]) && within(y, ranges[1])
            }
            Shortcut::None => {
                let filter = &feed.query.side(side).filter;
                let is_passed = filter.accepts(row);
                if !is_passed && let Some(work) = work_if_hidden(filter, row) {
                    self.charge(id, work);
                    return false;
                }
                is_passed
            }
        };
        let work = work_on(row, feed.comparisons, feed.patterns);
        match is_passed && side != PARTNER {
            true => self.charge_updates(id, 1 + work / COMPARISONS_PER_UPDATE),
            false => self.charge(id, work),
        }
        is_passed
    }

    /// The same for a row that has found a feed with no join. If its anchors are exact, that was the test.
    #[inline(always)]
    pub(super) fn confirm(
        &mut self,
        id: FeedId,
        row: RowRef<'_>,
        point: &mut Option<Point>,
    ) -> bool {
        let charge = self.brief(id).exact_charge;
        if charge == 0 || !self.is_wanted(id) {
            return self.test_at(id, OUTPUT, row, point);
        }
        self.charge_updates(id, charge.into());
        true
    }

    /// Takes back the charge for a partner that passed, now that something has come of it.
    pub(super) fn refund_test(&mut self, id: FeedId) {
        self.work_budget.refund(id, self.get(id).comparisons);
    }

    pub(super) fn give_up_on(&mut self, id: FeedId) {
        let feed = self.get_mut(id);
        if !feed.has_ended && !std::mem::replace(&mut feed.is_given_up, true) {
            self.wanted[id.place()] = false;
            self.work_budget.forget(id);
            self.usage.forget(id);
            self.unsilenced.push(id);
        }
    }

    /// Whether work should stop until some feeds have been silenced.
    #[inline]
    pub(super) fn is_interrupted(&self) -> bool {
        !self.unsilenced.is_empty()
    }
}

/// What is not a number lies outside every box, and a very large number only in those that have no upper bound.
fn coordinate(row: RowRef<'_>, place: u16) -> u128 {
    match row.datum(place) {
        Datum::Number(number) => number.min(u64::MAX.into()),
        _ => u128::MAX,
    }
}

/// The viewer's own conditions are not tried on a hidden row, and so cost nothing.
pub(super) fn work_if_hidden(filter: &Filter, row: RowRef<'_>) -> Option<usize> {
    let work = |rule: &Filter| work_on(row, rule.comparisons(), rule.patterns());
    let is_hidden = filter.rules().any(|rule| !rule.accepts(row));
    is_hidden.then(|| filter.rules().map(work).sum())
}

pub(super) fn work_on(row: RowRef<'_>, comparisons: usize, patterns: usize) -> usize {
    comparisons + patterns * row.bytes.len() / PATTERN_BYTES_PER_COMPARISON
}
