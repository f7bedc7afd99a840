//! Choosing the index ranges that hold a table's matching rows, and reading them.

mod counting;
mod detours;
mod first_rows;

use std::cmp::Reverse;

use reprise_store::{Direction, Entries, KeyRange, Tables};
use reprise_types::{Error, IndexId, Table, TableId};

use self::detours::{Excepted, Rest};
use self::first_rows::Fallback;
use super::cross::Cross;
use super::fit::Fit;
use super::secrecy::Passed;
use super::{Filter, Merit, Region, RowRef, SortKey, Source, Toll};
use crate::Budget;
use crate::limits::{ENTRIES_PER_ROW_CHARGE, MAX_INDEX_RANGES};

/// Why a search ends early.
pub(crate) enum Halt {
    Enough,
    Failed(Error),
}

/// A way to read each row that could pass a filter, once.
#[derive(Debug)]
pub(crate) struct Access {
    /// The table's visibility rule, if the viewer is under one.
    rule: Filter,
    table: TableId,
    scans: Vec<Scan>,
    /// These list the hidden rows that those may lead to.
    exceptions: Vec<Scan>,
    rest: Option<Box<Rest>>,
    fallback: Option<Box<Fallback>>,
    /// Ranges that are paid for, and not read.
    padding: usize,
    /// Set if the rule alone chose the scans, since no index could keep to the rows that pass it.
    has_hidden_rows: bool,
    /// Set if reading this way round gives the order that was asked for.
    order: Option<Direction>,
    pub(crate) merit: Merit,
}

#[derive(Debug)]
struct Scan {
    /// Holds for the rows of its region.
    region: Filter,
    index: IndexId,
    /// In order, and apart.
    ranges: Vec<KeyRange>,
    cross: Option<Cross>,
    /// If not, each range is a unique key.
    is_all_visible: bool,
    /// Whether it reads the copy of the index that has only the rows that pass the index predicate.
    is_partial: bool,
    /// Whether every row that it reads is in its region.
    is_exact: bool,
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Halt {
    /// A search that has found enough has not failed.
    pub(crate) fn settle(ended: Result<(), Self>) -> Result<(), Error> {
        match ended {
            Ok(()) | Err(Self::Enough) => Ok(()),
            Err(Self::Failed(error)) => Err(error),
        }
    }
}

impl Scan {
    fn new(fit: &Fit<'_>, region: &Region) -> Self {
        Self {
            region: region.to_filter(),
            index: fit.index,
            ranges: fit.ranges(),
            cross: fit.cross.clone(),
            is_all_visible: fit.is_all_visible,
            is_partial: fit.is_partial,
            is_exact: fit.tested_columns() == region.columns().count(),
        }
    }

    fn entries<'a, 'r>(
        &self,
        tables: &'a Tables,
        table: TableId,
        range: &'r KeyRange,
        direction: Direction,
    ) -> Entries<'a, 'r> {
        match self.is_partial {
            true => tables.partial_entries(table, self.index, range, direction),
            false => tables.entries(table, self.index, range, direction),
        }
    }
}

impl Access {
    pub(crate) fn plan(
        source: &Source<'_>,
        side: usize,
        filter: &Filter,
        order: &[SortKey],
    ) -> Self {
        let is_ours = order.iter().all(|key| key.column.side == side);
        let plan = Self::choose(source, side, filter, Some(order).filter(|_| is_ours));
        let may_merge = is_ours && !order.is_empty() && !plan.is_ordered() && plan.scans.len() > 1;
        let merging = may_merge.then(|| Self::merging(source, side, filter, order));
        (merging.flatten().unwrap_or(plan)).whatever_is_guessed(source, side, filter)
    }

