//! Choosing the index ranges that hold a table's matching rows, and reading them.

use std::cmp::Reverse;
use std::ops::Bound;

use reprise_store::{Direction, KeyRange, Tables};
use reprise_types::{Error, Index, IndexId, Table, TableId, Type};

use super::cross::Cross;
use super::{Cut, Datum, Filter, Region, RowRef, SortKey, Source, ValueSet, without_option};
use crate::Budget;
use crate::limits::MAX_INDEX_RANGES;

/// Why a search ends early.
pub(crate) enum Halt {
    Enough,
    Failed(Error),
}

/// How good a way of reading looks, the weightiest reason first. There are no statistics, so a
/// plan depends on nothing but the query and the schema.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Merit {
    /// Each range holds at most one row.
    is_unique: bool,
    /// It keeps to the viewer's own rows, so even its cost says nothing about hidden ones.
    is_guarded: bool,
    narrowness: u32,
    is_ordered: bool,
}

/// A way to read each row that could pass a filter, once.
#[derive(Debug)]
pub(crate) struct Access {
    /// The table's visibility rule, if there are several scans to share the rows among.
    rule: Filter,
    table: TableId,
    scans: Vec<Scan>,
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
}

/// What one index can make of one region.
struct Fit<'a> {
    index: IndexId,
    /// The sets on its leading columns. All but the last are lists.
    sets: Vec<(&'a Type, &'a ValueSet)>,
    cross: Option<Cross>,
    order: Option<Direction>,
    merit: Merit,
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

impl Access {
    pub(crate) fn plan(
        source: &Source<'_>,
        side: usize,
        filter: &Filter,
        order: &[SortKey],
    ) -> Self {
        let regions = Region::covering(filter, side);
        let is_ours = order.iter().all(|key| key.column.side == side);
        let order = Some(order).filter(|_| is_ours);

        let plan = Self::over(source, &regions, order.filter(|_| regions.len() == 1));
        // If one alternative needs the whole table, a single pass does for them all.
        let plan = match regions.len() > 1 && plan.merit.narrowness == 0 {
            true => Self::over(source, &[Region::default()], order),
            false => plan,
        };
        if plan.scans.len() == 1 {
            return plan;
        }
        let rules = filter.rules().filter(|rule| rule.reads(side));
        let rule = Filter::All(rules.cloned().collect());
        Self { rule, ..plan }
    }

    fn over(source: &Source<'_>, regions: &[Region], order: Option<&[SortKey]>) -> Self {
        let max_ranges = MAX_INDEX_RANGES / regions.len().max(1);
        let best_fit = |region| {
            let indexes = (0..source.table.indexes.len() as u16).map(IndexId);
            let fits = indexes.map(|index| Fit::new(source, index, region, order, max_ranges));
            let best = fits.min_by_key(|fit| (Reverse(fit.merit), fit.width()));
            best.expect("a stored table has a primary key")
        };
        let fits: Vec<_> = regions.iter().map(best_fit).collect();

        let scan = |(fit, region): (&Fit<'_>, &Region)| Scan {
            region: region.to_filter(),
            index: fit.index,
            ranges: fit.ranges(),
            cross: fit.cross.clone(),
        };
        let nothing_to_read = Merit {
            is_unique: true,
            ..Merit::default()
        };
        Self {
            rule: Filter::ALWAYS,
            table: source.id,
            scans: fits.iter().zip(regions).map(scan).collect(),
            order: fits.first().and_then(|fit| fit.order),
            merit: fits
                .iter()
                .map(|fit| fit.merit)
                .min()
                .unwrap_or(nothing_to_read),
        }
    }

    pub(crate) fn is_ordered(&self) -> bool {
        self.order.is_some()
    }

    pub(crate) fn reads_nothing(&self) -> bool {
        self.scans.is_empty()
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
            match scan.cross {
                Some(_) => ranges + ", testing its next column too",
                None => ranges,
            }
        };
        match self.reads_nothing() {
            true => "nothing, since no row can match".to_owned(),
            false => Vec::from_iter(self.scans.iter().map(way)).join(", then "),
        }
    }

    /// Shows `visit` every row that could pass the filter, and perhaps others.
    pub(crate) fn read<'a, E: From<Error>>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        let direction = self.order.unwrap_or(Direction::Forward);
        for (place, scan) in self.scans.iter().enumerate() {
            for step in 0..scan.ranges.len() {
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
                if let Some(cross) = &scan.cross {
                    let entries = tables.entries(id, scan.index, range, direction);
                    cross.read(entries, table, budget, visit)?;
                } else {
                    pay_for(
                        tables.scan(id, scan.index, range, direction),
                        table,
                        budget,
                        visit,
                    )?;
                }
            }
        }
        Ok(())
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
    let rows = tables.scan(table, index, &range, Direction::Forward);
    pay_for(rows, definition, budget, visit)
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

