//! Counts of the rows beyond a bound, such as ranks, for many feeds at once.
//!
//! A score lies above half of all players' bounds both before and after it changes, and passes only a few.
//! So counts that differ only in their bounds share a probe, and a batch's changes are swept along those.
//! That visits only the feeds whose counts have changed, once each, however many rows have passed them.

use std::collections::BTreeSet;

use super::{Gives, Key};
use crate::live::FeedId;
use crate::live::audit::check;
use crate::plan::{Cut, Datum, Filter, Selection};

/// Each feed's bound is its *rung*.
#[derive(Default)]
pub(in crate::live) struct Ladder(BTreeSet<(Cut, FeedId)>);

impl Ladder {
    /// The probe and the rung for a count of these rows, if one column has one bound and any others have lists.
    pub(in crate::live) fn place_of(rows: &Selection) -> Option<(Key, Cut)> {
        let is_list = |it: &&Filter| matches!(it, Filter::In(_, values) if values.is_list());
        let (lists, others): (Vec<_>, Vec<_>) = rows.filter.conjuncts().iter().partition(is_list);
        let [Filter::In(column, values)] = others[..] else {
            return None;
        };
        let (rung, is_above) = match values.only_range()? {
            [start, end] if *end == Cut::LAST && *start >= Cut::FIRST => (start, true),
            [start, end] if *start == Cut::FIRST => (end, false),
            _ => return None,
        };
        let key = Key {
            rows: rows.with_filter(Filter::all(lists.into_iter().cloned().collect())),
            gives: Gives::Ranks {
                column: column.place,
                is_above,
            },
        };
        Some((key, rung.clone()))
    }

    pub(in crate::live) fn insert(&mut self, feed: FeedId, rung: Cut) {
        self.0.insert((rung, feed));
    }

    pub(in crate::live) fn remove(&mut self, feed: FeedId, rung: Cut) {
        check(self.0.remove(&(rung, feed)), "rank");
    }

    pub(in crate::live) fn has(&self, feed: FeedId, rung: Cut) -> bool {
        self.0.contains(&(rung, feed))
    }

    /// The feeds on the rungs next to this one, each with about how far away that is.
    pub(in crate::live) fn neighbours(&self, rung: &Cut) -> impl Iterator<Item = (u64, FeedId)> {
        let place = (rung.clone(), FeedId(0));
        let (below, above) = (
            self.0.range(..place.clone()).next_back(),
            self.0.range(place..).next(),
        );
        let distance = |other: &Cut| other.datum.rank().abs_diff(rung.datum.rank());
        below
            .into_iter()
            .chain(above)
            .map(move |(other, feed)| (distance(other), *feed))
    }

    /// How each count grows, unless it does not, when rows with these values are counted in or out.
    pub(in crate::live) fn sweep(
        &self,
        mut changes: Vec<(Datum<'_>, isize)>,
        is_above: bool,
    ) -> Vec<(FeedId, isize)> {
        changes.retain(|it| it.0 != Datum::Null);
        changes.sort_unstable();
        let total: isize = changes.iter().map(|it| it.1).sum();
        let (mut growths, mut start, mut below) = (Vec::new(), Cut::FIRST, 0);
        let mut visit = |start: Cut, end: Cut, below: isize| {
            let growth = if is_above { total - below } else { below };
            if growth != 0 {
                let rungs = self.0.range((start, FeedId(0))..=(end, FeedId(u32::MAX)));
                growths.extend(rungs.map(|it| (it.1, growth)));
            }
        };
        for run in changes.chunk_by(|left, right| left.0 == right.0) {
            let [before, after] = Cut::around(run[0].0.clone().into_owned());
            visit(std::mem::replace(&mut start, after), before, below);
            below += run.iter().map(|it| it.1).sum::<isize>();
        }
        visit(start, Cut::LAST, below);
        growths
    }
}
