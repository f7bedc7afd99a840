//! Telling what became of rows whose table an upgrade has changed. They cannot be read by the new
//! schema, so each goes with the table that it was packed for.

use std::convert::Infallible;

use reprise_types::{IndexId, Table, TableId};
use rustc_hash::FxHashMap;

use super::{Cache, CachedTable, Key, Row, RowChange};

/// A table's rows, as they were before an upgrade.
#[derive(Debug)]
pub(super) struct Outgrown {
    table: Table,
    rows: FxHashMap<Key, Row>,
    /// The table in which each row, if it is still in view, has the same key.
    heir: Option<TableId>,
}

impl Outgrown {
    pub(super) fn of(table: &Table, cached: &CachedTable, heir: Option<TableId>) -> Self {
        let rows = cached.rows.iter();
        let rows = rows.filter_map(|(key, it)| Some((key.clone(), Row::from_slice(it.row()?))));
        let (table, rows) = (table.clone(), rows.collect());
        Self { table, rows, heir }
    }
}

impl Cache {
    /// What the latest update did, even if it crossed an upgrade. Each row comes with the table that
    /// it is packed for, which for one that was there before may be an earlier schema's.
    pub fn all_changes(&self) -> impl Iterator<Item = RowChange<(&Table, &[u8])>> {
        let old = self.outgrown.iter().flat_map(move |it| {
            (it.rows.iter()).filter_map(move |(key, row)| self.fate((&it.table, row), it.heir, key))
        });
        let new = self.changes().filter_map(|(id, change)| {
            let table = self.schema.table(id);
            let is_told = matches!(change, RowChange::Insert(row) if self.was_held(id, &row));
            let Ok(change) = change.try_map(|row| Ok::<_, Infallible>((table, row.bytes)));
            (!is_told).then_some(change)
        });
        old.chain(new)
    }

    fn fate<'a>(
        &'a self,
        before: (&'a Table, &'a [u8]),
        heir: Option<TableId>,
        key: &[u8],
    ) -> Option<RowChange<(&'a Table, &'a [u8])>> {
        let now = |id| {
            Some((
                self.schema.table(id),
                self.table_by_id(id)?.get_packed(key)?,
            ))
        };
        match heir.and_then(now) {
            None => Some(RowChange::Delete(before)),
            Some(after) if after.1 == before.1 && after.0.columns == before.0.columns => None,
            Some(after) => Some(RowChange::Update { before, after }),
        }
    }

    fn was_held(&self, id: TableId, row: &[u8]) -> bool {
        let mut forerunners = self.outgrown.iter().filter(|it| it.heir == Some(id));
        forerunners.any(|it| {
            let mut key = Vec::new();
            (self.schema.table(id)).write_key(&mut key, IndexId::PRIMARY, row);
            it.rows.contains_key(&key[..])
        })
    }
}
