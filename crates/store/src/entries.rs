//! Walking an index without reading the rows that it names.

use std::ops::Bound;

use arrayvec::ArrayVec;
use reprise_types::{IndexId, TableId};

use crate::limits::SCAN_BATCH_ROWS;
use crate::tree::{Cursor, Layout, Tree, compare};
use crate::{Direction, KeyRange, Tables};

/// An entry of an index.
#[derive(Clone, Copy, Debug)]
pub struct IndexEntry<'a> {
    /// If the index is not unique, the row's primary key follows it.
    pub key: &'a [u8],
    /// That of its row.
    pub primary_key: &'a [u8],
    /// The row itself in the whole index of the primary key, and its primary key in any other.
    value: &'a [u8],
}

/// The entries of [`Tables::entries`].
pub struct Entries<'a, 'r> {
    tables: &'a Tables,
    table: TableId,
    tree: Option<&'a Tree>,
    has_rows: bool,
    range: &'r KeyRange,
    direction: Direction,
    cursor: Option<(Cursor<'a>, Layout)>,
}

impl Tables {
    /// The entries of an index whose keys are in `range`.
    pub fn entries<'a, 'r>(
        &'a self,
        table: TableId,
        index: IndexId,
        range: &'r KeyRange,
        direction: Direction,
    ) -> Entries<'a, 'r> {
        let tree = self.table(table).trees.get(usize::from(index.0));
        self.walk(table, (tree, index == IndexId::PRIMARY), range, direction)
    }

    /// The same for only the rows that pass the table's [index predicate](crate::Store::add_partial_index), with no work for any
    /// other. If it has been given none, every row passes.
    pub fn partial_entries<'a, 'r>(
        &'a self,
        table: TableId,
        index: IndexId,
        range: &'r KeyRange,
        direction: Direction,
    ) -> Entries<'a, 'r> {
        match self.table(table).partial_trees().get(usize::from(index.0)) {
            None => self.entries(table, index, range, direction),
            tree => self.walk(table, (tree, false), range, direction),
        }
    }

    fn walk<'a, 'r>(
        &'a self,
        table: TableId,
        (tree, has_rows): (Option<&'a Tree>, bool),
        range: &'r KeyRange,
        direction: Direction,
    ) -> Entries<'a, 'r> {
        let mut entries = Entries {
            tables: self,
            table,
            tree,
            has_rows,
            range,
            direction,
            cursor: None,
        };
        entries.start(range);
        entries
    }
}

impl<'a> Entries<'a, '_> {
    /// Leaps to the keys that start with a prefix, or past them if it is excluded. They must lie
    /// ahead of the last entry that was given.
    pub fn skip_to(&mut self, prefix: Bound<&[u8]>) {
        let rest = match self.direction {
            Direction::Forward => KeyRange::new(prefix, Bound::Unbounded),
            Direction::Backward => KeyRange::new(Bound::Unbounded, prefix),
        };
        match rest.upper() {
            // No key can be in it.
            Some([]) => self.cursor = None,
            _ => self.start(&rest),
        }
    }

    /// The row that one of its entries names.
    pub fn row(&self, entry: IndexEntry<'a>) -> &'a [u8] {
        match self.has_rows {
            true => entry.value,
            false => (self.tables.get(self.table, entry.value))
                .expect("an index names only rows that exist"),
        }
    }

    /// The same for several, which are looked up side by side.
    pub fn rows_of(&self, entries: &[IndexEntry<'a>]) -> impl Iterator<Item = &'a [u8]> {
        let rows = (self.tables.table(self.table).trees.first()).filter(|_| !self.has_rows);
        entries.chunks(SCAN_BATCH_ROWS).flat_map(move |entries| {
            let mut batch =
                ArrayVec::<_, SCAN_BATCH_ROWS>::from_iter(entries.iter().map(|it| it.value));
            rows.inspect(|it| it.get_each(&mut batch));
            batch
        })
    }

    /// The rows of the entries that are wanted. They are looked up side by side, a few at first and then more.
    pub fn rows(
        mut self,
        mut is_wanted: impl FnMut(&IndexEntry<'a>) -> bool,
    ) -> impl Iterator<Item = &'a [u8]> {
        let (mut batch, mut taken) = (ArrayVec::<_, SCAN_BATCH_ROWS>::new(), 0);
        let (mut count, mut has_ended) = (SCAN_BATCH_ROWS / 2, false);
        std::iter::from_fn(move || {
            if self.has_rows {
                return self.find(&mut is_wanted).map(|it| it.value);
            }
            if taken == batch.len() && !has_ended {
                batch.clear();
                let keys = self.by_ref().filter(&mut is_wanted).map(|it| it.value);
                batch.extend(keys.take(count));
                self.tables
                    .table(self.table)
                    .trees
                    .first()?
                    .get_each(&mut batch);
                (has_ended, count, taken) = (batch.len() < count, SCAN_BATCH_ROWS, 0);
            }
            let row = *batch.get(taken)?;
            taken += 1;
            Some(row)
        })
    }

    fn start(&mut self, range: &KeyRange) {
        let start = match self.direction {
            Direction::Forward => Some(range.lower()),
            Direction::Backward => range.upper(),
        };
        self.cursor = self.tree.map(|tree| (tree.seek(start), tree.layout));
    }
}

impl<'a> Iterator for Entries<'a, '_> {
    type Item = IndexEntry<'a>;

    #[inline]
    fn next(&mut self) -> Option<IndexEntry<'a>> {
        let (cursor, layout) = self.cursor.as_mut()?;
        let entry = match self.direction {
            Direction::Forward => cursor.forward()?,
            Direction::Backward => cursor.backward()?,
        };
        let (key, value) = (layout.key(entry), layout.value(entry));
        let is_within = match self.direction {
            Direction::Forward => self
                .range
                .upper()
                .is_none_or(|upper| compare(key, upper).is_lt()),
            Direction::Backward => compare(key, self.range.lower()).is_ge(),
        };
        let primary_key = if self.has_rows { key } else { value };
        is_within.then_some(IndexEntry {
            key,
            primary_key,
            value,
        })
    }
}
