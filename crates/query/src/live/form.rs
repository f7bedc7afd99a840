//! Live queries that name columns or totals. Their operations are made from those for whole rows.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use reprise_store::Tables;
use reprise_types::limits::MAX_PATCHED_COLUMNS;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{Error, Index, Reader, Table, TableKind, Type, Visibility};
use smallvec::{SmallVec, smallvec};

use super::audit::{check, seal_of};
use super::query::OUTPUT;
use crate::once::{Selected, Tally, Total};
use crate::plan::{Access, Column, ColumnSet, Routes, RowRef, Scope, Selection};
use crate::sql::{Item, Select};
use crate::{Budget, bad_query};

const OUR_OWN: &str = "the operations were written by this node";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Form {
    /// One for each column of the result. Either all are plain, or none is.
    totals: Vec<Total>,
    /// Its key is the table's. The one row of totals has a key of no columns.
    pub(super) result: Arc<Table>,
}

/// One for each total, and a seal that is checked whenever they are read.
#[derive(Clone)]
pub(super) struct Tallies(SmallVec<[Running; 1]>, u64);

/// A count of values, and their sum. Either may be a difference.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[repr(C, packed(8))]
struct Running {
    count: u64,
    sum: i128,
}

impl Running {
    fn add(&mut self, sign: i64, (count, sum): (u64, i128)) {
        self.count = self.count.wrapping_add(count.wrapping_mul(sign as u64));
        self.sum += sum * i128::from(sign);
    }
}

impl Tallies {
    fn new(tallies: SmallVec<[Running; 1]>) -> Self {
        let seal = seal_of(&tallies);
        Self(tallies, seal)
    }

    pub(super) fn plus(&self, other: &Self) -> Self {
        self.combine(other, 1)
    }

    pub(super) fn minus(&self, other: &Self) -> Self {
        self.combine(other, -1)
    }

    /// For totals that only count rows.
    pub(super) fn count(&mut self, growth: isize) {
        self.check_seal();
        (self.0.iter_mut()).for_each(|it| it.add(growth as i64, (1, 0)));
        self.1 = seal_of(&self.0);
    }

    /// The count, for such totals.
    pub(super) fn rows(&self) -> u64 {
        self.check_seal();
        self.0[0].count
    }

    pub(super) fn has_numbers_of(&self, other: &Self) -> bool {
        self.0 == other.0
    }

    fn combine(&self, other: &Self, sign: i64) -> Self {
        [self, other].into_iter().for_each(Self::check_seal);
        let mut tallies = SmallVec::from_slice(&self.0);
        for (own, other) in tallies.iter_mut().zip(&other.0) {
            Running::add(own, sign, (other.count, other.sum));
        }
        Self::new(tallies)
    }

    fn check_seal(&self) {
        check(seal_of(&self.0) == self.1, "totals");
    }
}

impl Hash for Form {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.totals.hash(hasher);
        (self.result.columns.iter()).for_each(|field| field.name.hash(hasher));
        self.result.indexes[0].columns.hash(hasher);
        // Other types may be large, and the table's own are used for its rows.
        if self.is_totals() {
            self.result.columns.hash(hasher);
        }
    }
}

