//! Reading the rows under one key or in one range, and paying for them.

use reprise_store::{Direction, Entries, KeyRange, Tables};
use reprise_types::{Error, IndexId, Table, TableId};

use super::detours::Excepted;
use crate::Budget;
use crate::plan::RowRef;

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

/// The same, among the rows that pass the table's sieve.
pub(crate) fn lookup_sieved<'a, E: From<Error>>(
    tables: &'a Tables,
    (table, index): (TableId, IndexId),
    prefix: &[u8],
    budget: &mut Budget,
    visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
) -> Result<(), E> {
    let range = KeyRange::prefix(prefix);
    let entries = tables.sieved_entries(table, index, &range, Direction::Forward);
    let none = Excepted::default();
    pay_for(
        rows(entries, &none),
        tables.schema().table(table),
        budget,
        visit,
    )
}

pub(super) fn rows<'a>(
    mut entries: Entries<'a, '_>,
    excepted: &Excepted<'_>,
) -> impl Iterator<Item = &'a [u8]> {
    std::iter::from_fn(move || {
        let entry = entries.find(|it| !excepted.contains(it.primary_key))?;
        Some(entries.row(entry))
    })
}

/// The seek pays for the first row, so looking for a hidden row costs the same whether or not it
/// is there.
pub(super) fn pay_for<'a, E: From<Error>>(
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
