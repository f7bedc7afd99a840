//! Writing: transactions, auto-increment and undo.

use std::cell::RefCell;
use std::iter::once_with;
use std::sync::Arc;

use reprise_types::upgrade::Plan;
use reprise_types::{IndexId, Revision, Schema, TableId, Visibility, probe};

use crate::limits::{USUAL_CHANGES, free_unusual_room};
use crate::partial_index::PartialIndex;
use crate::prefetch::{prefetch, prefetch_room, prefetch_whole};
use crate::table::{Scratch, StoredTable};
use crate::trail::{Lookups, Recorder};
use crate::tree::{Aids, Generation, Hints};
use crate::{Direction, IndexPredicate, KeyRange, Migration, Row, Scan, Tables, Trail, WriteError};

/// One write to one row. A transaction that writes a row twice makes two of these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// Where the row is.
    pub table: TableId,
    /// Its primary key.
    pub key: Row,
    /// What it was, unless it was inserted.
    pub before: Option<Row>,
    /// What it became, unless it was deleted.
    pub after: Option<Row>,
}

/// The tables and their one open transaction, which starts where the last one ended.
pub struct Store {
    tables: Tables,
    /// The open transaction's writes. Read backwards, they are its undo list.
    changes: Vec<Change>,
    /// What counters were before the open transaction raised them.
    old_counters: Vec<(TableId, u64)>,
    reindexings: u64,
    /// How much the open transaction has added to [`Tables::index_bytes`].
    index_growth: IndexGrowth,
    scratch: Scratch,
    /// Room to put a primary key together, while `scratch` serves the other indexes.
    primary_key: Vec<u8>,
    hints: Hints,
    recorder: Recorder,
    fired: Option<crate::FiredTimer>,
}

#[derive(Default)]
struct IndexGrowth {
    all: i64,
    ruled: i64,
}

impl IndexGrowth {
    #[inline]
    fn add(&mut self, table: &StoredTable, bytes_before: u64) {
        let growth = table.index_bytes() as i64 - bytes_before as i64;
        self.all += growth;
        if let Visibility::Rule(_) = table.plan.definition.visibility {
            self.ruled += growth;
        }
    }
}

/// Whether a write wants its row to be there already.
#[derive(Clone, Copy)]
enum Expect {
    Absent,
    Present,
    Either,
}

impl Store {
    /// Empty tables, of a schema that has passed its check.
    pub fn new(schema: Arc<Schema>) -> Self {
        Self::holding(Tables {
            tables: schema.tables.iter().map(StoredTable::new).collect(),
            schema,
            lineage: Arc::default(),
            generation: Generation::RESTORED,
            undone_bytes: 0,
        })
    }

    /// Carries on from a frozen view, in the generation after it.
    pub fn holding(mut tables: Tables) -> Self {
        tables.generation = tables.generation.next();
        Self {
            tables,
            changes: Vec::new(),
            old_counters: Vec::new(),
            reindexings: 0,
            fired: None,
            index_growth: IndexGrowth::default(),
            scratch: Scratch::default(),
            primary_key: Vec::new(),
            hints: Hints::default(),
            recorder: Recorder::default(),
        }
    }

    /// Uses another view's schema and plans, where they are equal to its own. Worlds of one module then keep each
    /// other's in the cache.
    pub fn share_definitions(&mut self, other: &Tables) {
        if self.tables.schema == other.schema {
            self.tables.schema = other.schema.clone();
        }
        for (own, other) in self.tables.tables.iter_mut().zip(&other.tables) {
            if own.plan == other.plan {
                own.plan = other.plan.clone();
            }
        }
    }

    /// Starts to fetch its own fields, its hints, and what it knows of each table.
    #[inline]
    pub fn warm(&self) {
        prefetch_whole(self);
        prefetch(&self.tables.tables[..]);
        prefetch_room(&self.changes, USUAL_CHANGES);
        prefetch_room(&self.scratch.key[..0], 1);
        prefetch_room(&self.scratch.entry[..0], 1);
    }

    /// The rows as they are now, with the open transaction's writes.
    #[inline]
    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    /// As [`Tables::get_by`], but leaving a trail, and a hint for the write that may follow.
    #[inline]
    pub fn get_by(&self, table: TableId, index: IndexId, key: &[u8]) -> Option<&[u8]> {
        (self.tables.table(table)).get_by(index, key, Some(self.aids(table, index)))
    }

