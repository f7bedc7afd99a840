//! Following the feeds that share a join.
//!
//! A row is in such a feed if it passes the feed's filter and some partner, a row of the other
//! table with the same join value, passes the other filter. Both tables may have changed, so for
//! each join value that comes up we rebuild its partners as they were before the batch, beside how
//! they are now. That is done once, for all the feeds. A row's feeds are then found for each of
//! the two moments, and the difference is what to send. Nothing assumes one partner to a row.
//!
//! Anyone can ask for a join on a column that a million rows share. So what is read for a change,
//! beyond what its output justifies, is charged to the feeds that it was read for.

mod charging;
mod excepted;
mod partial;
mod partners;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use foldhash::fast::FixedState;
use reprise_store::Tables;
use reprise_types::{Error, ErrorCode, IndexId, Table, Visibility, probe};
use rustc_hash::{FxHashMap, FxHashSet};

use self::excepted::{Excluders, is_excepted};
pub(super) use self::partial::PartialSteps;
use super::anchor::Anchors;
use super::finder::Finder;
use super::open::OpenFeeds;
use super::outbox::Outbox;
use super::query::{Link, OUTPUT, PARTNER};
use super::sorted::{select, sort_from};
use super::step::Step;
use super::{FeedId, LiveQuery};
use crate::Budget;
use crate::limits::{JOIN_ROWS_PER_CHANGE, LEAST_KEPT_CANDIDATES, MAX_KEPT_CANDIDATES};
use crate::plan::{ColumnCounts, ColumnSet, Cover, Datum, Filter, RowRef};

/// The feeds that join the same two columns, the same way round.
pub(super) struct Join {
    link: Link,
    /// That of its far side, if it has one.
    cover: Cover,
    /// Those of its ends that are partial.
    index_predicates: [Option<Arc<Filter>>; 2],
    excluders: Excluders,
    /// By side, as are the matchers. Each feed is on one; those with no anchors on the partner's. One that
    /// may see private rows is on the far side too.
    feeds: [BTreeSet<FeedId>; 2],
    matchers: [Finder; 2],
    /// The partner's columns that the filters read.
    tested: ColumnCounts,
    /// By side: rows read in vain for all of its feeds alike, and not yet shared out among them.
    unshared: [usize; 2],
    max_batch_rows: usize,
}

/// A join value's partners at one moment, as places in the lists of a [`Pass`].
#[derive(Clone, Default)]
struct Partners {
    rows: Range<usize>,
    /// The feeds, among those anchored on the partner, that one of the rows satisfies. Sorted.
    feeds: Range<usize>,
}

/// One join's work on one batch.
struct Pass<'a> {
    join: &'a Join,
    open: &'a mut OpenFeeds,
    tables: &'a Tables,
    budget: Budget,
    /// The earlier forms of the partners whose change matters, sorted by join value.
    departed: Vec<(Datum<'a>, RowRef<'a>)>,
    /// Their present forms.
    arrived: FxHashSet<&'a [u8]>,
    /// The same by join value, if that is their primary key. They then need not be looked up.
    by_key: FxHashMap<Datum<'a>, RowRef<'a>>,
    /// Where in `candidates` the feeds are that might want each of those rows, if they are many.
    searched: FxHashMap<&'a [u8], Range<usize>>,
    candidates: Vec<FeedId>,
    /// The join values of both forms.
    disturbed: BTreeSet<Datum<'a>>,
    /// Those of them at which some feed may have gained or lost a partner.
    unsettled: BTreeSet<Datum<'a>>,
    /// What this pass adds to [`Join::unshared`].
    unshared: [usize; 2],
    /// Before the batch, and after it. By value, by whether their feeds have been found, and by the values
    /// for which exceptions have left some out.
    known: FxHashMap<(Datum<'a>, bool, Vec<Datum<'a>>), [Partners; 2]>,
    rows: Vec<RowRef<'a>>,
    feeds: Vec<FeedId>,
}

