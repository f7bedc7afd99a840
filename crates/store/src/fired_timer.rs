//! Makes the row that a repeating timer's reducer is handed safe to write back.
//!
//! That row says when the timer was due, while the stored one already has the next due time. Storing the earlier time
//! again would fire the timer at once, and for ever. So in a write of that row, the earlier time stands for the next.

use reprise_types::{Blob, Data, IndexId, Table, TableId, Timestamp, Type, cursor, row};

use crate::Row;

/// A repeating timer whose reducer is running.
pub struct FiredTimer {
    /// The timer's table.
    pub table: TableId,
    /// The row as it was before its due time was advanced.
    pub row: Row,
    /// The place of the column of due times.
    pub due_column: u16,
    /// The due time that the stored row was given.
    pub next_due: Timestamp,
}

impl FiredTimer {
    /// What to store for a checked row of its table, if that is this timer with the due time that has just fired.
    pub(crate) fn with_next_due(&self, table: &Table, written: &[u8]) -> Option<Vec<u8>> {
        let [fired_due, due] =
            [&self.row[..], written].map(|it| row::column(&table.columns, it, self.due_column));
        let key = |row| {
            let mut key = Vec::new();
            table.write_key(&mut key, IndexId::PRIMARY, row);
            key
        };
        if due != fired_due || key(written) != key(&self.row) || self.is_next_sweep(table, due) {
            return None;
        }
        let (start, mut row) = (
            due.as_ptr().addr() - written.as_ptr().addr(),
            written.to_vec(),
        );
        row[start..start + due.len()].copy_from_slice(&self.next_due.to_packed());
        Some(row)
    }

    /// A job's last slice may be due just when its next sweep is, and then that time is still to fire.
    fn is_next_sweep(&self, table: &Table, due: &[u8]) -> bool {
        let next_sweep = |packed| {
            let Blob(bytes) = Blob::from_packed(packed).ok()?;
            Some(cursor::split_next_sweep(cursor::split(&bytes)?.0)?.1)
        };
        let columns = table
            .columns
            .iter()
            .zip(row::columns(&table.columns, &self.row));
        columns
            .filter(|(column, _)| column.ty == Type::Bytes)
            .filter_map(|(_, packed)| next_sweep(packed))
            .any(|it| it.to_packed() == due)
    }
}
