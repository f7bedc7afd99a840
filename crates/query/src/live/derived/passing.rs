//! Giving derived feeds what came of their plain ones, as whole rows, named columns or totals.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::IndexId;
use reprise_types::protocol::delta::{self, Operation};
use rustc_hash::FxHashMap;

use crate::limits::{JOIN_ROWS_PER_OPERATION, TOTAL_CHARGE};
use crate::live::form::Form;
use crate::live::query::OUTPUT;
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
        let mut earlier = BTreeMap::new();
        for (source, range) in std::mem::take(&mut changes.feeds) {
            let is_owed = |id: &FeedId| *id == source || !replayed.contains(id);
            for id in Vec::from_iter(self.audience(source).filter(is_owed)) {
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
        let query = self.query(id);
        let form = query.form().expect("it has a form");
        let own = match form.is_totals() {
            true => self.update_totals(id, form, operations, tables, earlier)?,
            false => form.project(tables.schema().table(query.table()), operations),
        };
        let [taken, given] = [operations, &own].map(|it| delta::operations(it).count());
        let adding_up = usize::from(form.is_totals()) * form.result.columns.len() * TOTAL_CHARGE;
        (self.open).charge(id, (taken - given) * adding_up.max(JOIN_ROWS_PER_OPERATION));
        self.open.charge_updates(id, given);
        Some(own)
    }

    fn update_totals(
        &mut self,
        id: FeedId,
        form: &Form,
        operations: &[u8],
        tables: &Tables,
        earlier: &Earlier<'_>,
    ) -> Option<Vec<u8>> {
        let plain = self.query(self.derived.bound[&id].plain);
        let Some(tallies) = self.derived.tallies.get_mut(&id) else {
            let add_up =
                |_: &mut Self, budget: &mut _| form.add_up(plain.side(OUTPUT), tables, budget);
            let tallies = self.work_for(&[id], add_up)?;
            return form
                .put(self.derived.tallies.entry(id).or_insert(tallies))
                .ok();
        };

        let (old, table) = (form.put(tallies), tables.schema().table(plain.table()));
        let mut put_key = Vec::new();
        for operation in delta::operations(operations) {
            let (key, was_held, is_held) = match operation.expect("it was just written") {
                Operation::Put(row) => {
                    put_key.clear();
                    table.write_key(&mut put_key, IndexId::PRIMARY, row);
                    (&put_key[..], false, true)
                }
                Operation::Patch { key, .. } => (key, true, true),
                Operation::Remove(key) => (key, true, false),
                Operation::Event(_) => unreachable!("events have no totals"),
            };
            let after = tables.get(plain.table(), key);
            let before = earlier.get(key).copied().unwrap_or(after);
            let [before, after] = [(before, was_held), (after, is_held)]
                .map(|(row, is_held)| row.filter(|_| is_held).map(|it| RowRef::new(table, it)));
            form.replace(tallies, before, after);
        }
        let new = form.put(tallies).ok()?;
        Some(if old.as_ref() == Ok(&new) {
            Vec::new()
        } else {
            new
        })
    }
}
