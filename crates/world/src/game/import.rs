//! Rows that the owner writes without a reducer. They are one transaction like any other: watchers
//! see them, and they are undone if any is refused.

use std::collections::BTreeSet;

use reprise_store::Store;
use reprise_types::input::Import;
use reprise_types::{
    Answer, Bytes, Data, Error, ErrorCode, Features, Field, IndexId, Outcome, Revision, Table,
    TableId, TableKind, Type, row, wire,
};
use xxhash_rust::xxh3::xxh3_128;

use super::added_rows::AddedRows;
use super::edits::{CheckedEdit, check_deletions};
use super::{Game, Rules, never_runs, unpublished};
use crate::Output;
use crate::clock::Clock;
use crate::edit::{Counts, has_edits_for, hash_table};
use crate::limits::{
    MAX_DESCRIBED_BYTES, MAX_REPLACED_BYTES, MAX_REPLACED_ROWS, REPLACED_ROWS_PER_ROW,
};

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
    pub(crate) fn import(&mut self, tables: &[Import], clock: &Clock, out: &mut Output) -> Answer {
        self.import_within(tables, 0, clock, out)
    }

    /// It may replace as many bytes as the world's nodes have room for it to bring, if that is more than usual.
    pub(crate) fn import_within(
        &mut self,
        tables: &[Import],
        room_bytes: u64,
        clock: &Clock,
        out: &mut Output,
    ) -> Answer {
        if !matches!(self.rules, Rules::Module(_)) {
            return never_runs(unpublished());
        }
        let most_replaced = match Features::at(clock.revision).bounded_import_replacement {
            true => MAX_REPLACED_BYTES.max(room_bytes),
            false => u64::MAX,
        };
        let result = match self.write_tables(tables, most_replaced, clock.revision) {
            Ok(result) => Ok(result),
            Err(error) => {
                self.store.rollback();
                return never_runs(error);
            }
        };
        self.commit(clock, out);
        let position = clock.position;
        Answer::Ran(Outcome { position, result })
    }

    /// The result is that of the last table, whose counts include the others'.
    fn write_tables(
        &mut self,
        tables: &[Import],
        most_replaced: u64,
        revision: Revision,
    ) -> Result<Bytes, Error> {
        let (mut result, mut counts) = (Bytes::new(), Counts::default());
        for import in tables {
            result = self
                .write_import(import, &mut counts, most_replaced, revision)
                .map_err(|error| match tables {
                    [_] => error,
                    _ => error
                        .code
                        .because(format!("table `{}`: {}", import.table, error.message)),
                })?;
        }
        self.check_quota(None, revision)
            .map_err(|failure| ErrorCode::TooLarge.because(failure.message))?;
        Ok(result)
    }

    fn write_import(
        &mut self,
        import: &Import,
        counts: &mut Counts,
        most_replaced: u64,
        revision: Revision,
    ) -> Result<Bytes, Error> {
        let (schema, name) = (self.tables().schema().clone(), &import.table);
        let unfit = || {
            refusal(format!(
                "there is no stored table `{name}` with those columns"
            ))
        };
        let id = schema.table_id(name).ok_or_else(unfit)?;
        let table = schema.table(id);
        let has_edits =
            Features::at(revision).imports_edit_rows && has_edits_for(import, &table.columns);
        let has_rows =
            table.columns == import.columns || import_columns(&table.columns) == import.columns;
        if table.kind == TableKind::Events || !(has_edits || has_rows) {
            return Err(unfit());
        }

        if import.is_whole {
            check_replaced(self.tables().table_bytes(id), most_replaced)?;
            let most_rows = match Features::at(revision).imports_span_tables {
                true => MAX_REPLACED_ROWS.max(REPLACED_ROWS_PER_ROW * import.rows.len() as u64),
                false => MAX_REPLACED_ROWS,
            };
            if self.tables().len(id) > most_rows {
                let problem = format!("a table that is replaced may have {most_rows} rows");
                return Err(ErrorCode::TooLarge.because(problem));
            }
        }
        let mut writer = Writer {
            was_empty: self.tables().len(id) == 0,
            store: &mut self.store,
            id,
            table,
            most_replaced,
            replaced_bytes: 0,
            added: AddedRows::default(),
            postponed: Features::at(revision)
                .imports_trade_unique_values
                .then(Vec::new),
            counts,
        };
        match has_edits {
            true => writer.write_edits(import, revision),
            false => writer.write_rows(import),
        }
    }
}

