//! A join whose far table hides a few rows from each viewer, as under `owner <> :caller`.
//!
//! Such a row is passed over for that viewer's feeds, free, as a missing one would be. So that free work
//! has a bound, only so many feeds may rule out one value. Any more pay for every change to either table.

use std::collections::BTreeMap;

use super::Pass;
use crate::limits::MAX_SHARERS_PER_VALUE;
use crate::live::FeedId;
use crate::live::open::OpenFeeds;
use crate::live::ways::Excluded;
use crate::plan::{Filter, RowRef, Selection};

/// How many of a join's feeds rule out each value.
#[derive(Default)]
pub(super) struct Excluders {
    counts: BTreeMap<Excluded, usize>,
    /// Those that are not counted, each with its comparisons.
    pub(super) payers: BTreeMap<FeedId, usize>,
}

impl Excluders {
    pub(super) fn insert(&mut self, feed: FeedId, far: &Selection) {
        let values = excluded(far);
        let is_full = |it| self.counts.get(it) == Some(&MAX_SHARERS_PER_VALUE);
        if values.iter().any(is_full) {
            self.payers.insert(feed, far.exceptions().count());
            return;
        }
        for value in values {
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
            all.extend(others.listed().map(|it| (column.place, it.into_owned())));
        }
    }
    all
}

/// Whether an exception hides a far row from a feed.
pub(super) fn is_excepted(open: &OpenFeeds, feed: FeedId, side: usize, row: RowRef<'_>) -> bool {
    let mut exceptions = open.get(feed).query.side(side).exceptions();
    exceptions.any(|it| !it.accepts(row))
}

impl<'a> Pass<'a> {
    /// The row, if it is a far one that an exception may hide.
    pub(super) fn exceptable(&self, side: usize, row: RowRef<'a>) -> Option<RowRef<'a>> {
        (self.join.link[side].is_far && !self.join.cover.exceptions.is_empty()).then_some(row)
    }
}