    /// Reads a filter that has no alternatives by one index, unless that could lead to a hidden row.
    pub(crate) fn along(source: &Source<'_>, filter: &Filter, index: IndexId) -> Option<Self> {
        source.table.indexes.get(usize::from(index.0))?;
        let (rule, region) = (filter.rule_of(0), Region::of_tests(filter.conjuncts(), 0)?);
        let predicate = source.cover.predicate_for(&rule);
        let is_partial = predicate.is_some_and(|it| it.keeps_all(&rule, &region));
        let fit = Fit::new(
            (source, &rule),
            index,
            (&region, is_partial),
            Some(&[]),
            MAX_INDEX_RANGES,
        );
        fit.is_all_visible.then(|| Self {
            table: source.id,
            scans: vec![Scan::new(&fit, &region)],
            exceptions: Vec::new(),
            rest: None,
            fallback: None,
            padding: 0,
            has_hidden_rows: false,
            order: fit.order,
            merit: fit.merit,
            rule,
        })
    }

    /// The index that it reads, if that is all that it does, and it comes upon no hidden row.
    pub(crate) fn only_index(&self) -> Option<IndexId> {
        self.only_scan().map(|it| it.index)
    }

    fn choose(
        source: &Source<'_>,
        side: usize,
        filter: &Filter,
        order: Option<&[SortKey]>,
    ) -> Self {
        let rule = filter.rule_of(side);
        let predicate = source.cover.predicate_for(&rule).map(|it| &**it);
        let best_for = |filter: &Filter, order| {
            let ways = [
                Self::level_by_level((source, &rule), side, filter, order),
                Self::around_exceptions((source, &rule), side, filter, order),
                Self::covering((source, &rule), predicate, side, filter, order),
            ];
            ways.into_iter().flatten().max_by_key(|it| it.merit)
        };
        // A viewer's conditions can be so many that the rule's regions are blurred along with theirs.
        // The rule alone may then still keep to visible rows.
        let chosen = best_for(filter, order).or_else(|| best_for(&rule, None));
        let plan = chosen.unwrap_or_else(|| {
            let by_rule = Self::covering((source, &Filter::ALWAYS), None, side, &rule, None);
            Self {
                has_hidden_rows: true,
                ..by_rule.expect("with no rule, any index will do")
            }
        });
        Self { rule, ..plan }
    }

