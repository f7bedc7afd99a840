//! What one update did to the cache, kept in one buffer that the next update reuses.

use std::ops::Range;

use reprise_types::{Data, Malformed, TableId};

use super::{CachedTable, Entry};
use crate::PackedRow;

/// What happened to a row, as far as the whole view is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowChange<Row> {
    /// It came into view.
    Insert(Row),
    /// It changed and is still in view, perhaps through another query.
    Update {
        /// What it was.
        before: Row,
        /// What it is.
        after: Row,
    },
    /// It went out of view.
    Delete(Row),
    /// It is an event, and is not kept.
    Event(Row),
}

impl RowChange<PackedRow<'_>> {
    /// The same change, with its rows unpacked. It is an error if `T` is not laid out as the table is.
    pub fn unpack<T: Data>(self) -> Result<RowChange<T>, Malformed> {
        self.try_map(PackedRow::unpack)
    }
}

impl<Row> RowChange<Row> {
    /// The row as it is, or as it last was.
    pub fn latest(&self) -> &Row {
        let (Self::Insert(row)
        | Self::Update { after: row, .. }
        | Self::Delete(row)
        | Self::Event(row)) = self;
        row
    }

    pub(crate) fn try_map<T, E>(
        self,
        mut unpack: impl FnMut(Row) -> Result<T, E>,
    ) -> Result<RowChange<T>, E> {
        Ok(match self {
            Self::Insert(row) => RowChange::Insert(unpack(row)?),
            Self::Update { before, after } => RowChange::Update {
                before: unpack(before)?,
                after: unpack(after)?,
            },
            Self::Delete(row) => RowChange::Delete(unpack(row)?),
            Self::Event(row) => RowChange::Event(unpack(row)?),
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct Changes {
    /// The keys and rows that `notes` point into.
    bytes: Vec<u8>,
    notes: Vec<Note>,
}

#[derive(Debug)]
struct Note {
    table: TableId,
    /// Events have none.
    key: Option<Range<usize>>,
    before: Option<Range<usize>>,
    after: Option<Range<usize>>,
}

impl Changes {
    pub(super) fn clear(&mut self) {
        self.bytes.clear();
        self.notes.clear();
    }

    /// Notes what a row was, if this is the update's first write to it.
    pub(super) fn touch(&mut self, table: TableId, key: &[u8], entry: &mut Entry) {
        if !std::mem::replace(&mut entry.is_touched, true) {
            self.notes.push(Note {
                table,
                key: Some(keep(&mut self.bytes, key)),
                before: entry.row().map(|row| keep(&mut self.bytes, row)),
                after: None,
            });
        }
    }

    pub(super) fn event(&mut self, table: TableId, event: &[u8]) {
        self.notes.push(Note {
            table,
            key: None,
            before: None,
            after: Some(keep(&mut self.bytes, event)),
        });
    }

    /// Notes what each touched row has become, and drops those that no query holds.
    pub(super) fn finish(&mut self, tables: &mut [CachedTable]) {
        for note in &mut self.notes {
            let Some(key) = &note.key else { continue };
            let key = &self.bytes[key.clone()];
            let rows = &mut tables[usize::from(note.table.0)].rows;

            let entry = rows.get_mut(key).expect("touched rows stay until now");
            entry.is_touched = false;
            match entry.row() {
                Some(row) => note.after = Some(keep(&mut self.bytes, row)),
                None => drop(rows.remove(key)),
            }
        }
    }

    pub(super) fn iter<'a>(
        &'a self,
        tables: &'a [CachedTable],
    ) -> impl Iterator<Item = (TableId, RowChange<PackedRow<'a>>)> {
        self.notes.iter().filter_map(move |note| {
            let columns = &tables[usize::from(note.table.0)].columns;
            let read = |range: &Option<Range<usize>>| {
                let bytes = &self.bytes[range.clone()?];
                Some(PackedRow { columns, bytes })
            };
            let change = match (read(&note.before), read(&note.after)) {
                (None, Some(event)) if note.key.is_none() => RowChange::Event(event),
                (None, Some(row)) => RowChange::Insert(row),
                (Some(row), None) => RowChange::Delete(row),
                (Some(before), Some(after)) if before.bytes != after.bytes => {
                    RowChange::Update { before, after }
                }
                _ => return None,
            };
            Some((note.table, change))
        })
    }
}

fn keep(buffer: &mut Vec<u8>, bytes: &[u8]) -> Range<usize> {
    let start = buffer.len();
    buffer.extend_from_slice(bytes);
    start..buffer.len()
}
