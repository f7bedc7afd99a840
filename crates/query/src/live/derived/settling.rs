//! Bringing the probes that a batch has stirred up to date, and telling their feeds.

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::{Error, Table, probe};

use super::Batch;
use crate::Budget;
use crate::limits::{PREFETCH_DISTANCE, SPARE_READ_FACTOR, TOTAL_CHARGE, VALUES_PER_ROW_CHARGE};
use crate::live::audit::check;
use crate::live::probes::{Edit, Edits, Gives, Hit, Kept, Key, List, Place, ProbeId, Values};
use crate::live::sorted::{FeedSet, sort_from};
use crate::live::step::Step;
use crate::live::{FeedId, Feeds};
use crate::plan::{Datum, Edge, Resolver, RowRef, Selection, Top};

/// The feeds whose subqueries a batch has concerned. Both lists are sorted.
#[derive(Default)]
pub(super) struct Stale {
    /// Each with a probe of its own whose values have changed.
    pub(super) inputs: Vec<(FeedId, ProbeId)>,
    /// Those that must be given the batch's events one by one.
    pub(super) listeners: Vec<FeedId>,
}

/// What a new probe keeps as of the resolver's moment, and where its anchors should end.
pub(super) fn read(
    key: &Key,
    resolver: &Resolver<'_>,
    budget: &mut Budget,
) -> Result<(Kept, Option<Edge>), Error> {
    let (mut kept, mut edge) = (Kept::default(), None);
    let rows = match (&key.rows.top, key.gives) {
        (Some(top), _) => {
            let (list, mut rows) = read_list(&key.rows, top, resolver, budget)?;
            let last = rows
                .last()
                .filter(|_| !list.is_whole() && key.is_narrowed_eagerly());
            // One range is quicker to anchor. If many rows tie with the last, it is narrowed later.
            let first_key =
                |&row: &RowRef<'_>| Edge::from([row.datum(top.order[0].column.place).into_owned()]);
            (kept.list, edge) = (Some(list), last.map(first_key));
            rows.truncate(top.limit);
            rows
        }
        (None, Gives::Values(_)) => resolver.rows(&key.rows, budget)?,
        (None, _) => Vec::new(),
    };
    if let Gives::Values(column) = key.gives {
        let values = rows.iter().map(|row| row.datum(column));
        Resolver::pay_for_keeping(values.clone(), budget)?;
        kept.values = Some(Values::new(values));
    }
    if key.gives == Gives::Count {
        kept.values = Some(Values::new(
            [resolver.count(&key.rows, budget)?].into_iter(),
        ));
    }
    Ok((kept, edge))
}

/// Spares may lie far along an index, and a query that could be loaded must not fail for those.
fn read_list<'a>(
    rows: &Selection,
    top: &Top,
    resolver: &Resolver<'a>,
    budget: &mut Budget,
) -> Result<(List, Vec<RowRef<'a>>), Error> {
    let schema = resolver.tables().schema();
    let spared = Top {
        limit: List::capacity(top.limit),
        ..top.clone()
    };
    let trial = (SPARE_READ_FACTOR * spared.limit).min(budget.rows / 4);
    let tried = budget.capped(trial, |budget| resolver.first_rows(rows, &spared, budget));
    let (edge, mut first) = tried.or_else(|_| {
        // Without an index that gives the order, all the rows are read anyway.
        let is_ordered = rows.access_in_order(schema, top).0.is_ordered();
        resolver.first_rows(rows, if is_ordered { top } else { &spared }, budget)
    })?;
    top.keep_first(usize::MAX, &mut first);
    let list = List::new(top, schema.table(rows.table), &first, edge.is_none());
    Ok((list, first))
}

impl<'a> Batch<'a> {
    fn table_of(&self, key: &Key) -> &'a Table {
        self.tables.schema().table(key.rows.table)
    }

    /// The rows that these hits have taken out of a probe, and put into it.
    fn rows<'h>(
        &self,
        key: &Key,
        hits: &'h [Hit],
    ) -> impl Iterator<Item = [Option<RowRef<'a>>; 2]> + use<'a, 'h> {
        let (table, steps) = (self.table_of(key), self.net.of(key.rows.table));
        (hits.iter()).map(move |it| shown(table, &steps[it.step as usize], [it.had, it.has]))
    }

    /// A row that a list has.
    pub(super) fn row_at(&self, key: &Key, place: &Place) -> RowRef<'a> {
        let row = self.tables.get(key.rows.table, &place.key);
        check(row.is_some(), "first rows");
        RowRef::new(self.table_of(key), row.unwrap_or_default())
    }
}