    /// As [`Tables::scan`], but leaving a trail.
    #[inline]
    pub fn scan(
        &self,
        table: TableId,
        index: IndexId,
        range: &KeyRange,
        direction: Direction,
    ) -> Scan<'_> {
        (self.tables.scan(table, index, range, direction)).with(self.aids(table, index))
    }

    #[inline]
    fn aids(&self, table: TableId, index: IndexId) -> Aids<'_> {
        Aids {
            hints: &self.hints,
            table,
            index,
            recorder: Some(&self.recorder),
        }
    }

    /// Has reads leave their trail in another from now on, and hands back the one that they used.
    #[inline]
    pub fn swap_trail(&mut self, other: &mut Box<Trail>) {
        std::mem::swap(&mut self.recorder.trail, other);
    }

    /// From now on keeps where every read has looked, for [`take_lookups`](Self::take_lookups).
    pub fn record_lookups(&mut self) {
        self.recorder.all = Some(Default::default());
    }

    /// Those since this was last called.
    pub fn take_lookups(&mut self) -> Lookups {
        self.recorder
            .all
            .as_ref()
            .map(RefCell::take)
            .unwrap_or_default()
    }

    /// A view of the rows as they are now, which later writes leave alone.
    pub fn freeze(&self) -> Tables {
        self.tables.clone()
    }

    /// Freezes a view for a snapshot, and starts a new generation so that the next snapshot can
    /// tell what was written after this one.
    pub fn checkpoint(&mut self) -> Tables {
        let frozen = self.freeze();
        self.tables.generation = frozen.generation.next();
        frozen
    }

    /// From now on keeps [copies of a table's indexes](Tables::partial_entries) for the rows that pass. That
    /// reads every row, unless the table has them: they last as long as its rule and its types, and a
    /// [migration](Migration::add_partial_index) can make them. The new test must then pass the same rows.
    pub fn add_partial_index(&mut self, table: TableId, predicate: IndexPredicate) {
        let stored = &mut self.tables.tables[usize::from(table.0)];
        if let Some(partial) = &mut stored.partial {
            partial.predicate = predicate;
        } else if !stored.trees.is_empty() {
            stored.partial = Some(PartialIndex::new(stored, predicate, self.tables.generation));
        }
    }

    /// For the simulator: corrupts one bit of memory, which `choice` picks, and says where.
    pub fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.tables.flip_bit(choice)
    }

    /// See [`Tables::flip_bit_in_schema`].
    pub fn flip_bit_in_schema(&mut self, choice: u64) -> Option<()> {
        self.tables.flip_bit_in_schema(choice)
    }

    /// Names the repeating timer whose reducer makes the next writes, or says that it has ended.
    #[inline]
    pub fn set_fired_timer(&mut self, fired: Option<crate::FiredTimer>) {
        self.fired = fired;
    }

    /// Adds a row. If its auto-increment column is 0, returns the number that it got instead.
    pub fn insert(&mut self, table: TableId, row: &[u8]) -> Result<Option<u64>, WriteError> {
        self.write(table, row, Expect::Absent)
    }

    /// Replaces the row that has the same primary key.
    pub fn update(&mut self, table: TableId, row: &[u8]) -> Result<(), WriteError> {
        self.write(table, row, Expect::Present).map(drop)
    }

    /// Numbers a row as [`insert`](Self::insert) does, then adds it or replaces its namesake.
    pub fn upsert(&mut self, table: TableId, row: &[u8]) -> Result<Option<u64>, WriteError> {
        self.write(table, row, Expect::Either)
    }

    /// Adds or replaces a row exactly as it is given, and leaves the counter alone.
    pub fn put_back(&mut self, table: TableId, row: &[u8]) -> Result<(), WriteError> {
        let stored = self.tables.table(table);
        if stored.trees.is_empty() {
            return Err(WriteError::NotStored);
        }
        stored.plan.check_row(row)?;
        self.put(table, row, Expect::Either)
    }

    /// Removes a row, and says whether it was there.
    pub fn delete(&mut self, table: TableId, primary_key: &[u8]) -> bool {
        let (now, scratch) = (self.tables.generation, &mut self.scratch);
        let stored = &mut self.tables.tables[usize::from(table.0)];
        if stored.trees.is_empty() {
            return false;
        }
        let index_bytes = stored.index_bytes();
        let Some(before) = stored.swap_row(primary_key, None, |_| true, now, scratch) else {
            return false;
        };

        self.reindexings += 1;
        stored.reindex(primary_key, (Some(&before), None), now, scratch);
        stored.update_partial_index(primary_key, (Some(&before), None), now, scratch);
        self.index_growth.add(stored, index_bytes);
        self.changes.push(Change {
            table,
            key: primary_key.into(),
            before: Some(before),
            after: None,
        });
        true
    }

    /// The open transaction's writes so far. Updates that left a row as it was are not among them.
    pub fn pending(&self) -> &[Change] {
        &self.changes
    }

    /// How much they have added to [`Tables::index_bytes`].
    #[inline]
    pub fn index_growth(&self) -> i64 {
        self.index_growth.all
    }

    /// The part of that which is in tables with a visibility rule.
    #[inline]
    pub fn ruled_index_growth(&self) -> i64 {
        self.index_growth.ruled
    }

    /// Rises with each write that adds or removes a row, or changes its key in an index.
    #[inline]
    pub fn reindexings(&self) -> u64 {
        self.reindexings
    }

    /// Keeps the open transaction's writes, and appends them to `changes` in order.
    #[inline]
    pub fn commit(&mut self, changes: &mut Vec<Change>) {
        changes.append(&mut self.changes);
        free_unusual_room(&mut self.changes);
        self.old_counters.clear();
        self.index_growth = IndexGrowth::default();
    }

    /// Undoes the open transaction: its rows, index entries and counters.
    pub fn rollback(&mut self) {
        self.index_growth = IndexGrowth::default();
        let (now, scratch) = (self.tables.generation, &mut self.scratch);
        for change in self.changes.drain(..).rev() {
            let stored = &mut self.tables.tables[usize::from(change.table.0)];
            let (before, after) = (change.before.as_deref(), change.after.as_deref());
            self.tables.undone_bytes += stored.leaf_bytes(&change.key, before.or(after));
            stored.swap_row(&change.key, before, |_| true, now, scratch);
            stored.update_partial_index(&change.key, (after, before), now, scratch);
            if !probe::planted("skip-index-undo") {
                stored.reindex(&change.key, (after, before), now, scratch);
            }
        }
        free_unusual_room(&mut self.changes);
        for (table, counter) in self.old_counters.drain(..).rev() {
            if !probe::planted("skip-counter-undo") {
                self.tables.tables[usize::from(table.0)].counter = counter;
            }
        }
    }

    /// Does the whole of a [`Migration`] that needs no functions, between transactions. If it
    /// fails, nothing changes.
    pub fn migrate(&mut self, schema: Arc<Schema>) -> Result<(), String> {
        assert!(self.changes.is_empty(), "a transaction is open");
        let plan = Plan::new(self.tables.schema.clone(), schema, &[])?;
        let mut migration = Migration::new(Arc::new(plan), Revision::NEWEST);
        let mut refuse = |_, _: &[u8]| Err("there is no module to run a function".to_owned());
        while !migration.advance(u32::MAX, &self.tables, &mut refuse)? {}
        self.tables = migration.finish(&self.tables);
        Ok(())
    }

    #[inline]
    fn write(
        &mut self,
        table: TableId,
        row: &[u8],
        expect: Expect,
    ) -> Result<Option<u64>, WriteError> {
        let stored = self.tables.table(table);
        if stored.trees.is_empty() {
            return Err(WriteError::NotStored);
        }
        stored.plan.check_row(row)?;
        let fired = self.fired.as_ref().filter(|it| it.table == table);
        let advanced = fired.and_then(|it| it.with_next_due(&stored.plan.definition, row));
        let row = advanced.as_deref().unwrap_or(row);
        let Some(extent) = stored.plan.counter_extent(row) else {
            return self.put(table, row, expect).map(|()| None);
        };

        let digits = row[extent.clone()].iter();
        let number = digits.fold(0, |number, &byte| number << 8 | u64::from(byte));
        if number != 0 || matches!(expect, Expect::Present) {
            self.put(table, row, expect)?;
            self.raise_counter(table, number);
            return Ok(None);
        }

        let largest = u64::MAX >> (64 - 8 * extent.len());
        if stored.counter >= largest {
            return Err(WriteError::CounterExhausted);
        }
        let (number, mut numbered) = (stored.counter + 1, row.to_vec());
        numbered[extent.clone()].copy_from_slice(&number.to_be_bytes()[8 - extent.len()..]);
        self.put(table, &numbered, expect)?;
        self.raise_counter(table, number);
        Ok(Some(number))
    }

    /// Numbers that rows bring with them count too, so the counter never gives one that is taken.
    pub fn raise_counter(&mut self, table: TableId, number: u64) {
        let counter = &mut self.tables.tables[usize::from(table.0)].counter;
        if number > *counter {
            self.old_counters.push((table, *counter));
            *counter = number;
        }
    }

    #[inline(always)]
    fn put(&mut self, table: TableId, row: &[u8], expect: Expect) -> Result<(), WriteError> {
        match !matches!(expect, Expect::Absent) && self.replace_in_place(table, row)? {
            true => Ok(()),
            false => self.put_anywhere(table, row, expect),
        }
    }

    /// Overwrites the row that has the same key and size, and says whether there was one.
    fn replace_in_place(&mut self, table: TableId, row: &[u8]) -> Result<bool, WriteError> {
        let (now, scratch) = (self.tables.generation, &mut self.scratch);
        let stored = &mut self.tables.tables[usize::from(table.0)];
        let key = stored.plan.primary_key(row, &mut self.primary_key)?;
        let aids = Aids {
            hints: &self.hints,
            table,
            index: IndexId::PRIMARY,
            recorder: None,
        };
        let Some((path, before)) = stored.find_of_size(key, row.len(), Some(aids)) else {
            return Ok(false);
        };
        if before == row {
            return Ok(true);
        }
        let keeps_indexes = stored.keeps_indexes(before, row);
        if !keeps_indexes {
            stored.check_indexes(Some(before), row, scratch)?;
        }

        // Unlike `push`, this makes room first, and so can build the change where it will stay.
        self.changes.extend(once_with(|| Change {
            table,
            key: Row::EMPTY,
            before: Some(Row::EMPTY),
            after: Some(Row::EMPTY),
        }));
        let change = self.changes.last_mut().expect("one was just added");
        change.key.set(key);
        change.before.iter_mut().for_each(|it| it.set(before));
        change.after.iter_mut().for_each(|it| it.set(row));
        stored.overwrite(path, row, now);
        stored.update_partial_index(key, (change.before.as_deref(), Some(row)), now, scratch);
        if !keeps_indexes {
            self.reindexings += 1;
            let index_bytes = stored.index_bytes();
            stored.reindex(key, (change.before.as_deref(), Some(row)), now, scratch);
            self.index_growth.add(stored, index_bytes);
        }
        Ok(true)
    }

    /// Writes a row that is new, or is not of the size that it was.
    fn put_anywhere(
        &mut self,
        table: TableId,
        row: &[u8],
        expect: Expect,
    ) -> Result<(), WriteError> {
        let (now, scratch) = (self.tables.generation, &mut self.scratch);
        let stored = &mut self.tables.tables[usize::from(table.0)];
        let key = Row::from(stored.plan.primary_key(row, &mut scratch.key)?);

        let index_bytes = stored.index_bytes();
        let allows = |is_there| expect.check(is_there).is_ok();
        let before = stored.swap_row_anywhere(&key, Some(row), allows, now, scratch);
        expect.check(before.is_some())?;
        match before.as_deref() {
            Some(before) if stored.keeps_indexes(before, row) => {}
            before => {
                // Writing first and taking it back saves every write that succeeds a second descent.
                if let Err(error) = stored.check_indexes(before, row, scratch) {
                    self.tables.undone_bytes += stored.leaf_bytes(&key, before.or(Some(row)));
                    stored.swap_row(&key, before, |_| true, now, scratch);
                    return Err(error);
                }
                self.reindexings += 1;
                stored.reindex(&key, (before, Some(row)), now, scratch);
                self.index_growth.add(stored, index_bytes);
            }
        }
        stored.update_partial_index(&key, (before.as_deref(), Some(row)), now, scratch);
        self.changes.push(Change {
            table,
            key,
            before,
            after: Some(row.into()),
        });
        Ok(())
    }
}

impl Expect {
    fn check(self, is_there: bool) -> Result<(), WriteError> {
        let index = IndexId::PRIMARY;
        match (self, is_there) {
            (Self::Absent, true) => Err(WriteError::Duplicate { index }),
            (Self::Present, false) => Err(WriteError::Missing),
            _ => Ok(()),
        }
    }
}
