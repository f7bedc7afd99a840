//! Reading: lookups, scans and hashes, of the live tables or of a frozen view.

use std::fmt;
use std::sync::Arc;

use arrayvec::ArrayVec;
use reprise_types::{Digest, IndexId, Schema, TableId};

use crate::checkpoint::Lineage;
use crate::limits::SCAN_BATCH_ROWS;
use crate::table::StoredTable;
use crate::tree::{Aids, Cursor, Generation, Layout, Tree, compare};
use crate::{Direction, KeyRange, Row, Sweep};

/// A world's rows. A clone is a frozen view: it costs a few pointers for each table, and keeps alive
/// whatever the store has overwritten since.
///
/// Table and index ids must be the schema's. A stream of events reads as an empty table.
#[derive(Clone)]
pub struct Tables {
    pub(crate) schema: Arc<Schema>,
    pub(crate) tables: Vec<StoredTable>,
    pub(crate) lineage: Lineage,
    pub(crate) generation: Generation,
    pub(crate) undone_bytes: usize,
}

impl Tables {
    /// Rises by about the size of the leaves that each write has touched and then been taken back. A frozen
    /// view no longer shares those, though no change tells of them.
    pub fn undone_bytes(&self) -> usize {
        self.undone_bytes
    }

    /// Rises by the size of each leaf that a write copies because a frozen view shares it. The view keeps the old one.
    pub fn copied_bytes(&self) -> u64 {
        self.trees().map(|tree| tree.copied_bytes).sum()
    }

    /// What the entries of all its indexes weigh. A mirror has those of only some tables.
    pub fn held_bytes(&self) -> u64 {
        self.trees().map(|tree| tree.weight).sum()
    }

    fn trees(&self) -> impl Iterator<Item = &Tree> {
        (self.tables.iter()).flat_map(|it| it.trees.iter().chain(it.partial_trees()))
    }

    /// What the tables are.
    #[inline]
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// How many rows a table has.
    pub fn len(&self, table: TableId) -> u64 {
        self.table(table).totals.count
    }

    /// The highest number that a table's auto-increment column has held.
    pub fn counter(&self, table: TableId) -> u64 {
        self.table(table).counter
    }

    /// The hash of every table's name, rows and counter.
    pub fn hash(&self) -> Digest {
        let hashes = self.tables.iter().map(StoredTable::hash);
        Digest(hashes.fold(0, |sum, hash| sum.wrapping_add(hash.0)))
    }

    /// The hash of one table's name, rows and counter.
    pub fn table_hash(&self, table: TableId) -> Digest {
        self.table(table).hash()
    }

    /// A few bits of the sum of one table's row hashes, which cost nothing to read.
    #[inline]
    pub fn quick_hash(&self, table: TableId) -> u32 {
        self.table(table).totals.hashes as u32
    }

    /// What a row adds to that.
    pub fn quick_row_hash(row: &[u8]) -> u32 {
        let mut totals = crate::table::Totals::default();
        totals.add(row);
        totals.hashes as u32
    }

