//! Rows that the owner writes without a reducer. They are one transaction like any other: watchers
//! see them, and they are undone if any is refused.

use std::collections::BTreeSet;

use reprise_types::input::Import;
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, IndexId, Outcome, Table, TableId, TableKind, row,
};

use super::{Game, Rules, never_runs, unpublished};
use crate::Output;
use crate::clock::Clock;
use crate::limits::MAX_REPLACED_ROWS;

impl Game {
    pub(crate) fn import(&mut self, import: &Import, clock: &Clock, out: &mut Output) -> Answer {
        if !matches!(self.rules, Rules::Module(_)) {
            return never_runs(unpublished());
        }
        if let Err(error) = self.write_rows(import) {
            self.store.rollback();
            return never_runs(error);
        }
        self.commit(clock, out);
        let (position, result) = (clock.position, Ok(Bytes::new()));
        Answer::Ran(Outcome { position, result })
    }

    fn write_rows(&mut self, import: &Import) -> Result<(), Error> {
        let (schema, name) = (self.tables().schema().clone(), &import.table);
        let fits = |id: &TableId| {
            let table = schema.table(*id);
            table.columns == import.columns && table.kind != TableKind::Events
        };
        let id = (schema.table_id(name).filter(fits)).ok_or_else(|| {
            refusal(format!(
                "there is no stored table `{name}` with those columns"
            ))
        })?;

        if import.is_whole {
            self.delete_others(id, schema.table(id), &import.rows)?;
        }
        for (number, row) in (1..).zip(&import.rows) {
            let written = self.store.upsert(id, row);
            written.map_err(|error| refusal(format!("row {number}: {error}")))?;
        }
        (self.check_quota(None)).map_err(|failure| ErrorCode::TooLarge.because(failure.message))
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
