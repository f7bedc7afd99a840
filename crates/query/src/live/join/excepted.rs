//! A join whose far table hides a few rows from each viewer, as under `owner <> :caller`.
//!
//! Such a row is passed over for that viewer's feeds, free, as a missing one would be. So that free work
//! has a bound, only so many feeds may rule out one value. Any more pay for every change to either table.
//!
//! If it has many partners, it is passed over for each of them. No flat charge covers that, so such a join
//! takes no more feeds than it can count, and the rest become subqueries.

use std::collections::BTreeMap;

use reprise_types::Schema;

use super::{Join, Pass};
use crate::limits::MAX_SHARERS_PER_VALUE;
use crate::live::open::OpenFeeds;
use crate::live::semijoin::is_unique;
use crate::live::ways::Excluded;
use crate::live::{FeedId, LiveQuery};
use crate::plan::{Filter, RowRef, Selection};

/// How many of a join's feeds rule out each value.
#[derive(Default)]
pub(super) struct Excluders {
    counts: BTreeMap<Excluded, usize>,
    /// Those that are not counted, each with its comparisons.
    pub(super) payers: BTreeMap<FeedId, usize>,
}

impl Excluders {
    fn has_room_for(&self, far: &Selection) -> bool {
        (excluded(far).iter()).all(|it| self.counts.get(it) != Some(&MAX_SHARERS_PER_VALUE))
    }

    pub(super) fn insert(&mut self, feed: FeedId, far: &Selection) {
        if !self.has_room_for(far) {
            self.payers.insert(feed, far.exceptions().count());
            return;
        }
        for value in excluded(far) {
            *self.counts.entry(value).or_default() += 1;
        }
    }

    pub(super) fn remove(&mut self, feed: FeedId, far: &Selection) {
        if self.payers.remove(&feed).is_some() {
            return;
        }
        for value in excluded(far) {
            let count = self.counts.get_mut(&value).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&value);
            }
        }
    }
}

fn excluded(far: &Selection) -> Vec<Excluded> {
    let mut all = Vec::new();
    for part in far.exceptions() {
        if let Filter::In(column, values) = part.unmarked() {
            let others = values.complement();
            all.extend(others.listed().map(|it| (column.place, it.clone())));
        }
    }
    all
}

/// Whether an exception hides a far row from a feed.
pub(super) fn is_excepted(open: &OpenFeeds, feed: FeedId, side: usize, row: RowRef<'_>) -> bool {
    let mut exceptions = open.get(feed).query.side(side).exceptions();
    exceptions.any(|it| !it.accepts(row))
}

impl Join {
    /// Whether a side is a far one with exceptions, whose rows may each have many partners.
    fn has_many_partners(&self, side: usize, schema: &Schema) -> bool {
        let near = &self.link[1 - side];
        self.link[side].is_far
            && !self.cover.exceptions.is_empty()
            && !is_unique(schema.table(near.table), near.column)
    }

    pub(in crate::live) fn has_room_for(&self, query: &LiveQuery) -> bool {
        query.far_side().is_none_or(|far| {
            !self.has_many_partners(far, query.schema())
                || self.excluders.has_room_for(query.side(far))
        })
    }
}

impl<'a> Pass<'a> {
    pub(super) fn has_many_partners(&self, side: usize) -> bool {
        self.join.has_many_partners(side, self.tables.schema())
    }

    /// Then no one could be charged for reading its partners.
    pub(super) fn is_excepted_from_all(&self, side: usize, row: RowRef<'_>) -> bool {
        let mut feeds = self.join.feeds[1 - side].iter();
        self.has_many_partners(side) && feeds.all(|&feed| is_excepted(self.open, feed, side, row))
    }

    /// The row, if it is a far one that an exception may hide.
    pub(super) fn exceptable(&self, side: usize, row: RowRef<'a>) -> Option<RowRef<'a>> {
        (self.join.link[side].is_far && !self.join.cover.exceptions.is_empty()).then_some(row)
    }
}