impl Join {
    pub(super) fn new(
        link: Link,
        query: &LiveQuery,
        hasher: &FixedState,
        max_batch_rows: usize,
    ) -> Self {
        Self {
            link,
            cover: query.far().map(|it| it.cover.clone()).unwrap_or_default(),
            index_predicates: [OUTPUT, PARTNER].map(|side| query.predicate(side).cloned()),
            excluders: Excluders::default(),
            feeds: Default::default(),
            matchers: [OUTPUT, PARTNER].map(|_| Finder::new(hasher)),
            tested: ColumnCounts::default(),
            unshared: [0; 2],
            max_batch_rows,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.feeds.iter().all(BTreeSet::is_empty)
    }

    pub(super) fn matcher(&self, side: usize) -> &Finder {
        &self.matchers[side]
    }

    /// Each with the comparisons that it owes for any change to either table.
    pub(super) fn exception_payers(&self) -> impl Iterator<Item = (FeedId, usize)> {
        self.excluders.payers.iter().map(|(&feed, &it)| (feed, it))
    }

    pub(super) fn insert(&mut self, feed: FeedId, query: &LiveQuery, anchors: Option<&Anchors>) {
        for (side, anchors) in places(anchors) {
            self.feeds[side].insert(feed);
            self.matchers[side].insert(feed, anchors);
        }
        self.tested.add(query.side(PARTNER).filter.columns(PARTNER));
        if let Some(far) = query.far() {
            self.excluders.insert(feed, far);
        }
    }

    pub(super) fn remove(&mut self, feed: FeedId, query: &LiveQuery, anchors: Option<&Anchors>) {
        for (side, anchors) in places(anchors) {
            self.feeds[side].remove(&feed);
            self.matchers[side].remove(feed, anchors);
        }
        self.tested
            .remove(query.side(PARTNER).filter.columns(PARTNER));
        if let Some(far) = query.far() {
            self.excluders.remove(feed, far);
        }
    }

    /// Whether all that an `insert` with the same arguments did is still there.
    pub(super) fn finds(&self, feed: FeedId, query: &LiveQuery, anchors: Option<&Anchors>) -> bool {
        query.link() == Some(&self.link)
            && query.far().is_none_or(|it| it.cover == self.cover)
            && (0..2).all(|side| query.predicate(side) == self.index_predicates[side].as_ref())
            && self
                .tested
                .covers(query.side(PARTNER).filter.columns(PARTNER))
            && places(anchors).all(|(side, _)| {
                let (feeds, matcher) = (&self.feeds[side], &self.matchers[side]);
                feeds.contains(&feed) && matcher.has(feed) && matcher.len() == feeds.len()
            })
    }

    #[cfg(test)]
    pub(super) fn copies_mut(&mut self) -> (&mut Cover, &mut [Option<Arc<Filter>>; 2]) {
        (&mut self.cover, &mut self.index_predicates)
    }

    /// Says whether it got to the end without being interrupted.
    pub(super) fn follow(
        &mut self,
        tables: &Tables,
        [outputs, partners]: [&[Step<'_>]; 2],
        open: &mut OpenFeeds,
        outbox: &mut Outbox,
    ) -> bool {
        let earned = (outputs.len() + partners.len()) * JOIN_ROWS_PER_CHANGE;
        if earned == 0 {
            return true;
        }

        let rows = self.max_batch_rows.saturating_add(earned);
        let mut pass = Pass::new(self, open, tables, rows);
        pass.note_partners(partners);
        let followed = pass.follow_changed_rows(outputs, outbox);
        let followed = followed.and_then(|()| pass.follow_unchanged_rows(outputs, outbox));

        let unshared = pass.unshared;
        if open.is_interrupted() {
            return false;
        }
        self.share_out(unshared, open);
        if followed.is_err() {
            (self.feeds.iter().flatten()).for_each(|&feed| open.give_up_on(feed));
        }
        true
    }

    fn share_out(&mut self, rows: [usize; 2], open: &mut OpenFeeds) {
        for ((feeds, unshared), rows) in self.feeds.iter().zip(&mut self.unshared).zip(rows) {
            *unshared += rows;
            if (1..=*unshared).contains(&feeds.len()) {
                let share = std::mem::take(unshared) / feeds.len();
                feeds.iter().for_each(|&feed| open.charge(feed, share));
            }
        }
    }
}

impl<'a> Pass<'a> {
    fn new(join: &'a Join, open: &'a mut OpenFeeds, tables: &'a Tables, rows: usize) -> Self {
        Self {
            join,
            open,
            tables,
            budget: Budget {
                rows,
                ..Budget::UNLIMITED
            },
            departed: Vec::new(),
            arrived: FxHashSet::default(),
            by_key: FxHashMap::default(),
            searched: FxHashMap::default(),
            candidates: Vec::new(),
            disturbed: BTreeSet::new(),
            unsettled: BTreeSet::new(),
            unshared: [0; 2],
            known: FxHashMap::default(),
            rows: Vec::new(),
            feeds: Vec::new(),
        }
    }

    fn table(&self, side: usize) -> &'a Table {
        self.tables.schema().table(self.join.link[side].table)
    }

    fn check_interruption(&self) -> Result<(), Error> {
        // These rows are charged only at the end of the pass, which is too late for a batch that must hurry.
        let is_too_slow = self.unshared.iter().sum::<usize>() > crate::limits::MAX_JOIN_BATCH_ROWS
            && self.open.work_budget.hurry.is_on();
        match self.open.is_interrupted() || is_too_slow {
            true => Err(ErrorCode::Throttled.because("some feeds have been given up on")),
            false => Ok(()),
        }
    }

    /// A partner that changed only where no filter looks can stand in for its earlier self.
    fn note_partners(&mut self, steps: &[Step<'a>]) {
        let (table, column) = (self.table(PARTNER), self.join.link[PARTNER].column);
        let partial = self
            .join
            .cover
            .predicate
            .iter()
            .filter(|_| self.join.link[PARTNER].is_far);
        let partial = partial.flat_map(|it| it.columns(0).places());
        let watched = partial.fold(self.join.tested.columns().with(column), ColumnSet::with);
        for step in steps.iter().filter(|step| step.touches(table, watched)) {
            if self.open.is_interrupted() {
                return;
            }
            for row in [step.before, step.after].into_iter().flatten() {
                let row = RowRef::new(table, row);
                self.disturbed.insert(row.datum(column));
                let is_wanted =
                    !self.join.feeds[OUTPUT].is_empty() && !self.join.is_private(PARTNER, row);
                if self.search(row) || is_wanted {
                    self.unsettled.insert(row.datum(column));
                }
            }
            self.arrived.extend(step.after);
            let keyed = step.after.filter(|_| table.indexes[0].columns == [column]);
            self.by_key.extend(
                keyed
                    .map(|it| RowRef::new(table, it))
                    .map(|it| (it.datum(column), it)),
            );
            let before = step.before.map(|row| RowRef::new(table, row));
            self.departed
                .extend(before.map(|row| (row.datum(column), row)));
        }
        self.departed
            .sort_unstable_by(|left, right| left.0.cmp(&right.0));
    }

    /// Says whether any feed might want a partner that has changed, and keeps those that were costly to find.
    fn search(&mut self, row: RowRef<'a>) -> bool {
        let start = self.candidates.len();
        self.join.matchers[PARTNER].candidates(row, |feed| self.candidates.push(feed));
        let found = start..self.candidates.len();
        (self.candidates[start..].iter()).for_each(|&feed| self.open.charge_updates(feed, 1));
        match found.len() >= LEAST_KEPT_CANDIDATES && found.end <= MAX_KEPT_CANDIDATES {
            true => _ = self.searched.insert(row.bytes, found.clone()),
            false => self.candidates.truncate(start),
        }
        !found.is_empty()
    }

    fn follow_changed_rows(
        &mut self,
        steps: &[Step<'a>],
        outbox: &mut Outbox,
    ) -> Result<(), Error> {
        let (table, column) = (self.table(OUTPUT), self.join.link[OUTPUT].column);
        let mut members = [Vec::new(), Vec::new()];
        for step in steps {
            let start = (self.budget.rows, outbox.sent());
            for (moment, row) in [step.before, step.after].into_iter().enumerate() {
                members[moment].clear();
                let row = row.map(|row| RowRef::new(table, row));
                if let Some(row) = row.filter(|&row| !self.is_hidden_from_all(row)) {
                    let is_matched = !self.join.is_private(OUTPUT, row);
                    let far = self.exceptable(OUTPUT, row);
                    let partners = self.partners(row.datum(column), is_matched, far)?;
                    self.find(row, &partners[moment], &mut members[moment])?;
                }
            }
            self.open.work_budget.count_once(&members[0], &members[1]);
            outbox.send_step(table, step, &members[0], &members[1]);
            let unclaimed = self.charge_recipients(start, outbox);
            let side = match self.join.feeds[PARTNER].is_empty() {
                true => OUTPUT,
                false => PARTNER,
            };
            self.unshared[side] += unclaimed;
        }
        Ok(())
    }

    /// The partners of such a row are not read, since the charge would show that it has changed.
    fn is_hidden_from_all(&self, row: RowRef<'_>) -> bool {
        let mut is_hidden = self.join.is_private(OUTPUT, row)
            || (matches!(self.table(OUTPUT).visibility, Visibility::Rule(_))
                && (self.join.feeds[PARTNER].is_empty() || self.join.link[PARTNER].is_far));
        if is_hidden {
            self.join.matchers[OUTPUT].candidates(row, |_| is_hidden = false);
        }
        is_hidden
    }

    /// Moves the rows that did not change themselves, but whose partners did.
    fn follow_unchanged_rows(
        &mut self,
        steps: &[Step<'a>],
        outbox: &mut Outbox,
    ) -> Result<(), Error> {
        if self.unsettled.is_empty() || probe::planted("join-misses-other-side") {
            return Ok(());
        }
        let table = self.table(OUTPUT);
        let changed: FxHashSet<_> = steps.iter().filter_map(|step| step.after).collect();
        let (mut rows, mut key, mut had, mut have) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());

        for value in std::mem::take(&mut self.unsettled) {
            let start = (self.budget.rows, outbox.sent());
            let [before, after] = self.partners(value.clone(), true, None)?;
            let is_settled = self.feeds[before.feeds.clone()] == self.feeds[after.feeds.clone()];
            if !is_settled || !self.join.feeds[OUTPUT].is_empty() {
                self.join.link[OUTPUT].collect(self.tables, &value, &mut self.budget, &mut rows)?;
            }

            let [before, after] = self.differences(before, after, !rows.is_empty());
            for row in rows.drain(..).filter(|row| !changed.contains(row.bytes)) {
                self.find(row, &before, &mut had)?;
                self.find(row, &after, &mut have)?;
                key.clear();
                table.write_key(&mut key, IndexId::PRIMARY, row.bytes);
                outbox.send_moves(&key, Some(row.bytes), &had, &have);
            }
            let unclaimed = self.charge_recipients(start, outbox);
            if unclaimed > 0 {
                self.charge_for_partners(&value, unclaimed);
            }
        }
        Ok(())
    }

    /// A row that has not changed enters or leaves only the feeds that have gained or lost its partners.
    /// In a crowd those are a few of hundreds, so the others are left out of both moments.
    fn differences(&mut self, before: Partners, after: Partners, is_needed: bool) -> [Partners; 2] {
        let has_far_side = self.join.link.iter().any(|end| end.is_far);
        if !is_needed || has_far_side || !self.join.feeds[OUTPUT].is_empty() {
            return [before, after];
        }
        [(&before, &after), (&after, &before)].map(|(own, other)| {
            let [ours, theirs] = [own, other].map(|it| &self.feeds[it.feeds.clone()]);
            let (only, first) = (
                Vec::from_iter(select(ours, theirs, false).copied()),
                self.feeds.len(),
            );
            self.feeds.extend(only);
            Partners {
                rows: own.rows.clone(),
                feeds: first..self.feeds.len(),
            }
        })
    }

    /// Leaves in `members`, sorted, the feeds that have `row` when it has these partners.
    fn find(
        &mut self,
        row: RowRef<'a>,
        partners: &Partners,
        members: &mut Vec<FeedId>,
    ) -> Result<(), Error> {
        self.check_interruption()?;
        members.clear();
        if partners.rows.is_empty() || self.find_privately(row, partners.rows.clone(), members) {
            return Ok(());
        }

        let rows = &self.rows[partners.rows.clone()];
        if !self.join.link[OUTPUT].is_far {
            self.join.matchers[OUTPUT].candidates(row, |feed| members.push(feed));
        }
        self.budget.spend_rows(members.len() * (rows.len() - 1))?;
        if let &[only] = rows
            && let Some(far) = self.exceptable(PARTNER, only)
        {
            members.retain(|&feed| !is_excepted(self.open, feed, PARTNER, far));
        }
        members.retain(|&feed| rows.iter().any(|&row| self.open.test(feed, PARTNER, row)));

        members.extend_from_slice(&self.feeds[partners.feeds.clone()]);
        sort_from(members, 0);
        if let Some(far) = self.exceptable(OUTPUT, row) {
            members.retain(|&feed| !is_excepted(self.open, feed, OUTPUT, far));
        }
        members.retain(|&feed| self.open.test(feed, OUTPUT, row));
        Ok(())
    }
}

/// The sides on which a feed is, each with its anchors there.
fn places(anchors: Option<&Anchors>) -> impl Iterator<Item = (usize, Option<&Anchors>)> {
    let far = anchors.and_then(|it| it.far.as_deref());
    let far = far.filter(|it| !it.groups.is_empty()).map(Some);
    let all = [anchors].into_iter().chain(far);
    all.map(|it| (it.map_or(PARTNER, |it| it.side), it))
}

/// The earlier forms of the partners that had this join value.
fn departed_from<'a, 'b>(
    departed: &'b [(Datum<'a>, RowRef<'a>)],
    value: &'b Datum<'a>,
) -> impl Iterator<Item = &'b RowRef<'a>> {
    let first = departed.partition_point(|(other, _)| other < value);
    let same = (departed[first..].iter()).take_while(move |(other, _)| other == value);
    same.map(|(_, row)| row)
}