    /// There is none if every index would lead from `filter` to rows that the rule may hide.
    fn covering(
        ruled: (&Source<'_>, &Filter),
        predicate: Option<&Filter>,
        side: usize,
        filter: &Filter,
        order: Option<&[SortKey]>,
    ) -> Option<Self> {
        let regions = Region::covering(filter, side);
        let plan = Self::over(
            ruled,
            predicate,
            &regions,
            order.filter(|_| regions.len() == 1),
        )?;
        // If one alternative needs the whole table, a single pass does for them all.
        match regions.len() > 1 && plan.merit.narrowness == 0 {
            true => Self::over(ruled, predicate, &[Region::default()], order).or(Some(plan)),
            false => Some(plan),
        }
    }

    fn over(
        ruled @ (source, rule): (&Source<'_>, &Filter),
        predicate: Option<&Filter>,
        regions: &[Region],
        order: Option<&[SortKey]>,
    ) -> Option<Self> {
        let max_ranges = MAX_INDEX_RANGES / regions.len().max(1);
        let best_fit = |region| {
            let region = (
                region,
                predicate.is_some_and(|it| it.keeps_all(rule, region)),
            );
            let indexes = (0..source.table.indexes.len() as u16).map(IndexId);
            let fits = indexes.map(|index| Fit::new(ruled, index, region, order, max_ranges));
            fits.filter(|fit| fit.is_all_visible || fit.merit.is_unique)
                .min_by_key(|fit| (Reverse(fit.merit), fit.width()))
        };
        let fits: Vec<_> = regions.iter().map(best_fit).collect::<Option<_>>()?;

        let merit = fits.iter().map(|fit| fit.merit).min();
        Some(Self {
            rule: Filter::ALWAYS,
            table: source.id,
            scans: fits
                .iter()
                .zip(regions)
                .map(|(fit, region)| Scan::new(fit, region))
                .collect(),
            exceptions: Vec::new(),
            rest: None,
            fallback: None,
            padding: 0,
            has_hidden_rows: false,
            order: fits.first().and_then(|fit| fit.order),
            merit: merit.unwrap_or(Merit::OF_READING_NOTHING),
        })
    }

    /// Whether it reads less than the whole table.
    pub(crate) fn is_narrowed(&self) -> bool {
        self.merit.narrowness > 0
    }

    pub(crate) fn is_ordered(&self) -> bool {
        self.order.is_some()
    }

    /// Whether it steps over rows that the viewer may not see, so that its cost shows about how many.
    pub(super) fn has_hidden_rows(&self) -> bool {
        self.has_hidden_rows
    }

    pub(crate) fn reads_nothing(&self) -> bool {
        self.scans.is_empty() && self.rest.is_none()
    }

    /// How it reads, in words.
    pub(crate) fn describe(&self, table: &Table) -> String {
        let way = |scan: &Scan| {
            let name = &table.indexes[usize::from(scan.index.0)].name;
            let ranges = match scan.ranges.len() {
                1 if scan.ranges[0] == KeyRange::all() => format!("all of index {name}"),
                1 => format!("1 range of index {name}"),
                count => format!("{count} ranges of index {name}"),
            };
            let ranges = match scan.is_partial {
                true => ranges + ", among the rows that everyone sees",
                false => ranges,
            };
            match scan.cross {
                Some(_) => ranges + ", testing its next column too",
                None => ranges,
            }
        };
        let rest = self.rest.iter().flat_map(|it| &it.access.scans);
        let scans = self.exceptions.iter().chain(rest).chain(&self.scans);
        let ways = Vec::from_iter(scans.map(way)).join(", then ");
        if let Some(fallback) = &self.fallback {
            let narrow = fallback.narrow.describe(table);
            return format!("{ways}, or {narrow} if few of those match");
        }
        match (self.reads_nothing(), self.has_hidden_rows) {
            (true, _) => "nothing, since no row can match".to_owned(),
            (false, true) => ways + ", since no index starts with all that its rule tests",
            (false, false) => ways,
        }
    }

    /// Shows `visit` every row that could pass the filter, and perhaps others.
    pub(crate) fn read<'a, E: From<Error>>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        budget.spend_rows(self.padding)?;
        match (&self.rest, &self.fallback) {
            (Some(rest), _) => self.merge(rest, tables, budget, visit),
            (_, Some(fallback)) => self.read_or_fall_back(fallback, tables, budget, visit),
            _ => self.read_scans(tables, budget, visit),
        }
    }

    fn read_scans<'a, E: From<Error>>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.has_hidden_rows {
            // Where it ran out would say where the hidden rows lie, so it keeps nothing back.
            let sifted = self.sift(tables, budget, visit);
            return sifted.inspect_err(|_| budget.exhaust())?;
        }
        let direction = self.order.unwrap_or(Direction::Forward);
        let excepted = self.list_exceptions(tables, budget);
        let excepted = excepted.inspect_err(|_| budget.exhaust())?;
        for (place, scan) in self.scans.iter().enumerate() {
            let mut toll = match scan.is_all_visible {
                true => Toll::default(),
                false => Toll::new(&self.rule, self.table, tables),
            };
            for step in 0..scan.ranges.len() {
                toll.pay(budget)?;
                let range = match direction {
                    Direction::Forward => &scan.ranges[step],
                    Direction::Backward => &scan.ranges[scan.ranges.len() - 1 - step],
                };
                let visit = |row: RowRef<'a>, budget: &mut Budget| match self.scans.len() == 1
                    || self.is_of_scan(place, row, budget)?
                {
                    true => visit(row, budget),
                    false => Ok(()),
                };
                let (id, table) = (self.table, tables.schema().table(self.table));
                let entries = scan.entries(tables, id, range, direction);
                match &scan.cross {
                    Some(cross) => {
                        let is_skipped = |key: &[u8]| excepted.contains(key);
                        cross.read(entries, is_skipped, table, budget, visit)?
                    }
                    None => pay_for(rows(entries, &excepted), table, budget, visit)?,
                }
            }
        }
        Ok(())
    }

