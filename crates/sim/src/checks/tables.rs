//! The real tables against the model's, after one input.
//!
//! A table that either side has written is compared whole. In a large one, whose rows all matched
//! before, it is enough to count them and compare those that either side has written.

use reprise_store::{Change, Direction, KeyRange, Tables};
use reprise_types::{IndexId, TableId, Value};

use super::{Checked, Promise, require, unpack_rows};
use crate::model::{Row, State};

/// A table with fewer rows than this is small.
const LARGE_ROWS: usize = 512;
/// Every index of a small table is compared once in so many inputs, and of a large one less often.
const INPUTS_PER_AUDIT: usize = 16;

pub(super) struct Comparison<'a> {
    pub(super) found: &'a Tables,
    pub(super) changes: &'a [Change],
    /// The model before the input, if it had the same schema.
    pub(super) before: Option<&'a State>,
    pub(super) expected: &'a State,
    /// What a wrong row would break.
    pub(super) promise: Promise,
}

impl Comparison<'_> {
    /// `inputs` is how many the world has had.
    pub(super) fn run(&self, inputs: usize) -> Checked {
        for (table, declared) in (0..).map(TableId).zip(&self.expected.schema().tables) {
            let bulk = 1 + self.expected.rows(table).len() / LARGE_ROWS;
            match self.before {
                Some(before) if !inputs.is_multiple_of(INPUTS_PER_AUDIT * bulk) => {
                    let was_written = self.changes.iter().any(|change| change.table == table);
                    match was_written || !self.expected.shares(before, table) {
                        true if bulk > 1 => self.written_rows_match(table, before)?,
                        true => self.index_matches(table, IndexId::PRIMARY)?,
                        false => {}
                    }
                }
                _ => (0..declared.indexes.len() as u16)
                    .try_for_each(|index| self.index_matches(table, IndexId(index)))?,
            }
        }
        Ok(())
    }

    /// If they do not, comparing the whole table says how.
    fn written_rows_match(&self, table: TableId, before: &State) -> Checked {
        let (model, rows) = (self.expected, self.expected.rows(table));
        let is_same = |row: &[Value]| {
            let expected = model.get(table, &model.key(table, row));
            let found = self.found.get(table, &model.packed_key(table, row));
            found == expected.map(|it| model.pack(table, it)).as_deref()
        };
        let changes = self.changes.iter().filter(|change| change.table == table);
        let mut written = changes.filter_map(|it| it.after.as_ref().or(it.before.as_ref()));

        let all_match = self.found.len(table) == rows.len() as u64
            && written.all(|row| is_same(&model.unpack(table, row)))
            && rows.unshared(before.rows(table)).all(|row| is_same(row));
        match all_match {
            true => Ok(()),
            false => self.index_matches(table, IndexId::PRIMARY),
        }
    }

    fn index_matches(&self, table: TableId, id: IndexId) -> Checked {
        let declared = self.expected.schema().table(table);
        let index = &declared.indexes[usize::from(id.0)];
        let key = |row: &Row| -> Vec<Value> {
            let values = index.columns.iter().map(|&place| &row[usize::from(place)]);
            values.cloned().collect()
        };
        let mut expected: Vec<&Row> = self.expected.rows(table).iter().collect();
        let mut promise = self.promise;
        if id != IndexId::PRIMARY {
            expected.sort_by(|a, b| key(a).partial_cmp(&key(b)).expect("keys have an order"));
            promise = Promise::NoTrace;
        }

        let all = KeyRange::all();
        let found = || self.found.scan(table, id, &all, Direction::Forward);
        require!(
            promise,
            found().eq(expected.iter().map(|row| self.expected.pack(table, row))),
            "index {} of {} holds {:?}, and the model has {expected:?}",
            index.name,
            declared.name,
            unpack_rows(&declared.columns, found())
        );
        Ok(())
    }
}