fn shown<'a>(table: &'a Table, step: &Step<'a>, [had, has]: [bool; 2]) -> [Option<RowRef<'a>>; 2] {
    let rows = [step.before.filter(|_| had), step.after.filter(|_| has)];
    rows.map(|row| row.map(|it| RowRef::new(table, it)))
}

/// A column's values in rows that go and come, each with the sign of that.
pub(super) fn signed<'a>(
    rows: impl Iterator<Item = [Option<RowRef<'a>>; 2]>,
    column: u16,
) -> Vec<(Datum<'a>, isize)> {
    let value = |(row, sign): (Option<RowRef<'a>>, isize)| Some((row?.datum(column), sign));
    let signed = rows.flat_map(|rows| rows.into_iter().zip([-1, 1]));
    signed.filter_map(value).collect()
}

impl Feeds {
    /// Settles those that subqueries have.
    pub(super) fn settle_values(
        &mut self,
        stirred: &[ProbeId],
        has_events: bool,
        batch: &Batch<'_>,
    ) -> Stale {
        let mut stale = Stale::default();
        for (place, &id) in stirred.iter().enumerate() {
            self.silence();
            self.derived.probes.prefetch_ahead(&stirred[place..], true);
            let probe = self
                .derived
                .probes
                .try_get(id)
                .filter(|it| it.gives_values());
            let has_changed = match probe.map(|it| it.key.gives) {
                Some(Gives::Values(column)) => self.settle_column(id, column, batch),
                Some(_) => self.settle_count(id),
                None => continue,
            };
            let feeds = self.derived.probes.get(id).feeds.iter().copied();
            let changed = feeds.clone().take_while(|_| has_changed);
            stale.inputs.extend(changed.map(|it| (it, id)));
            let is_listener = |it: &FeedId| self.derived.bound[it].template.plan.is_on_events;
            (stale.listeners).extend(feeds.take_while(|_| has_events).filter(is_listener));
        }
        self.silence();
        stale.inputs.sort_unstable();
        sort_from(&mut stale.listeners, 0);
        stale
    }

    /// Says whether its values have changed.
    fn settle_column(&mut self, id: ProbeId, column: u16, batch: &Batch<'_>) -> bool {
        let hits = std::mem::take(&mut self.derived.probes.get_mut(id).hits);
        let has_list = self.derived.probes.get(id).kept.list.is_some();
        let edits = has_list.then(|| self.settle_list(id, &hits, batch));
        let probe = self.derived.probes.get_mut(id);
        let key = &probe.key;
        let rows_of = |edit: &Edit| match edit {
            Edit::Changed(step, is_shown) => {
                let steps = batch.net.of(key.rows.table);
                shown(batch.table_of(key), &steps[*step as usize], *is_shown)
            }
            Edit::Left(place) => [Some(batch.row_at(key, place)), None],
            Edit::Entered(place) => [None, Some(batch.row_at(key, place))],
        };
        let changes = match edits {
            Some(edits) => signed(edits.iter().map(rows_of), column),
            None => signed(batch.rows(key, &hits), column),
        };
        let values = probe.values_mut();
        let work = usize::from(!changes.is_empty()) * values.len() / VALUES_PER_ROW_CHARGE;
        let has_changed = values.apply(changes);
        self.open.charge(probe.payer(), work);
        self.renew_lease(id);
        has_changed
    }

    /// Says the same.
    fn settle_count(&mut self, id: ProbeId) -> bool {
        let probe = self.derived.probes.get_mut(id);
        let hits = std::mem::take(&mut probe.hits);
        let growth = hits
            .iter()
            .map(|it| i128::from(it.has) - i128::from(it.had))
            .sum();
        let count = probe
            .values()
            .found()
            .values
            .numbers()
            .and_then(|it| it.first());
        let counts = count.and_then(|&old| Some([(old, -1), (old.checked_add_signed(growth)?, 1)]));
        check(counts.is_some(), "count");
        let counts = counts.into_iter().flatten();
        (probe.values_mut()).apply(
            counts
                .map(|(count, sign)| (Datum::Number(count), sign))
                .collect(),
        )
    }

    /// Settles the rest.
    pub(super) fn settle_ends(&mut self, stirred: &[ProbeId], batch: &Batch<'_>) {
        for (place, &id) in stirred.iter().enumerate() {
            self.silence();
            self.derived.probes.prefetch_ahead(&stirred[place..], false);
            let probe = self.derived.probes.try_get(id);
            let Some(gives) = probe.filter(|it| !it.gives_values()).map(|it| it.key.gives) else {
                continue;
            };
            let hits = std::mem::take(&mut self.derived.probes.get_mut(id).hits);
            match gives {
                Gives::Ranks { column, is_above } => {
                    let probe = self.derived.probes.get(id);
                    let changes = signed(batch.rows(&probe.key, &hits), column);
                    let growths = probe.kept.ladder.sweep(changes, is_above);
                    for (place, &(feed, growth)) in growths.iter().enumerate() {
                        if let Some(&(later, _)) = growths.get(place + 2 * PREFETCH_DISTANCE) {
                            self.derived.prefetch_totals(later);
                        }
                        self.change_totals(feed, |_, tallies| tallies.count(growth));
                    }
                }
                Gives::Totals(_) => self.settle_totals(id, &hits, batch),
                // A limit of none has no list.
                _ if self.derived.probes.get(id).kept.list.is_none() => {}
                _ => {
                    let edits = self.settle_list(id, &hits, batch);
                    self.send_edits(id, &edits, batch);
                }
            }
        }
    }

    fn settle_totals(&mut self, id: ProbeId, hits: &[Hit], batch: &Batch<'_>) {
        let rows = Vec::from_iter(batch.rows(&self.derived.probes.get(id).key, hits));
        for &feed in self.members(id).iter() {
            let mut totals = 0;
            self.change_totals(feed, |form, tallies| {
                totals = form.result.columns.len();
                form.replace(tallies, rows.iter().copied());
            });
            // The first change leads to an update.
            let idle = rows.len().saturating_sub(1) * totals * TOTAL_CHARGE;
            self.open.charge(feed, idle);
        }
    }

    /// If the list had to be read again and that failed, its feeds are given up on.
    fn settle_list(&mut self, id: ProbeId, hits: &[Hit], batch: &Batch<'_>) -> Edits {
        let probe = self.derived.probes.get_mut(id);
        let (table, steps) = (
            batch.table_of(&probe.key),
            batch.net.of(probe.key.rows.table),
        );
        let list = probe.list_mut();
        let old_edge = list.edge().cloned();
        (hits.iter()).for_each(|&hit| list.apply(table, hit, &steps[hit.step as usize]));
        if list.is_short() && self.refill(id, batch.tables).is_none() {
            return Edits::new();
        }

        let probe = self.derived.probes.get_mut(id);
        let list = probe.kept.list.as_ref().expect("it has a list");
        let edits = list.edits(&probe.key.rows, table, old_edge.as_ref(), hits, steps);
        let is_too_wide = probe.is_too_wide();
        let list = probe.list_mut();
        list.trim();
        if is_too_wide && !list.is_whole() {
            let last = list.bound_at_last().clone();
            let top = probe.key.rows.top.as_ref().expect("it has a list");
            let edge = top.edge_at(batch.row_at(&probe.key, &last));
            (self.derived.probes).shift(id, None, Some(&edge), batch.tables.schema());
        }
        self.renew_lease(id);
        edits
    }

    fn refill(&mut self, id: ProbeId, tables: &Tables) -> Option<()> {
        probe::reached("query: a list of first rows runs out of spares");
        let feeds = self.members(id);
        self.work_for(&feeds, |feeds, budget| {
            let probes = &mut feeds.derived.probes;
            let (kept, edge) = read(&probes.get(id).key, &Resolver::new(tables, None), budget)?;
            let old = std::mem::replace(&mut probes.get_mut(id).kept.list, kept.list);
            old.iter().for_each(List::check_seal);
            probes.shift(id, None, edge.as_ref(), tables.schema());
            Ok(())
        })?;
        self.charge_for_anchors(feeds[0], self.derived.probes.get(id).anchor_count());
        Some(())
    }

    fn send_edits(&mut self, id: ProbeId, edits: &[Edit], batch: &Batch<'_>) {
        let feeds = self.members(id);
        let key = &self.derived.probes.get(id).key;
        let (table, steps) = (batch.table_of(key), batch.net.of(key.rows.table));
        for edit in edits {
            match edit {
                Edit::Changed(step, is_shown) => {
                    let [had, have] = is_shown.map(|it| if it { &feeds[..] } else { &[] });
                    (self.outbox).send_step(table, &steps[*step as usize], had, have);
                }
                Edit::Left(place) => self
                    .outbox
                    .send(Operation::Remove(&place.key), feeds.iter()),
                Edit::Entered(place) => {
                    let row = batch.row_at(key, place).bytes;
                    self.outbox.send(Operation::Put(row), feeds.iter());
                }
            }
        }
        (feeds.iter()).for_each(|&it| self.open.charge_updates(it, edits.len()));
    }

    /// Gives up on its feeds if it has outgrown their memory.
    pub(super) fn renew_lease(&mut self, id: ProbeId) {
        if !self.derived.probes.get_mut(id).renew_lease(&self.open) {
            (self.members(id).iter()).for_each(|&it| self.open.give_up_on(it));
        }
    }

    fn members(&self, id: ProbeId) -> FeedSet {
        self.derived.probes.get(id).feeds.clone()
    }
}