/// Writes one import into its table.
struct Writer<'a> {
    store: &'a mut Store,
    id: TableId,
    table: &'a Table,
    most_replaced: u64,
    /// Whether the table had no rows when the import began.
    was_empty: bool,
    replaced_bytes: u64,
    added: AddedRows,
    /// The rows that are to be tried again at the end, after their numbers, if the revision allows that.
    postponed: Option<Vec<(u64, Vec<u8>)>>,
    counts: &'a mut Counts,
}

impl Writer<'_> {
    /// Whole rows overwrite whatever has their keys, and have no result.
    fn write_rows(&mut self, import: &Import) -> Result<Bytes, Error> {
        self.postponed = None;
        if import.is_whole {
            let sound =
                (import.rows.iter()).filter(|it| row::check(&self.table.columns, it).is_ok());
            let others = self.keys_other_than(sound.map(|it| self.key_of(it)).collect());
            self.delete(&others);
        }
        for (number, row) in (1..).zip(&import.rows) {
            self.upsert(number, row)?;
        }
        Ok(Bytes::new())
    }

    fn write_edits(&mut self, import: &Import, revision: Revision) -> Result<Bytes, Error> {
        if import.is_whole {
            self.delete_unedited(&import.rows)?;
        }
        let mut keys = Vec::with_capacity(import.rows.len());
        let written = (1..).zip(&import.rows).try_for_each(|(number, encoded)| {
            let edit = CheckedEdit::decode(self.table, encoded).map_err(in_row(number))?;
            self.write_edit(number, &edit, &mut keys)
        });
        // A second row with one key may have failed only because the first had been written.
        check_distinct(keys)?;
        written?;
        for (number, row) in self.postponed.take().into_iter().flatten() {
            // Its old version has gone, so any row with its key is another of this import's.
            let inserted = self.store.insert(self.id, &row);
            inserted.map_err(|error| refusal(format!("row {number}: {error}")))?;
        }
        if Features::at(revision).imports_check_added_rows {
            self.added.check(|| self.former_hash())?;
        }

        let Counts {
            added,
            changed,
            unchanged,
            deleted,
        } = *self.counts;
        Ok((added, changed, unchanged, deleted).to_packed().into())
    }

    /// Adds the hash of the row's key to `keys`.
    fn write_edit(
        &mut self,
        number: u64,
        edit: &CheckedEdit<'_>,
        keys: &mut Vec<(u128, u64)>,
    ) -> Result<(), Error> {
        let key = edit.key();
        keys.push((xxh3_128(&key), number));
        let current = self.store.tables().get(self.id, &key);
        let row = edit
            .apply_to(current, self.was_empty)
            .map_err(in_row(number))?;
        let (exported, is_new) = (edit.exported_table(), current.is_none());
        self.added.has_stamps |= exported.is_some();
        self.added.has_own_numbers |= exported.is_none() && !is_new;
        match current {
            Some(current) if current == row => {
                self.counts.unchanged += 1;
                return Ok(());
            }
            Some(_) => self.counts.changed += 1,
            None => self.counts.added += 1,
        }
        let earlier_changes = self.store.pending().len();
        self.upsert(number, &row)?;
        // A counter may have given it another key.
        if let Some((last, change)) = keys
            .last_mut()
            .zip(self.store.pending()[earlier_changes..].last())
        {
            last.0 = xxh3_128(&change.key);
            if change.key[..] != key[..] {
                self.added.numbered.get_or_insert(number);
                return Ok(());
            }
        }
        match (exported, is_new) {
            (None, true) => self.added.has_own_numbers = true,
            (None, false) => _ = self.added.overwriting.get_or_insert(number),
            (Some(table), true) if !edit.fills(is_new, self.was_empty) => {
                self.added.rekeyed.entry(table).or_insert(number);
            }
            (Some(_), _) => {}
        }
        Ok(())
    }

    /// That of the table before this transaction. It is a sum over the rows, so their changes can be taken back.
    fn former_hash(&self) -> u64 {
        let changes = || self.store.pending().iter().filter(|it| it.table == self.id);
        hash_table(self.store.tables().rows(self.id))
            .wrapping_add(hash_table(changes().filter_map(|it| it.before.as_deref())))
            .wrapping_sub(hash_table(changes().filter_map(|it| it.after.as_deref())))
    }

    fn delete_unedited(&mut self, edits: &[Bytes]) -> Result<(), Error> {
        let (mut kept, mut exported_tables) = (Vec::with_capacity(edits.len()), BTreeSet::new());
        for (number, encoded) in (1..).zip(edits) {
            let edit = CheckedEdit::decode(self.table, encoded).map_err(in_row(number))?;
            kept.push(edit.key());
            exported_tables.extend(edit.exported_table());
        }
        let others = self.keys_other_than(kept);
        if !others.is_empty() {
            check_deletions(self.store.tables(), self.id, &exported_tables)?;
        }
        self.delete(&others);
        Ok(())
    }

    fn upsert(&mut self, number: u64, row: &[u8]) -> Result<(), Error> {
        let earlier_changes = self.store.pending().len();
        if let Err(error) = self.store.upsert(self.id, row) {
            // A later row may yet give up the unique value that this one wants, or want the one that it has.
            let Some(postponed) = &mut self.postponed else {
                return Err(refusal(format!("row {number}: {error}")));
            };
            postponed.push((number, row.to_vec()));
            self.store.delete(self.id, &self.key_of(row));
        }
        let change = self.store.pending().get(earlier_changes);
        let replaced = change.and_then(|change| change.before.as_ref());
        self.replaced_bytes += replaced.map_or(0, |row| row.len() as u64);
        check_replaced(self.replaced_bytes, self.most_replaced)
    }

    fn delete(&mut self, keys: &[Vec<u8>]) {
        for key in keys {
            self.store.delete(self.id, key);
        }
        self.counts.deleted += keys.len() as u64;
    }

    /// One pass over both, since rows come in the order of their keys.
    fn keys_other_than(&self, mut kept: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        kept.sort_unstable();
        let (mut kept, mut key, mut others) = (kept.iter().peekable(), Vec::new(), Vec::new());
        for row in self.store.tables().rows(self.id) {
            key.clear();
            self.table.write_key(&mut key, IndexId::PRIMARY, row);
            while kept.next_if(|it| **it < key).is_some() {}
            if kept.peek() != Some(&&key) {
                others.push(key.clone());
            }
        }
        others
    }

    fn key_of(&self, row: &[u8]) -> Vec<u8> {
        let mut key = Vec::new();
        self.table.write_key(&mut key, IndexId::PRIMARY, row);
        key
    }
}

/// A row that is replaced is kept until the transaction has been handed on, and then copied.
fn check_replaced(bytes: u64, most: u64) -> Result<(), Error> {
    let advice = || format!("an import may replace {most} bytes of rows");
    match bytes > most {
        true => Err(ErrorCode::TooLarge.because(advice())),
        false => Ok(()),
    }
}

/// Takes the hash of each row's key, with the row's number.
fn check_distinct(mut keys: Vec<(u128, u64)>) -> Result<(), Error> {
    keys.sort_unstable();
    let pairs = keys.windows(2).filter(|it| it[0].0 == it[1].0);
    match pairs.map(|it| (it[1].1, it[0].1)).min() {
        None => Ok(()),
        Some((second, first)) => Err(refusal(format!(
            "row {second}: it is a duplicate of row {first}, which has the same primary key; keep only one"
        ))),
    }
}

fn in_row(number: u64) -> impl Fn(Error) -> Error {
    move |error| {
        error
            .code
            .because(format!("row {number}: {}", error.message))
    }
}

fn refusal(problem: String) -> Error {
    ErrorCode::BadArguments.because(problem)
}
