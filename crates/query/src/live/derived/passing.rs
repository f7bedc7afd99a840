//! Giving derived feeds what came of their plain ones, as whole rows, named columns or totals.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::TableId;
use reprise_types::protocol::delta::{self, Operation};
use rustc_hash::FxHashMap;

use super::totals::RunningTotals;
use crate::limits::{JOIN_ROWS_PER_OPERATION, TOTAL_CHARGE};
use crate::live::form::{Form, Tallies};
use crate::live::step::NetSteps;
use crate::live::{FeedChanges, FeedId, Feeds};
use crate::plan::RowRef;

/// A row's form before a batch, by its key, for one table.
type Earlier<'a> = FxHashMap<&'a [u8], Option<&'a [u8]>>;

impl Feeds {
    /// Ends a batch: gives derived feeds what came of their plain ones, in their own forms. A plain
    /// feed that only they hold is not mentioned.
    pub(in crate::live) fn pass_on(
        &mut self,
        changes: &mut FeedChanges,
        tables: &Tables,
        net: &NetSteps<'_>,
    ) {
        let replayed = std::mem::take(&mut self.derived.replayed);
        let (mut earlier, mut audience) = (BTreeMap::new(), Vec::new());
        for (source, range) in std::mem::take(&mut changes.feeds) {
            let is_owed = |id: &FeedId| *id == source || !replayed.contains(id);
            audience.extend(self.audience(source).filter(is_owed));
            for id in audience.drain(..) {
                if !self.open.is_wanted(id) {
                    continue;
                }
                let Some(form) = self.open.get(id).query.form() else {
                    changes.feeds.push((id, range.clone()));
                    continue;
                };
                // Named columns are copied for each feed, so they count towards the ceiling.
                if !form.is_totals() && changes.operations.len() + range.len() > self.ceiling.bytes
                {
                    self.open.give_up_on(id);
                    continue;
                }
                let table = self.open.get(id).query.table();
                let rows = || net.of(table).iter().map(|it| (it.key, it.before)).collect();
                let earlier = earlier.entry(table).or_insert_with(rows);
                match self.reform(id, &changes.operations[range.clone()], tables, earlier) {
                    Some(operations) => changes.add(id, &operations),
                    None => self.open.give_up_on(id),
                }
            }
        }
        changes.feeds.sort_unstable_by_key(|(id, _)| *id);
    }

    /// The feeds that are told what becomes of one.
    pub(in crate::live) fn audience(&self, id: FeedId) -> impl Iterator<Item = FeedId> {
        let feed = self.open.get(id);
        let is_watched = feed.holders > feed.followers.len();
        (feed.followers.iter().copied()).chain(is_watched.then_some(id))
    }

    /// Turns operations on whole rows into a feed's own, and charges it for those that it drops.
    fn reform(
        &mut self,
        id: FeedId,
        operations: &[u8],
        tables: &Tables,
        earlier: &Earlier<'_>,
    ) -> Option<Vec<u8>> {
        let query = &self.open.get(id).query;
        let (form, table) = (query.form().expect("it has a form"), query.table());
        let adding_up = usize::from(form.is_totals()) * form.result.columns.len() * TOTAL_CHARGE;
        let own = if form.is_totals() {
            let running = self
                .derived
                .totals
                .entry(id)
                .or_insert_with(|| RunningTotals::new(form));
            let (old, changes) = (
                running.get(),
                changed_rows(form, operations, (tables, table), earlier),
            );
            match form.replace(&mut running.change, changes) {
                true => self.announce_totals(id, old, tables)?,
                false => Vec::new(),
            }
        } else {
            form.project(tables.schema().table(table), operations)
        };
        let [taken, given] = [operations, &own].map(|it| delta::operations(it).count());
        (self.open).charge(id, (taken - given) * adding_up.max(JOIN_ROWS_PER_OPERATION));
        self.open.charge_updates(id, given);
        Some(own)
    }

    /// Returns a `Put` of a feed's totals unless they show as the `old` ones did, and `None` if a sum no longer fits.
    fn announce_totals(
        &mut self,
        id: FeedId,
        old: Option<Tallies>,
        tables: &Tables,
    ) -> Option<Vec<u8>> {
        let running = self
            .derived
            .totals
            .get_mut(&id)
            .expect("it has just changed");
        let totals = match running.get() {
            Some(totals) => totals,
            None if running.loading_holds == self.open.get(id).holders => {
                running.has_kept_quiet = true;
                return Some(Vec::new());
            }
            None => {
                let query = self.query(id);
                let totals = self.work_for(&[id], |_, budget| query.add_up(tables, budget))?;
                self.derived.totals[&id].learn(&totals);
                totals
            }
        };
        let form = self.open.get(id).query.totals()?;
        let new = form.put(&totals).ok()?;
        let is_same = !form.is_count() && old.is_some_and(|it| form.put(&it).as_ref() == Ok(&new));
        Some(if is_same { Vec::new() } else { new })
    }
}

/// The rows, before and after, of the operations that bear on some totals.
fn changed_rows<'a>(
    form: &Form,
    operations: &'a [u8],
    (tables, table): (&'a Tables, TableId),
    earlier: &'a Earlier<'a>,
) -> impl Iterator<Item = [Option<RowRef<'a>>; 2]> + use<'a> {
    let totalled = form.totalled_columns();
    let before = move |key: &[u8]| {
        earlier
            .get(key)
            .copied()
            .unwrap_or_else(|| tables.get(table, key))
    };
    let change = move |operation: Result<_, _>| {
        let rows = match operation.expect("it was just written") {
            Operation::Put(row) => [None, Some(row)],
            Operation::Patch { mask, .. } if mask & totalled == 0 => return None,
            Operation::Patch { key, .. } => [before(key), tables.get(table, key)],
            // A row that is only counted is not looked at.
            Operation::Remove(key) if totalled == 0 => [Some(key), None],
            Operation::Remove(key) => [before(key), None],
            Operation::Event(_) => unreachable!("events have no totals"),
        };
        Some(rows.map(|row| row.map(|it| RowRef::new(tables.schema().table(table), it))))
    };
    delta::operations(operations).filter_map(change)
}