    /// The size of all the rows, packed. Unlike the memory in use, it is the same on every copy.
    pub fn logical_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.totals.bytes).sum()
    }

    /// What storing those rows takes beyond that: their keys, and their entries in other indexes. It too
    /// is the same on every copy.
    pub fn index_bytes(&self) -> u64 {
        self.tables.iter().map(StoredTable::index_bytes).sum()
    }

    /// What the [partial](crate::Store::add_partial_index) copies of indexes take beyond both, at most.
    pub fn partial_index_bytes(&self) -> u64 {
        let trees = self.tables.iter().flat_map(StoredTable::partial_trees);
        trees.map(|tree| tree.weight).sum()
    }

    /// What those copies would take if every row became visible, or `None` if no table has any. A write that makes
    /// a row visible leaves the world no larger, so nothing can refuse it, and its memory must be reserved beforehand.
    pub fn partial_index_reserve(&self) -> Option<u64> {
        let copies = self.tables.iter().flat_map(|table| {
            let copied = (0..table.partial_trees().len() as u16).map(IndexId);
            copied.map(|it| table.full_copy_bytes(it))
        });
        copies.reduce(|sum, bytes| sum + bytes)
    }

    /// The size of one table's rows, packed.
    pub fn table_bytes(&self, table: TableId) -> u64 {
        self.table(table).totals.bytes
    }

    /// The row with this primary key.
    #[inline]
    pub fn get(&self, table: TableId, primary_key: &[u8]) -> Option<&[u8]> {
        self.table(table).trees.first()?.get(primary_key, None)
    }

    /// The row with this whole key in a unique index.
    #[inline]
    pub fn get_by(&self, table: TableId, index: IndexId, key: &[u8]) -> Option<&[u8]> {
        self.table(table).get_by(index, key, None)
    }

    /// The lowest key in an index. If the index is not unique, the row's primary key follows it.
    #[inline]
    pub fn first_key(&self, table: TableId, index: IndexId) -> Option<&[u8]> {
        self.table(table)
            .trees
            .get(usize::from(index.0))?
            .first_key()
    }

    /// The rows whose keys in an index are in `range`. Ties are in order of their primary keys.
    pub fn scan(
        &self,
        table: TableId,
        index: IndexId,
        range: &KeyRange,
        direction: Direction,
    ) -> Scan<'_> {
        let trees = &self.table(table).trees;
        let (start, stop) = match direction {
            Direction::Forward => (Some(range.lower()), range.upper.clone()),
            Direction::Backward => (range.upper(), Some(range.lower.clone())),
        };
        let tree = trees.get(usize::from(index.0));
        Scan {
            cursor: tree.map(|tree| (tree.seek(start), tree.layout)),
            rows: trees.first().filter(|_| index != IndexId::PRIMARY),
            direction,
            stop,
            aids: None,
        }
    }

    /// Every row, in order of the primary key.
    pub fn rows(&self, table: TableId) -> Scan<'_> {
        let all = KeyRange::all();
        self.scan(table, IndexId::PRIMARY, &all, Direction::Forward)
    }

    /// The rows of a table that are in only one of two views. It takes time for what the views do not share.
    pub fn changed_rows<'a>(
        &'a self,
        other: &'a Self,
        table: TableId,
    ) -> impl Iterator<Item = &'a [u8]> {
        let [ours, theirs] = [self, other].map(|it| &it.tables[usize::from(table.0)].trees[0]);
        ours.difference(theirs)
            .into_iter()
            .map(|it| ours.layout.value(it))
    }

    /// What is left of `range` once a scan has given `row`, which need not be there any more.
    pub fn range_after(
        &self,
        table: TableId,
        index: IndexId,
        range: &KeyRange,
        direction: Direction,
        row: &[u8],
    ) -> KeyRange {
        let (mut key, mut rest) = (Vec::new(), range.clone());
        let plan = &self.table(table).plan;
        let written = plan.tree_key(&mut key, index, &plan.locate(row));
        written.expect("the row came from this index");
        match direction {
            Direction::Forward => {
                key.push(0);
                rest.lower = key.into();
            }
            Direction::Backward => rest.upper = Some(key.into()),
        }
        rest
    }

    /// Takes the view apart into one sweep for each index, in order of table and then index.
    pub fn into_sweeps(self) -> impl Iterator<Item = (TableId, IndexId, Sweep)> {
        (0..).zip(self.tables).flat_map(|(id, table)| {
            let trees = table.plan.indexes().zip(table.trees);
            trees.map(move |(index, tree)| (TableId(id), index, tree.into_sweep()))
        })
    }

    #[inline]
    pub(crate) fn table(&self, id: TableId) -> &StoredTable {
        &self.tables[usize::from(id.0)]
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Tables({})", self.hash())
    }
}

/// The rows of [`Tables::scan`].
pub struct Scan<'a> {
    cursor: Option<(Cursor<'a>, Layout)>,
    /// Where to look up primary keys, if that is what the cursor finds.
    rows: Option<&'a Tree>,
    direction: Direction,
    stop: Option<Row>,
    aids: Option<Aids<'a>>,
}

impl<'a> Scan<'a> {
    pub(crate) fn with(mut self, aids: Aids<'a>) -> Self {
        if let Some(((cursor, _), recorder)) = self.cursor.as_ref().zip(aids.recorder) {
            recorder.note(cursor.stop(aids.table, aids.index));
        }
        self.aids = Some(Aids {
            index: IndexId::PRIMARY,
            ..aids
        });
        self
    }

    /// The first `count` rows. Knowing how many are wanted, it can look several up at once.
    #[inline]
    pub fn first_rows(&mut self, mut count: usize) -> impl Iterator<Item = &'a [u8]> {
        let (mut batch, mut taken) = (ArrayVec::<_, SCAN_BATCH_ROWS>::new(), 0);
        std::iter::from_fn(move || {
            let Some(rows) = self.rows else {
                count = count.checked_sub(1)?;
                return self.next_value();
            };
            if taken == batch.len() {
                let values = std::iter::from_fn(|| self.next_value());
                batch.clear();
                batch.extend(values.take(count.min(SCAN_BATCH_ROWS)));
                match self.aids.filter(Aids::keeps_all) {
                    Some(aids) => rows.get_and_note_each(&mut batch, aids),
                    None => rows.get_each(&mut batch),
                }
                (count, taken) = (count - batch.len(), 0);
            }
            let row = *batch.get(taken)?;
            taken += 1;
            Some(row)
        })
    }

    /// What the index has next: a row, or a row's primary key.
    #[inline]
    fn next_value(&mut self) -> Option<&'a [u8]> {
        let (cursor, layout) = self.cursor.as_mut()?;
        let is_forward = self.direction == Direction::Forward;
        let entry = match is_forward {
            true => cursor.forward()?,
            false => cursor.backward()?,
        };
        let is_past = |stop: &[u8]| compare(layout.key(entry), stop).is_lt() != is_forward;
        (!self.stop.as_deref().is_some_and(is_past)).then(|| layout.value(entry))
    }
}

impl<'a> Iterator for Scan<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let value = self.next_value()?;
        Some(match self.rows {
            Some(rows) => {
                (rows.get(value, self.aids)).expect("an index names only rows that exist")
            }
            None => value,
        })
    }

    /// The rows that it skips are not looked up.
    fn nth(&mut self, skipped: usize) -> Option<&'a [u8]> {
        (0..skipped).try_for_each(|_| self.next_value().map(drop))?;
        self.next()
    }
}
