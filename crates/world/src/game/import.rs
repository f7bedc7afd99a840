//! Rows that the owner writes without a reducer. They are one transaction like any other: watchers
//! see them, and they are undone if any is refused.

use std::collections::BTreeSet;

use reprise_types::input::Import;
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, Features, Field, IndexId, Outcome, Revision, Table, TableId,
    TableKind, Type, row, wire,
};
use xxhash_rust::xxh3::xxh3_128;

use super::{Game, Rules, never_runs, unpublished};
use crate::Output;
use crate::clock::Clock;
use crate::limits::{MAX_DESCRIBED_BYTES, MAX_REPLACED_BYTES, MAX_REPLACED_ROWS};

/// What an import says that its rows were packed for. A type may take a megabyte to describe, and then
/// only its hash is logged, under a name that no column can have.
pub fn import_columns(columns: &[Field]) -> Vec<Field> {
    let encoded = wire::encode(columns);
    match encoded.len() <= MAX_DESCRIBED_BYTES {
        true => columns.to_vec(),
        false => vec![Field::new(
            &format!("@{:032x}", xxh3_128(&encoded)),
            Type::UNIT,
        )],
    }
}

impl Game {
    pub(crate) fn import(&mut self, import: &Import, clock: &Clock, out: &mut Output) -> Answer {
        if !matches!(self.rules, Rules::Module(_)) {
            return never_runs(unpublished());
        }
        if let Err(error) = self.write_rows(import, clock.revision) {
            self.store.rollback();
            return never_runs(error);
        }
        self.commit(clock, out);
        let (position, result) = (clock.position, Ok(Bytes::new()));
        Answer::Ran(Outcome { position, result })
    }

    fn write_rows(&mut self, import: &Import, revision: Revision) -> Result<(), Error> {
        let (schema, name) = (self.tables().schema().clone(), &import.table);
        let fits = |id: &TableId| {
            let table = schema.table(*id);
            let is_packed_for =
                table.columns == import.columns || import_columns(&table.columns) == import.columns;
            is_packed_for && table.kind != TableKind::Events
        };
        let id = (schema.table_id(name).filter(fits)).ok_or_else(|| {
            refusal(format!(
                "there is no stored table `{name}` with those columns"
            ))
        })?;

        // A row that is replaced is kept until the transaction has been handed on, and then copied.
        let check_replaced = |bytes: u64| {
            let advice = || format!("an import may replace {MAX_REPLACED_BYTES} bytes of rows");
            match bytes > MAX_REPLACED_BYTES && Features::at(revision).bounded_import_replacement {
                true => Err(ErrorCode::TooLarge.because(advice())),
                false => Ok(()),
            }
        };
        if import.is_whole {
            check_replaced(self.tables().table_bytes(id))?;
            self.delete_others(id, schema.table(id), &import.rows)?;
        }
        let mut replaced_bytes = 0;
        for (number, row) in (1..).zip(&import.rows) {
            let earlier_changes = self.store.pending().len();
            let written = self.store.upsert(id, row);
            written.map_err(|error| refusal(format!("row {number}: {error}")))?;
            let change = self.store.pending().get(earlier_changes);
            let replaced = change.and_then(|change| change.before.as_ref());
            replaced_bytes += replaced.map_or(0, |row| row.len() as u64);
            check_replaced(replaced_bytes)?;
        }
        (self.check_quota(None, revision))
            .map_err(|failure| ErrorCode::TooLarge.because(failure.message))
    }

    fn delete_others(&mut self, id: TableId, table: &Table, kept: &[Bytes]) -> Result<(), Error> {
        if self.tables().len(id) > MAX_REPLACED_ROWS {
            let problem = format!("a table that is replaced may have {MAX_REPLACED_ROWS} rows");
            return Err(ErrorCode::TooLarge.because(problem));
        }
        let key = |row: &[u8]| {
            let mut key = Vec::new();
            table.write_key(&mut key, IndexId::PRIMARY, row);
            key
        };
        let sound = kept
            .iter()
            .filter(|it| row::check(&table.columns, it).is_ok());
        let kept: BTreeSet<_> = sound.map(|row| key(row)).collect();
        let others = self.tables().rows(id).map(key);
        for key in Vec::from_iter(others.filter(|key| !kept.contains(key))) {
            self.store.delete(id, &key);
        }
        Ok(())
    }
}

fn refusal(problem: String) -> Error {
    ErrorCode::BadArguments.because(problem)
}
