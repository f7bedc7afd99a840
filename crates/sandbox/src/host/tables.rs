//! The imports that read and write rows.
//!
//! Prices follow the schema and the rows' bytes, never a tree's shape, which differs between copies.

use std::ops::Bound;

use reprise_store::{Direction, KeyRange, Store, WriteError};
use reprise_types::abi::{self, Scanned};
use reprise_types::limits::MAX_KEY_BYTES;
use reprise_types::{Failure, Features, IndexId, Table, TableId, TableKind, row};

use super::Host;
use super::guest::{Guest, Span};
use crate::price;
use crate::verdict::misuse;

/// The arguments of `scan`.
pub(super) struct Scan {
    /// The table, and the index in it.
    pub(super) index: (u32, u32),
    pub(super) flags: u32,
    pub(super) lower: Span,
    pub(super) upper: Span,
    pub(super) after: Span,
    pub(super) out: Span,
    pub(super) max_rows: u32,
}

impl Host {
    #[inline(always)]
    pub(super) fn get(
        &self,
        guest: &mut Guest<'_>,
        index: (u32, u32),
        key: Span,
        (out, room): Span,
    ) -> Result<i32, Failure> {
        let (id, index, table) = self.index(index)?;
        guest.pay(price::SEEK + row_lookup_price(index))?;

        let (store, key) = (&self.store, guest.read(key)?);
        let row = match index == IndexId::PRIMARY || table.indexes[usize::from(index.0)].unique {
            true => store.get_by(id, index, key),
            false => (store.scan(id, index, &KeyRange::prefix(key), Direction::Forward)).next(),
        };
        let Some(row) = row else {
            return Ok(abi::MISSING);
        };
        if row.len() <= room as usize {
            self.rows_read.update(|count| count.wrapping_add(1));
            guest.write(out as usize, row)?;
        }
        Ok(row.len() as i32)
    }

    pub(super) fn scan(&self, guest: &mut Guest<'_>, scan: Scan) -> Result<u64, Failure> {
        let ((id, index), range) = self.begin_scan(guest, &scan)?;
        // One more row is looked at than is given, to say whether there is more.
        let mut rows = self.store.scan(id, index, &range, scan.direction());
        let rows = rows.first_rows((scan.max_rows as usize).saturating_add(1));
        let rows = rows.inspect(|_| self.rows_read.update(|count| count.wrapping_add(1)));
        Ok(scan.fill(guest, index, rows)?.to_bits())
    }

    /// Pays for a scan, and returns its index and what is left of its range.
    pub(super) fn begin_scan(
        &self,
        guest: &mut Guest<'_>,
        scan: &Scan,
    ) -> Result<((TableId, IndexId), KeyRange), Failure> {
        let (id, index, table) = self.index(scan.index)?;
        guest.pay(price::SCAN)?;

        let mut range = scan.range(guest)?;
        if scan.after.1 > 0 {
            let after = guest.read(scan.after)?;
            check_resumable(table, index, after)?;
            range = (self.store.tables()).range_after(id, index, &range, scan.direction(), after);
        }
        Ok(((id, index), range))
    }

    pub(super) fn count(&self, _: &mut Guest<'_>, table: u32) -> Result<u64, Failure> {
        Ok(self.store.tables().len(self.stored_table(table)?.0))
    }

    pub(super) fn insert(
        &mut self,
        guest: &mut Guest<'_>,
        table: u32,
        row: Span,
        number_out: u32,
    ) -> Result<i32, Failure> {
        let mut given = None;
        let status = self.write(guest, table, row, |store, table, row| {
            store.insert(table, row).map(|number| given = number)
        })?;
        if let Some(number) = given {
            guest.write(number_out as usize, &number.to_le_bytes())?;
        }
        Ok(status)
    }

    #[inline(always)]
    pub(super) fn update(
        &mut self,
        guest: &mut Guest<'_>,
        table: u32,
        row: Span,
    ) -> Result<i32, Failure> {
        self.write(guest, table, row, Store::update)
    }

    pub(super) fn upsert(
        &mut self,
        guest: &mut Guest<'_>,
        table: u32,
        row: Span,
    ) -> Result<i32, Failure> {
        self.write(guest, table, row, |store, table, row| {
            store.upsert(table, row).map(drop)
        })
    }

    pub(super) fn delete(
        &mut self,
        guest: &mut Guest<'_>,
        table: u32,
        key: Span,
    ) -> Result<i32, Failure> {
        self.write(guest, table, key, |store, table, key| {
            let was_there = store.delete(table, key);
            was_there.then_some(()).ok_or(WriteError::Missing)
        })
    }

    #[inline(always)]
    fn write(
        &mut self,
        guest: &mut Guest<'_>,
        table: u32,
        bytes: Span,
        write: impl FnOnce(&mut Store, TableId, &[u8]) -> Result<(), WriteError>,
    ) -> Result<i32, Failure> {
        let (id, table) = self.stored_table(table)?;
        let indexes = table.indexes.len() as i64;
        guest.pay(indexes * price::INDEX_WRITE)?;

        let (earlier_changes, reindexings) = (self.store.pending().len(), self.store.reindexings());
        let written = write(&mut self.store, id, guest.read(bytes)?);
        let is_in_place = written.is_ok() && self.store.reindexings() == reindexings;
        if is_in_place && Features::at(self.revision).cheap_updates {
            guest.refund((indexes - 1) * price::INDEX_WRITE);
        }
        let change = self.store.pending().get(earlier_changes);
        if let Some(replaced) = change.and_then(|change| change.before.as_ref()) {
            guest.pay(replaced.len() as i64 * price::BYTE_KEPT)?;
        }

        match written {
            Ok(()) => Ok(abi::DONE),
            Err(WriteError::Missing) => Ok(abi::MISSING),
            Err(WriteError::Duplicate { index }) => {
                self.pay_for_row_met(guest, id, bytes)?;
                Ok(abi::DUPLICATE - i32::from(index.0))
            }
            Err(problem) => {
                let name = &self.store.tables().schema().table(id).name;
                Err(misuse(format_args!("cannot write to `{name}`: {problem}")))
            }
        }
    }