impl<'a> Fit<'a> {
    fn new(
        source: &Source<'a>,
        id: IndexId,
        region: &'a Region,
        order: Option<&[SortKey]>,
        max_ranges: usize,
    ) -> Self {
        let (table, index) = (source.table, &source.table.indexes[usize::from(id.0)]);
        let (mut sets, mut merit, mut ranges) = (Vec::new(), Merit::default(), 1);

        // An entry that need not be unique ends with the primary key, so a range can start among ties.
        let tie_break = table.indexes[0].columns.iter();
        let tie_break = tie_break.take_while(|it| !index.unique && !index.columns.contains(it));
        for &place in index.columns.iter().chain(tie_break) {
            let Some(values) = region.values(place) else {
                break;
            };
            ranges *= values.spans().len();
            if ranges > max_ranges && !sets.is_empty() {
                break;
            }
            let ty = &table.columns[usize::from(place)].ty;
            sets.push((ty, values));
            if sets.len() <= index.columns.len() {
                merit.narrowness += narrowness(ty, values);
            }
            if !values.is_list() {
                break;
            }
            merit.is_guarded |= source.guarded.contains(place);
            merit.is_unique = index.unique && sets.len() == index.columns.len();
        }

        let is_ranged = sets.last().is_some_and(|(_, values)| !values.is_list());
        let cross = is_ranged.then(|| Cross::new(table, index, sets.len(), region));
        let cross = cross.flatten();
        merit.narrowness += cross.as_ref().map_or(0, |it| it.values.closed_ends());

        let order = order.and_then(|order| direction_for(table, index, region, order));
        merit.is_ordered = order.is_some();
        Self {
            index: id,
            sets,
            cross,
            order,
            merit,
        }
    }

    /// Of two ranges that look alike, such as the sides of a thin box, the shorter is read.
    fn width(&self) -> u64 {
        self.sets.first().map_or(0, |(_, values)| values.width())
    }

    fn ranges(&self) -> Vec<KeyRange> {
        let Some(((ty, last), lists)) = self.sets.split_last() else {
            return vec![KeyRange::all()];
        };
        let prefixes = lists
            .iter()
            .fold(vec![Vec::new()], |prefixes, (ty, values)| {
                let extend = |prefix| {
                    values
                        .listed()
                        .map(move |datum| extended(prefix, ty, datum))
                };
                prefixes
                    .iter()
                    .map(Vec::as_slice)
                    .flat_map(extend)
                    .collect()
            });
        let ranges = |prefix| {
            last.spans()
                .iter()
                .map(move |span| key_range(prefix, ty, span))
        };
        prefixes
            .iter()
            .map(Vec::as_slice)
            .flat_map(ranges)
            .collect()
    }
}

/// A guess at how much of a table a set rules out.
pub(crate) fn narrowness(ty: &Type, values: &ValueSet) -> u32 {
    let has_few_values = matches!(without_option(ty), Type::Bool | Type::Enum(_));
    match values.is_list() {
        true if has_few_values || values.contains(&Datum::Null) => 1,
        true => 4,
        false => values.closed_ends(),
    }
}

/// The way to read an index that gives `order`, if there is one.
fn direction_for(
    table: &Table,
    index: &Index,
    region: &Region,
    order: &[SortKey],
) -> Option<Direction> {
    let varies = |place: u16| {
        region
            .values(place)
            .and_then(ValueSet::only_value)
            .is_none()
    };
    let tie_break = table.indexes[0]
        .columns
        .iter()
        .filter(|it| !index.columns.contains(it));
    let mut sorted_by = index
        .columns
        .iter()
        .chain(tie_break)
        .filter(|&&place| varies(place));

    let mut keys = order
        .iter()
        .filter(|key| varies(key.column.place))
        .peekable();
    let is_descending = keys.peek().is_some_and(|key| key.is_descending);
    let is_served = keys.all(|key| {
        // Past the whole primary key there are no ties left to break.
        let next = sorted_by.next();
        next.is_none_or(|&place| place == key.column.place && key.is_descending == is_descending)
    });
    is_served.then_some(if is_descending {
        Direction::Backward
    } else {
        Direction::Forward
    })
}

fn extended(prefix: &[u8], ty: &Type, datum: &Datum<'_>) -> Vec<u8> {
    let mut key = prefix.to_vec();
    datum.write_key(ty, &mut key);
    key
}

fn key_range(prefix: &[u8], ty: &Type, [start, end]: &[Cut; 2]) -> KeyRange {
    let (low, high) = (
        extended(prefix, ty, &start.datum),
        extended(prefix, ty, &end.datum),
    );
    let lower = match start.is_after {
        _ if start.datum == Datum::Null && !matches!(ty, Type::Option(_)) => {
            Bound::Included(prefix)
        }
        true => Bound::Excluded(&low[..]),
        false => Bound::Included(&low[..]),
    };
    let upper = match end.is_after {
        _ if end.datum == Datum::Top => Bound::Included(prefix),
        true => Bound::Included(&high[..]),
        false => Bound::Excluded(&high[..]),
    };
    KeyRange::new(lower, upper)
}
