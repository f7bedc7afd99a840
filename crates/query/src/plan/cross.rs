//! Reading a box from an index on its two columns.

use std::ops::{Range, RangeInclusive};

use reprise_store::Entries;
use reprise_types::{Error, Index, Table};
use smallvec::SmallVec;

use super::{Datum, Region, RowRef, ValueSet};
use crate::Budget;
use crate::limits::{CROSSED_BATCH_ENTRIES, CROSSED_BATCH_ROWS, ENTRIES_PER_ROW_CHARGE};

/// A test of the column that follows a range in an index, as `y` follows `x` in a box. It is made on
/// the entries, so the rows that fail it are not read.
#[derive(Clone, Debug)]
pub(super) struct Cross {
    /// Where the column is in a key.
    bytes: Range<usize>,
    pub(super) values: ValueSet,
    /// Their least and their greatest, if they are one range. That is far quicker to test.
    range: Option<RangeInclusive<u64>>,
}

impl Cross {
    /// For one of an index's columns, if it and those before it are numbers of a fixed size.
    pub(super) fn new(
        table: &Table,
        index: &Index,
        column: usize,
        region: &Region,
    ) -> Option<Self> {
        let values = region.values(*index.columns.get(column)?)?.clone();
        let size = |&place: &u16| table.columns[usize::from(place)].ty.number_bytes();
        let start = index.columns[..column]
            .iter()
            .map(size)
            .sum::<Option<usize>>()?;
        let bytes = start..start + size(&index.columns[column])?;
        let range = values
            .as_range()
            .filter(|_| bytes.len() <= size_of::<u64>());
        let range = range.map(|[least, most]| least..=most);
        Some(Self {
            bytes,
            values,
            range,
        })
    }

    #[inline]
    pub(super) fn passes(&self, key: &[u8]) -> bool {
        match (Datum::number(&key[self.bytes.clone()]), &self.range) {
            (Datum::Number(number), Some(range)) => range.contains(&(number as u64)),
            (datum, _) => self.values.contains(&datum),
        }
    }

    pub(super) fn read<'a, E: From<Error>>(
        &self,
        mut entries: Entries<'a, '_>,
        is_skipped: impl Fn(&[u8]) -> bool,
        table: &'a Table,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        budget.spend_rows(1)?;
        // A few rows are looked up together, unless that would mean reading far ahead of a reader who may stop.
        let (mut seen, mut found, mut due) =
            (0, SmallVec::<[_; CROSSED_BATCH_ROWS]>::new(), usize::MAX);
        loop {
            let entry = entries.find(|it| !is_skipped(it.primary_key));
            if let Some(entry) = entry {
                seen += 1;
                if seen % ENTRIES_PER_ROW_CHARGE == 0 {
                    budget.spend_rows(1)?;
                }
                if self.passes(entry.key) {
                    found.push(entry);
                    due = due.min(seen + CROSSED_BATCH_ENTRIES);
                }
            }
            if entry.is_none() || found.len() == CROSSED_BATCH_ROWS || seen == due {
                for row in entries.rows_of(&found) {
                    budget.spend_on_reading(row)?;
                    visit(RowRef::new(table, row), budget)?;
                }
                found.clear();
                due = usize::MAX;
            }
            if entry.is_none() {
                return Ok(());
            }
        }
    }
}