    /// Shows `visit` the visible rows until it fails, and returns how that ended. It reads to the end all
    /// the same, or its cost would say how many hidden rows come before a visible one.
    fn sift<'a, E: From<Error>>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<Result<(), E>, Error> {
        let table = tables.schema().table(self.table);
        let (mut passed, mut crossed, mut ended) = (Passed::new(budget)?, 0, Ok(()));
        for (place, scan) in self.scans.iter().enumerate() {
            for range in &scan.ranges {
                budget.spend_rows(1)?;
                let mut entries = scan.entries(tables, self.table, range, Direction::Forward);
                while let Some(entry) = entries.next() {
                    if scan.cross.as_ref().is_some_and(|it| !it.passes(entry.key)) {
                        crossed += 1;
                        passed.add(usize::from(crossed % ENTRIES_PER_ROW_CHARGE == 0), budget)?;
                        continue;
                    }
                    let bytes = entries.row(entry);
                    let (row, mut meter) = (RowRef::new(table, bytes), Budget::UNLIMITED);
                    meter.spend_on_reading(bytes)?;
                    let is_visible = self.rule.admits(row, &mut meter)?;
                    let cost = Budget::UNLIMITED.rows - meter.rows;
                    if !is_visible {
                        passed.add(cost, budget)?;
                        continue;
                    }
                    budget.spend_rows(cost)?;
                    if ended.is_ok()
                        && (self.scans.len() == 1 || self.is_of_scan(place, row, budget)?)
                    {
                        ended = visit(row, budget);
                    }
                }
            }
        }
        Ok(ended)
    }

    /// Regions may overlap, and so may their ranges. A row belongs to the first that has it. They are
    /// made of the viewer's conditions, so a hidden row is compared with none.
    fn is_of_scan(
        &self,
        place: usize,
        row: RowRef<'_>,
        budget: &mut Budget,
    ) -> Result<bool, Error> {
        if !self.rule.admits(row, budget)? {
            return Ok(false);
        }
        for earlier in &self.scans[..place] {
            if earlier.region.admits(row, budget)? {
                return Ok(false);
            }
        }
        self.scans[place].region.admits(row, budget)
    }
}

/// Shows `visit` the rows whose key in an index starts with `prefix`, a whole number of columns.
pub(crate) fn lookup<'a, E: From<Error>>(
    tables: &'a Tables,
    (table, index): (TableId, IndexId),
    prefix: &[u8],
    budget: &mut Budget,
    visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
) -> Result<(), E> {
    let definition = tables.schema().table(table);
    if index == IndexId::PRIMARY && definition.indexes[0].columns.len() == 1 {
        return pay_for(
            tables.get(table, prefix).into_iter(),
            definition,
            budget,
            visit,
        );
    }
    let range = KeyRange::prefix(prefix);
    let entries = tables.entries(table, index, &range, Direction::Forward);
    pay_for(
        rows(entries, &Excepted::default()),
        definition,
        budget,
        visit,
    )
}

/// The same, among the rows that pass the table's index predicate.
pub(crate) fn lookup_partial<'a, E: From<Error>>(
    tables: &'a Tables,
    (table, index): (TableId, IndexId),
    prefix: &[u8],
    budget: &mut Budget,
    visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
) -> Result<(), E> {
    let range = KeyRange::prefix(prefix);
    let entries = tables.partial_entries(table, index, &range, Direction::Forward);
    let none = Excepted::default();
    pay_for(
        rows(entries, &none),
        tables.schema().table(table),
        budget,
        visit,
    )
}

fn rows<'a>(entries: Entries<'a, '_>, excepted: &Excepted<'_>) -> impl Iterator<Item = &'a [u8]> {
    entries.rows(|it| !excepted.contains(it.primary_key))
}

/// The seek pays for the first row, so looking for a hidden row costs the same whether or not it
/// is there.
fn pay_for<'a, E: From<Error>>(
    rows: impl Iterator<Item = &'a [u8]>,
    table: &'a Table,
    budget: &mut Budget,
    mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
) -> Result<(), E> {
    budget.spend_rows(1)?;
    for (place, row) in rows.enumerate() {
        let mut row = RowRef::new(table, row);
        row.is_sought = place == 0;
        if !row.is_sought {
            budget.spend_on_reading(row.bytes)?;
        }
        visit(row, budget)?;
    }
    Ok(())
}