impl Form {
    /// There is none for `*`.
    pub(super) fn bind(select: &Select, scope: &Scope<'_>) -> Result<Option<Self>, Error> {
        match &select.items[..] {
            [Item::Everything { table }] if table.is_some() || scope.sources.len() == 1 => {
                return Ok(None);
            }
            [Item::Everything { .. }] => return Err(of_two_tables()),
            _ => {}
        }
        let table = scope.sources[OUTPUT].table;
        if table.kind == TableKind::Events {
            return Err(bad_query("events are given whole; write `SELECT *`"));
        }
        let Selected { fields, totals } = Selected::bind(&select.items, scope)?;
        if fields.len() > MAX_PATCHED_COLUMNS {
            return Err(bad_query(format!(
                "a live query gives at most {MAX_PATCHED_COLUMNS} columns"
            )));
        }
        let key = match select.is_grouped() {
            true => check_totals(&totals, select, scope).map(|()| Vec::new())?,
            false => find_key(&totals, table)?,
        };
        let result = Arc::new(Table {
            name: table.name.clone(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: fields,
            indexes: vec![Index {
                name: table.indexes[0].name.clone(),
                columns: key,
                unique: true,
            }],
            auto_increment: None,
        });
        Ok(Some(Self { totals, result }))
    }

    pub(super) fn is_totals(&self) -> bool {
        self.totals[0].as_plain().is_none()
    }

    /// Whether it only counts rows.
    pub(super) fn is_count(&self) -> bool {
        self.totals.iter().all(|it| *it == Total::Rows)
    }

    /// The same, of a table whose columns have moved.
    pub(super) fn with_columns(&self, moved: impl Fn(Column) -> Option<Column>) -> Option<Self> {
        let total = |total: &Total| {
            Some(match *total {
                Total::Rows => Total::Rows,
                Total::Plain(column) => Total::Plain(moved(column)?),
                Total::Count(column) => Total::Count(moved(column)?),
                Total::Sum(column) => Total::Sum(moved(column)?),
                Total::Min(_) | Total::Max(_) => unreachable!("they are not kept live"),
            })
        };
        Some(Self {
            totals: self.totals.iter().map(total).collect::<Option<_>>()?,
            result: self.result.clone(),
        })
    }

    /// Cuts operations down to the named columns. A patch of no such column is left out.
    pub(super) fn project(&self, table: &Table, operations: &[u8]) -> Vec<u8> {
        let places = || (self.totals.iter()).filter_map(|it| Some(it.as_plain()?.place));
        let (mut projected, mut bytes) = (Vec::new(), Vec::new());
        for operation in delta::operations(operations) {
            bytes.clear();
            match operation.expect(OUR_OWN) {
                Operation::Put(row) => {
                    let row = RowRef::new(table, row);
                    places().for_each(|place| bytes.extend_from_slice(row.packed(place)));
                    Operation::Put(&bytes).write(&mut projected);
                }
                Operation::Patch { key, mask, values } => {
                    let (patched, mut mask) = (split_patch(table, mask, values), 0);
                    for (bit, place) in places().enumerate() {
                        if let Some(value) = patched[usize::from(place)] {
                            mask |= 1 << bit;
                            bytes.extend_from_slice(value);
                        }
                    }
                    if mask != 0 {
                        let values = &bytes;
                        Operation::Patch { key, mask, values }.write(&mut projected);
                    }
                }
                other => other.write(&mut projected),
            }
        }
        projected
    }

    /// The totals of no rows.
    pub(super) fn zeros(&self) -> Tallies {
        Tallies::new(smallvec![Running::default(); self.totals.len()])
    }

    pub(super) fn add_up(
        &self,
        selection: &Selection,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Tallies, Error> {
        let access = selection.access(tables.schema(), 0, &[]);
        self.add_up_by(selection, &access, tables, budget)
    }

    fn add_up_by(
        &self,
        selection: &Selection,
        access: &Access,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Tallies, Error> {
        if self.is_count()
            && let Some(count) = selection.count(access, tables, budget)
        {
            let (count, sum) = (count?, 0);
            return Ok(Tallies::new(
                smallvec![Running { count, sum }; self.totals.len()],
            ));
        }
        let mut tallies = self.zeros();
        let rows = selection.read_up_to(usize::MAX, access, tables, budget)?;
        self.replace(&mut tallies, rows.into_iter().map(|it| [None, Some(it)]));
        Ok(tallies)
    }

    /// How much the totals of the second selection exceed those of the first. It reads only the rows that one lacks.
    pub(super) fn add_up_difference(
        &self,
        [old, new]: [&Selection; 2],
        routes: &mut Routes,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Tallies, Error> {
        let mut growth = self.zeros();
        for (own, other, sign) in [(new, old, 1), (old, new, -1)] {
            for part in own.except(other, tables.schema()) {
                let access = routes.access(&part, tables.schema());
                growth = growth.combine(&self.add_up_by(&part, &access, tables, budget)?, sign);
            }
        }
        Ok(growth)
    }

    /// The columns that it gives as they are.
    pub(super) fn plain_columns(&self) -> ColumnSet {
        let columns = self.totals.iter().filter_map(|it| it.as_plain());
        columns.map(|it| it.place).collect()
    }

    /// The columns that its totals read.
    pub(super) fn totalled_columns(&self) -> ColumnSet {
        let column = |total: &Total| match total {
            Total::Count(column) | Total::Sum(column) => Some(column.place),
            _ => None,
        };
        self.totals.iter().filter_map(column).collect()
    }

    /// Counts each row as it is after a change, in place of how it was before.
    pub(super) fn replace<'a>(
        &self,
        tallies: &mut Tallies,
        changes: impl Iterator<Item = [Option<RowRef<'a>>; 2]>,
    ) {
        tallies.check_seal();
        for [before, after] in changes {
            for (tally, &total) in tallies.0.iter_mut().zip(&self.totals) {
                let share = |row: Option<RowRef<'a>>| {
                    let mut share = Tally::default();
                    row.into_iter().for_each(|row| share.add(total, &[row]));
                    share.numbers()
                };
                tally.add(1, share(after));
                tally.add(-1, share(before));
            }
        }
        tallies.1 = seal_of(&tallies.0);
    }

    /// It fails if a sum does not fit its column.
    pub(super) fn put(&self, tallies: &Tallies) -> Result<Vec<u8>, Error> {
        let (mut row, mut operation) = (Vec::new(), Vec::new());
        self.pack(tallies, &mut row)?;
        Operation::Put(&row).write(&mut operation);
        Ok(operation)
    }

    /// The same for the row alone, which it leaves in `row`.
    pub(super) fn pack(&self, tallies: &Tallies, row: &mut Vec<u8>) -> Result<(), Error> {
        tallies.check_seal();
        row.clear();
        let totals = self.totals.iter().zip(&self.result.columns);
        for (tally, (&total, field)) in tallies.0.iter().zip(totals) {
            Tally::of(tally.count, tally.sum).pack(total, field, row)?;
        }
        Ok(())
    }
}

/// Only totals from which a row can be taken out again exactly are kept live.
fn check_totals(totals: &[Total], select: &Select, scope: &Scope<'_>) -> Result<(), Error> {
    if scope.sources.len() > 1 || select.limit.is_some() {
        return Err(bad_query(
            "live totals have no JOIN or LIMIT; write `column IN (SELECT …)`",
        ));
    }
    let is_float = |column| {
        let ty = crate::plan::without_option(&scope.field(column).ty);
        matches!(ty, Type::F32 | Type::F64)
    };
    let problem = totals.iter().find_map(|total| match *total {
        Total::Plain(_) => Some("live totals cannot be selected beside plain columns"),
        Total::Min(_) | Total::Max(_) => {
            Some("to keep a MIN or MAX live, write ORDER BY … LIMIT 1")
        }
        Total::Sum(column) if is_float(column) => {
            Some("a live SUM needs whole numbers, since a running sum of floats would drift")
        }
        _ => None,
    });
    problem.map_or(Ok(()), |problem| Err(bad_query(problem)))
}

/// Where the columns of the table's key are among those that were named.
fn find_key(totals: &[Total], table: &Table) -> Result<Vec<u16>, Error> {
    if (totals.iter().filter_map(|it| it.as_plain())).any(|column| column.side != OUTPUT) {
        return Err(of_two_tables());
    }
    // Rows are paid for whole, so cutting one down must never make it longer.
    if (1..totals.len()).any(|place| totals[..place].contains(&totals[place])) {
        return Err(bad_query("a live query gives each column only once"));
    }
    let find = |&place: &u16| {
        let wanted = Total::Plain(Column {
            side: OUTPUT,
            place,
        });
        let found = totals.iter().position(|total| *total == wanted);
        found.map(|found| found as u16).ok_or_else(|| {
            bad_query(format!(
                "a live query's updates name a row by its key, so select `{}` too",
                table.columns[usize::from(place)].name
            ))
        })
    };
    table.indexes[0].columns.iter().map(find).collect()
}

fn of_two_tables() -> Error {
    bad_query(
        "a live join gives rows of one table; write `SELECT name.*` or `SELECT name.column, …`",
    )
}

/// By column, the new values that a patch has.
fn split_patch<'a>(table: &Table, mask: u64, values: &'a [u8]) -> Vec<Option<&'a [u8]>> {
    let mut values = Reader::new(values);
    let fields = table.columns.iter().enumerate();
    fields
        .map(|(place, field)| {
            (mask >> place & 1 == 1).then(|| field.ty.take(&mut values).expect(OUR_OWN))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use reprise_types::Field;

    use super::*;

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_total_in_which_a_bit_has_flipped_is_not_sent() {
        let result = Arc::new(Table {
            name: "spot".to_owned(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: vec![Field::new("count", Type::U64)],
            indexes: Vec::new(),
            auto_increment: None,
        });
        let (totals, mut tallies) = (
            vec![Total::Rows],
            Tallies::new(smallvec![Running::default()]),
        );
        tallies.0[0].count ^= 1;
        _ = Form { totals, result }.put(&tallies);
    }
}
