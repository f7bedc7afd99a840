//! Following one batch of changes, within a bound.
//!
//! A budget may run out at any test. The feeds that are then given up on are *silenced* before the next
//! change: no row finds them again, and what had been found for them is thrown away.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::{Change, Tables};
use reprise_types::protocol::delta::Operation;
use reprise_types::{Position, Table, TableId, probe};

use super::feeds::Watched;
use super::finder::Finder;
use super::join::{Join, PartialSteps};
use super::open::OpenFeeds;
use super::query::{OUTPUT, PARTNER};
use super::sorted::sort_from;
use super::step::{Event, NetSteps, Step};
use super::{ChangeLog, FeedChanges, FeedId, Feeds};
use crate::limits::{LEAST_WARMED_FEEDS, MAX_WARMED_CHANGES};
use crate::plan::RowRef;

/// The plain feeds that had a batch's changed rows, for the tables in which some feed has moved since.
#[derive(Default)]
pub(super) struct EarlierMatches(BTreeMap<TableId, Matches>);

/// A sorted list of feeds for each change, and where each list ends.
type Matches = (Vec<FeedId>, Vec<usize>);

impl Feeds {
    /// Works out every feed's operations for a run of whole transactions, given the tables after
    /// them. A row gets at most one operation in a feed; events come one by one, in order, and
    /// are read through [`FeedEvents`](super::FeedEvents).
    pub fn advance<'a>(
        &mut self,
        tables: &Tables,
        changes: &[Change],
        events: impl IntoIterator<Item = Event<'a>>,
    ) -> FeedChanges {
        self.advance_by(
            tables,
            [&ChangeLog::of(Position(0), Position(1), changes, events)],
        )
    }

    /// The steps are changes and events, in the order in which they happened.
    pub(super) fn follow<'a>(
        &mut self,
        tables: &Tables,
        steps: impl Iterator<Item = Step<'a>>,
    ) -> FeedChanges {
        let steps: Vec<_> = (steps.filter(|it| self.tables.contains_key(&it.table))).collect();
        let net = NetSteps::merge(steps.iter().copied().filter(|it| it.as_event().is_none()));
        let events = || (steps.iter()).filter_map(|it| Some((it.table, it.as_event()?)));
        (self.open.work_budget).begin_batch(net.len() + events().count());
        self.warm(tables, &net);
        self.charge_for_gates(&steps);

        let (has_derived, mut earlier) = (!self.derived.is_empty(), EarlierMatches::default());
        if has_derived {
            self.follow_derived(tables, &steps, &net, &mut earlier);
        }
        for (id, steps) in net.by_table() {
            let table = (id, tables.schema().table(id));
            match earlier.0.remove(&id) {
                Some(matches) => self.follow_moved(table, steps, &matches),
                None => self.follow_table(table, steps),
            }
        }
        self.follow_joins(tables, &net);

        let mut listeners = Vec::new();
        for (id, event) in events() {
            self.silence();
            let table = tables.schema().table(id);
            self.tables[&id].find(table, Some(event), &mut self.open, &mut listeners);
            self.outbox.send(Operation::Event(event), listeners.iter());
        }

        self.silence();
        if !self.overrun.is_empty() {
            self.purge();
        }
        while let Some(sizes) =
            (self.outbox).sizes_if_over(self.ceiling.bytes, self.open.id_count())
        {
            self.open.blame(&sizes);
            self.silence();
        }
        let mut changes = self.outbox.deal(self.open.id_count());
        if has_derived {
            self.pass_on(&mut changes, tables);
        }
        self.name_overrun(&mut changes);
        self.count_sending(&changes, steps.len());
        changes
    }

    fn warm(&self, tables: &Tables, net: &NetSteps<'_>) {
        if self.len() < LEAST_WARMED_FEEDS || net.len() > MAX_WARMED_CHANGES {
            return;
        }
        for (id, steps) in net.by_table() {
            let table = tables.schema().table(id);
            let rows = steps.iter().filter_map(|it| it.after.or(it.before));
            let rows = rows.map(|it| RowRef::new(table, it));
            (self.tables[&id].plain).warm(rows.clone(), |feed| self.open.prefetch(feed));
            self.derived.probes.warm(id, rows);
        }
    }

    fn charge_for_gates(&mut self, steps: &[Step<'_>]) {
        let mut counts = BTreeMap::<_, usize>::new();
        (steps.iter()).for_each(|step| *counts.entry(step.table).or_default() += 1);
        for (table, count) in counts {
            let ends = (self.joins.iter())
                .flat_map(|(link, join)| [OUTPUT, PARTNER].map(|it| (link[it], join.matcher(it))));
            let matchers = ends.filter_map(|(end, it)| (end.table == table).then_some(it));
            let matchers = matchers.chain([&self.tables[&table].plain]);
            let payers = matchers.flat_map(Finder::gate_payers);
            let joins = self.joins.iter();
            let joins = joins.filter(|(link, _)| link.iter().any(|end| end.table == table));
            let payers = payers.chain(joins.flat_map(|(_, join)| join.exception_payers()));
            for (feed, work) in payers.chain(self.derived.probes.gate_payers(table)) {
                self.open.charge(feed, work * count);
            }
        }
    }

    fn follow_table(&mut self, (id, table): (TableId, &Table), steps: &[Step<'_>]) {
        let (mut had, mut have, mut steps) = (Vec::new(), Vec::new(), steps.iter());
        while steps.len() > 0 {
            self.silence();
            let (watched, open) = (&self.tables[&id], &mut self.open);
            if watched.plain.is_empty() {
                return;
            }
            while !open.is_interrupted()
                && let Some(step) = steps.next()
            {
                watched.find(table, step.after, open, &mut have);
                // Most updates, such as a move within a chunk, alter nothing that a filter reads.
                if step.touches(table, watched.tested.columns()) {
                    watched.find(table, step.before, open, &mut had);
                    open.work_budget.count_once(&had, &have);
                    self.outbox.send_step(table, step, &had, &have);
                } else {
                    self.outbox.send_step(table, step, &have, &have);
                }
            }
        }
    }

    /// Must come before any plain feed on the table moves.
    pub(super) fn match_earlier(
        &mut self,
        id: TableId,
        tables: &Tables,
        net: &NetSteps<'_>,
        earlier: &mut EarlierMatches,
    ) {
        earlier.0.entry(id).or_insert_with(|| {
            let (table, mut had, mut matches) =
                (tables.schema().table(id), Vec::new(), Matches::default());
            for step in net.of(id) {
                self.silence();
                self.tables[&id].find(table, step.before, &mut self.open, &mut had);
                matches.0.extend_from_slice(&had);
                matches.1.push(matches.0.len());
            }
            matches
        });
    }

    /// Each row goes from the feeds that had it before any moved to those that have it now.
    fn follow_moved(
        &mut self,
        (id, table): (TableId, &Table),
        steps: &[Step<'_>],
        (feeds, ends): &Matches,
    ) {
        let (mut had, mut have, mut start) = (Vec::new(), Vec::new(), 0);
        for (step, &end) in steps.iter().zip(ends) {
            self.silence();
            let open = &mut self.open;
            self.tables[&id].find(table, step.after, open, &mut have);
            had.clear();
            had.extend(feeds[start..end].iter().filter(|&&it| open.is_wanted(it)));
            open.work_budget.count_once(&had, &have);
            self.outbox.send_step(table, step, &had, &have);
            start = end;
        }
    }

    /// A join keeps lists of feeds while it works, so one that is interrupted begins again.
    fn follow_joins(&mut self, tables: &Tables, net: &NetSteps<'_>) {
        let mut partial = PartialSteps::default();
        for link in Vec::from_iter(self.joins.keys().copied()) {
            loop {
                self.silence();
                let (sent, join) = (self.outbox.sent(), self.joins.get_mut(&link));
                let follow = |join: &mut Join| {
                    let steps = partial.for_join(join, tables, net);
                    join.follow(tables, steps, &mut self.open, &mut self.outbox)
                };
                if join.is_none_or(follow) {
                    break;
                }
                self.outbox.take_back(sent);
            }
        }
    }

    /// Stops all work for the feeds that have just been given up on.
    pub(super) fn silence(&mut self) {
        if !self.open.is_interrupted() {
            return;
        }
        for id in std::mem::take(&mut self.open.unsilenced) {
            if let Some(mut feed) = self.open.lift_one(id, |it| it.is_given_up && !it.is_silent) {
                self.stop_finding(id, &feed);
                feed.is_silent = true;
                self.open.insert(id, feed);
                self.overrun.push(id);
            }
        }
        // Feeds that fail one at a time are too many for each to have the outbox gone through.
        if self.open.work_budget.take_purge() {
            self.purge();
        }
    }

    fn purge(&mut self) {
        let open = &self.open;
        self.outbox.keep_only(|id| open.is_wanted(id));
        self.open.work_budget.keep_updates(self.outbox.sent());
    }

    /// Ends a batch. Whatever comes to a feed that was given up on has missed its changes too.
    pub(super) fn name_overrun(&mut self, changes: &mut FeedChanges) {
        self.silence();
        if self.overrun.is_empty() {
            return;
        }
        probe::reached("query: a feed overran");
        let given_up = std::mem::take(&mut self.overrun).into_iter();
        let given_up = given_up.filter(|&id| self.open.find(id).is_some_and(|it| it.is_given_up));
        let overrun = BTreeSet::from_iter(given_up.flat_map(|id| self.audience(id)));

        overrun.iter().for_each(|&id| self.open.give_up_on(id));
        self.silence();
        self.overrun.clear();
        overrun.iter().for_each(|&id| self.remove_derived(id));
        changes.feeds.retain(|(id, _)| !overrun.contains(id));
        if !probe::planted("hide-overrun") {
            changes.overrun.extend(overrun);
        }
    }
}

impl Watched {
    /// Leaves in `feeds`, sorted, the plain feeds that want `row`.
    fn find(
        &self,
        table: &Table,
        row: Option<&[u8]>,
        open: &mut OpenFeeds,
        feeds: &mut Vec<FeedId>,
    ) {
        feeds.clear();
        if let Some(row) = row.map(|bytes| RowRef::new(table, bytes)) {
            self.plain.candidates(row, |feed| feeds.push(feed));
            feeds.iter().for_each(|&feed| open.prefetch(feed));
            sort_from(feeds, 0);
            let mut point = None;
            feeds.retain(|&feed| open.confirm(feed, row, &mut point));
        }
    }
}