    /// By the time that it refuses a row, the store has copied and read the one that has the same primary key.
    #[cold]
    fn pay_for_row_met(
        &self,
        guest: &mut Guest<'_>,
        id: TableId,
        row: Span,
    ) -> Result<(), Failure> {
        if !Features::at(self.revision).refused_writes_pay_for_rows {
            return Ok(());
        }
        let (tables, mut key) = (self.store.tables(), Vec::new());
        let table = tables.schema().table(id);
        table.write_key(&mut key, IndexId::PRIMARY, guest.read_again(row)?);
        let bytes_met = tables.get(id, &key).map_or(0, <[u8]>::len);
        guest.pay(bytes_met as i64 * price::BYTE_KEPT)
    }

    #[inline(always)]
    pub(super) fn table(&self, number: u32) -> Result<(TableId, &Table), Failure> {
        self.check_reach("tables or events")?;
        match self.store.tables().schema().tables.get(number as usize) {
            Some(table) => Ok((TableId(number as u16), table)),
            None => Err(misuse(format_args!("has no table {number} to use here"))),
        }
    }

    #[inline(always)]
    fn stored_table(&self, number: u32) -> Result<(TableId, &Table), Failure> {
        match self.table(number)? {
            (_, table) if matches!(table.kind, TableKind::Events) => Err(misuse(format_args!(
                "looked for rows in `{}`, whose events are not kept",
                table.name
            ))),
            found => Ok(found),
        }
    }

    #[inline(always)]
    fn index(&self, (table, index): (u32, u32)) -> Result<(TableId, IndexId, &Table), Failure> {
        let (id, table) = self.stored_table(table)?;
        if index as usize >= table.indexes.len() {
            let name = &table.name;
            return Err(misuse(format_args!("has no index {index} on `{name}`")));
        }
        Ok((id, IndexId(index as u16), table))
    }
}

impl Scan {
    fn range(&self, guest: &mut Guest<'_>) -> Result<KeyRange, Failure> {
        let known_flags = abi::SCAN_BACKWARD | abi::SCAN_EXCLUDE_LOWER | abi::SCAN_EXCLUDE_UPPER;
        if self.flags & !known_flags != 0 {
            return Err(misuse("scanned with a flag that does not exist"));
        }
        let bound = |key, exclude: u32| match key {
            _ if <[u8]>::is_empty(key) => Bound::Unbounded,
            _ if self.flags & exclude == 0 => Bound::Included(key),
            _ => Bound::Excluded(key),
        };
        let [lower, upper] = guest.read_both([self.lower, self.upper])?;
        Ok(KeyRange::new(
            bound(lower, abi::SCAN_EXCLUDE_LOWER),
            bound(upper, abi::SCAN_EXCLUDE_UPPER),
        ))
    }

    fn fill<'a>(
        &self,
        guest: &mut Guest<'_>,
        index: IndexId,
        rows: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Scanned, Failure> {
        let mut written = 0;
        for (count, row) in (0..).zip(rows) {
            guest.pay(price::STEP + row_lookup_price(index))?;
            if let Some(full) = self.put(guest, row, count, &mut written)? {
                return Ok(full);
            }
        }
        Ok(Scanned { written, next: 0 })
    }

    /// Writes a row after `count` others. If it may not, the scan is over, and this is its result.
    #[inline]
    pub(super) fn put(
        &self,
        guest: &mut Guest<'_>,
        row: &[u8],
        count: u32,
        written: &mut u32,
    ) -> Result<Option<Scanned>, Failure> {
        let (out, room) = self.out;
        let next = (abi::SCAN_LENGTH_BYTES + row.len()) as u32;
        if count == self.max_rows || next > room - *written {
            let written = *written;
            return Ok(Some(Scanned { written, next }));
        }

        let address = out as usize + *written as usize;
        guest.write(address, &(row.len() as u32).to_le_bytes())?;
        guest.write(address + abi::SCAN_LENGTH_BYTES, row)?;
        *written += next;
        Ok(None)
    }

    pub(super) fn direction(&self) -> Direction {
        match self.flags & abi::SCAN_BACKWARD {
            0 => Direction::Forward,
            _ => Direction::Backward,
        }
    }
}

/// Every index but the primary key holds only a way to find the row.
pub(super) fn row_lookup_price(index: IndexId) -> i64 {
    match index {
        IndexId::PRIMARY => 0,
        _ => price::SEEK,
    }
}

/// The store takes it on trust that a scan resumes after a row that could have been in the index.
fn check_resumable(table: &Table, index: IndexId, row: &[u8]) -> Result<(), Failure> {
    let key_fits = || {
        let mut key = Vec::new();
        table.write_key(&mut key, index, row);
        key.len() <= MAX_KEY_BYTES
    };
    if row::check(&table.columns, row).is_ok() && key_fits() {
        return Ok(());
    }
    Err(misuse(format_args!(
        "resumed a scan of `{}` after something that is not one of its rows",
        table.name
    )))
}
