//! The open feeds by id, and the work that each has caused for nothing.
//!
//! Anchors cannot tell `id > 0 AND x < y` from a query that is really narrow, and a thousand of
//! those would each be tried on every change. So tests that lead to no output are counted, as are
//! the rows that a join reads in vain, and when there are too many for the changes seen, the feeds
//! most to blame are given up on.

use std::collections::BTreeSet;

use super::LiveQuery;
use super::anchor::Anchors;
use super::query::PARTNER;
use crate::limits::{
    IDLE_COMPARISONS_PER_CHANGE, IDLE_WINDOW_CHANGES, PATTERN_BYTES_PER_COMPARISON,
};
use crate::plan::{Datum, Filter, RowRef};

/// One distinct live query that is open. Ids are small, and are used again once closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FeedId(pub u32);

pub(super) struct Feed {
    pub(super) query: LiveQuery,
    pub(super) anchors: Option<Anchors>,
    pub(super) holders: usize,
    /// The derived feeds that come to this one. Each is one of its holders.
    pub(super) followers: BTreeSet<FeedId>,
    /// Whether an upgrade has left it with nothing to do but wait to be closed.
    pub(super) has_ended: bool,
    comparisons: usize,
    patterns: usize,
    unindexed_comparisons: usize,
    /// By side. Nearly every filter is one of these, and reaching the filter itself takes three
    /// cache misses.
    shortcuts: [Shortcut; 2],
}

#[derive(Clone, Copy)]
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

#[derive(Default)]
pub(super) struct OpenFeeds {
    /// By id.
    feeds: Vec<Option<Feed>>,
    free: Vec<FeedId>,
    /// By id: comparisons in the present window that sent nothing to anyone.
    idle: Vec<usize>,
    total_idle: usize,
    window_changes: usize,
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
        Self {
            unindexed_comparisons,
            patterns: query.sides().map(|side| side.filter.patterns()).sum(),
            shortcuts: Shortcut::for_sides_of(&query),
            query,
            anchors,
            holders: 1,
            followers: BTreeSet::new(),
            has_ended: false,
            comparisons,
        }
    }

    /// Takes the same query under a new schema, in which its columns may have moved.
    pub(super) fn replan(&mut self, query: LiveQuery, anchors: Option<Anchors>) {
        self.shortcuts = Shortcut::for_sides_of(&query);
        (self.query, self.anchors) = (query, anchors);
    }

    /// It never changes, so what was charged for the feed is what is given back.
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
            self.idle.push(0);
            FeedId(self.feeds.len() as u32 - 1)
        })
    }

    pub(super) fn insert(&mut self, id: FeedId, feed: Feed) {
        self.feeds[id.place()] = Some(feed);
    }

    /// Takes out the feeds that pass a test, for `insert` to put back.
    pub(super) fn lift(&mut self, test: impl Fn(&Feed) -> bool) -> Vec<(FeedId, Feed)> {
        let slots = (0..).map(FeedId).zip(&mut self.feeds);
        slots
            .filter_map(|(id, slot)| Some((id, slot.take_if(|feed| test(feed))?)))
            .collect()
    }

    pub(super) fn get(&self, id: FeedId) -> &Feed {
        self.feeds[id.place()].as_ref().expect("the feed is open")
    }

    pub(super) fn get_mut(&mut self, id: FeedId) -> &mut Feed {
        self.feeds[id.place()].as_mut().expect("the feed is open")
    }

    /// Returns the feed if that was its last holder.
    pub(super) fn release(&mut self, id: FeedId) -> Option<Feed> {
        let slot = &mut self.feeds[id.place()];
        slot.as_mut().expect("the feed is open").holders -= 1;
        let feed = slot.take_if(|feed| feed.holders == 0)?;
        self.total_idle -= std::mem::take(&mut self.idle[id.place()]);
        self.free.push(id);
        Some(feed)
    }

    /// Whether a row passes one side of a feed's filter.
    #[inline]
    pub(super) fn test(&mut self, id: FeedId, side: usize, row: RowRef<'_>) -> bool {
        let feed = self.feeds[id.place()].as_ref().expect("the feed is open");
        let is_passed = match feed.shortcuts[side] {
            Shortcut::Always => true,
            Shortcut::Equals { place, number } => row.datum(place) == Datum::Number(number),
            Shortcut::Within { places, ranges } => {
                places.into_iter().zip(ranges).all(|(place, [least, most])| {
                    matches!(row.datum(place), Datum::Number(it) if (least.into()..=most.into()).contains(&it))
                })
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
        if !is_passed || side == PARTNER {
            self.charge(id, work_on(row, feed.comparisons, feed.patterns));
        }
        is_passed
    }

    /// Counts work that was done for a feed, and sent it nothing.
    pub(super) fn charge(&mut self, id: FeedId, work: usize) {
        self.idle[id.place()] += work;
        self.total_idle += work;
    }

    /// Moves all that one feed has been charged to another.
    pub(super) fn pass_charge(&mut self, from: FeedId, to: FeedId) {
        self.idle[to.place()] += std::mem::take(&mut self.idle[from.place()]);
    }

    /// Takes back the charge for a partner that passed, now that something has come of it.
    pub(super) fn refund_test(&mut self, id: FeedId) {
        let work = self.get(id).comparisons.min(self.idle[id.place()]);
        self.idle[id.place()] -= work;
        self.total_idle -= work;
    }

    pub(super) fn begin_window(&mut self) {
        if self.total_idle > 0 {
            self.idle.fill(0);
        }
        (self.total_idle, self.window_changes) = (0, 0);
    }

    /// Whether more has been done for nothing than the changes of this window allow.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.total_idle > self.window_changes.max(IDLE_WINDOW_CHANGES) * IDLE_COMPARISONS_PER_CHANGE
    }

    /// Ends a batch, and names any feeds that are to be given up on.
    pub(super) fn settle(&mut self, changes: usize) -> Vec<FeedId> {
        self.window_changes += changes;
        let is_over = self.is_overdrawn();
        let culprits = if is_over {
            self.most_idle()
        } else {
            Vec::new()
        };

        if is_over || self.window_changes >= IDLE_WINDOW_CHANGES {
            self.begin_window();
        }
        culprits
    }

    /// The worst feed, and those that are nearly as bad.
    fn most_idle(&self) -> Vec<FeedId> {
        let worst = self.idle.iter().copied().max().unwrap_or(0);
        let ids = (0..self.idle.len() as u32).map(FeedId);
        ids.filter(|id| self.idle[id.place()] > worst / 2).collect()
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
