//! One table: a tree of rows, a tree for each other index, and the totals that follow the rows.

use std::sync::Arc;

use reprise_types::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use reprise_types::{Digest, IndexId, Malformed, Table};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use crate::Row;
use crate::limits::LEAF_BYTES;
use crate::partial_index::PartialIndex;
use crate::plan::Plan;
use crate::tree::{Aids, Edit, Generation, Path, Tree};

/// Why a write was refused. It changed nothing, and the transaction may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// The row does not hold the table's columns.
    #[error("the row does not fit the table: {0}")]
    Malformed(Malformed),
    /// The row is over the limit.
    #[error("a row may be at most {MAX_ROW_BYTES} bytes")]
    TooLarge,
    /// One of the row's keys is over the limit.
    #[error("a row's key may be at most {MAX_KEY_BYTES} bytes in any index")]
    KeyTooLarge {
        /// The index that the key is for.
        index: IndexId,
    },
    /// Another row has the same key.
    #[error("another row has the same key")]
    Duplicate {
        /// The primary key, or a unique index.
        index: IndexId,
    },
    /// There is no row to update.
    #[error("no row has that primary key")]
    Missing,
    /// The auto-increment column cannot hold the next number.
    #[error("the auto-increment column has run out of numbers")]
    CounterExhausted,
    /// The table is a stream of events.
    #[error("events are not stored")]
    NotStored,
}

#[derive(Clone)]
pub(crate) struct StoredTable {
    pub(crate) plan: Arc<Plan>,
    /// One for each index. A stream of events has none.
    pub(crate) trees: Vec<Tree>,
    pub(crate) partial: Option<PartialIndex>,
    pub(crate) totals: Totals,
    /// The highest number that the auto-increment column has held.
    pub(crate) counter: u64,
}

/// Sums over a set of rows, which come out the same in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub(crate) count: u64,
    pub(crate) bytes: u64,
    pub(crate) hashes: u128,
}

/// Room to put keys and entries together, kept from one write to the next.
#[derive(Default)]
pub(crate) struct Scratch {
    pub(crate) key: Vec<u8>,
    pub(crate) entry: Vec<u8>,
}

impl Totals {
    #[inline]
    pub(crate) fn add(&mut self, row: &[u8]) {
        self.count += 1;
        self.bytes += row.len() as u64;
        self.hashes = self.hashes.wrapping_add(xxh3_128(row));
    }

    #[inline]
    pub(crate) fn subtract(&mut self, row: &[u8]) {
        self.count -= 1;
        self.bytes -= row.len() as u64;
        self.hashes = self.hashes.wrapping_sub(xxh3_128(row));
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.bytes += other.bytes;
        self.hashes = self.hashes.wrapping_add(other.hashes);
    }

    /// The hash of a table that has these rows. Its name tells it from any other table.
    pub(crate) fn table_hash(&self, name: &str, counter: u64) -> Digest {
        let mut bytes = [0; 32];
        bytes[..16].copy_from_slice(&self.hashes.to_be_bytes());
        bytes[16..24].copy_from_slice(&self.count.to_be_bytes());
        bytes[24..].copy_from_slice(&counter.to_be_bytes());
        Digest(xxh3_128_with_seed(&bytes, xxh3_64(name.as_bytes())))
    }
}

impl StoredTable {
    pub(crate) fn new(definition: &Table) -> Self {
        let plan = Plan::new(definition);
        let tree = |index| Tree::new(plan.layout(index));
        Self {
            trees: plan.indexes().map(tree).collect(),
            plan: Arc::new(plan),
            partial: None,
            totals: Totals::default(),
            counter: 0,
        }
    }

    /// What its trees weigh beyond the rows themselves.
    #[inline]
    pub(crate) fn index_bytes(&self) -> u64 {
        self.trees.iter().map(|tree| tree.weight).sum::<u64>() - self.totals.bytes
    }

    pub(crate) fn hash(&self) -> Digest {
        (self.totals).table_hash(&self.plan.definition.name, self.counter)
    }

    #[inline]
    pub(crate) fn get_by(
        &self,
        index: IndexId,
        key: &[u8],
        aids: Option<Aids<'_>>,
    ) -> Option<&[u8]> {
        let value = self.trees.get(usize::from(index.0))?.get(key, aids)?;
        match index {
            IndexId::PRIMARY => Some(value),
            _ => self.trees[0].get(
                value,
                aids.map(|it| Aids {
                    index: IndexId::PRIMARY,
                    ..it
                }),
            ),
        }
    }

    /// Whether going from one row to the other leaves every other index as it is.
    #[inline]
    pub(crate) fn keeps_indexes(&self, before: &[u8], after: &[u8]) -> bool {
        let (before, after) = (&self.plan.locate(before), &self.plan.locate(after));
        (self.plan.secondaries()).all(|index| self.plan.has_same_key(index, before, after))
    }

    /// Checks that `row` can go into every other index, in place of `before`.
    pub(crate) fn check_indexes(
        &self,
        before: Option<&[u8]>,
        row: &[u8],
        scratch: &mut Scratch,
    ) -> Result<(), WriteError> {
        let before = before.map(|it| self.plan.locate(it));
        let (before, row) = (before.as_ref(), &self.plan.locate(row));
        for (index, tree) in self.plan.secondaries().zip(&self.trees[1..]) {
            if before.is_some_and(|before| self.plan.has_same_key(index, before, row)) {
                continue;
            }
            self.plan.tree_key(&mut scratch.key, index, row)?;
            if self.plan.is_unique(index) && tree.get(&scratch.key, None).is_some() {
                return Err(WriteError::Duplicate { index });
            }
        }
        Ok(())
    }

    /// The row with this primary key and the way to it, if another of `size` bytes can take its place.
    #[inline(always)]
    pub(crate) fn find_of_size(
        &self,
        key: &[u8],
        size: usize,
        aids: Option<Aids<'_>>,
    ) -> Option<(Path, &[u8])> {
        let (path, entry) = self.trees[0].find(key, aids)?;
        let row = self.trees[0].layout.value(entry);
        (row.len() == size).then_some((path, row))
    }

    /// Replaces the row that was just [found](Self::find_of_size), in the primary tree alone.
    #[inline(always)]
    pub(crate) fn overwrite(&mut self, path: Path, row: &[u8], now: Generation) {
        let stored = self.trees[0].overwrite(path, now);
        let gained = xxh3_128(row).wrapping_sub(xxh3_128(stored));
        self.totals.hashes = self.totals.hashes.wrapping_add(gained);
        stored.copy_from_slice(row);
    }

    /// Sets or removes a key's row in the primary tree alone, and returns the row that it had. It
    /// only looks if `allows` says no, given whether there is one.
    #[inline]
    pub(crate) fn swap_row(
        &mut self,
        key: &[u8],
        row: Option<&[u8]>,
        allows: impl Fn(bool) -> bool,
        now: Generation,
        scratch: &mut Scratch,
    ) -> Option<Row> {
        if let Some(row) = row.filter(|_| allows(true))
            && let Some((path, before)) = self.find_of_size(key, row.len(), None)
        {
            let before = before.into();
            self.overwrite(path, row, now);
            return Some(before);
        }
        self.swap_row_anywhere(key, row, allows, now, scratch)
    }

    /// The same, for a caller that has found that the row cannot be overwritten where it is.
    #[inline]
    pub(crate) fn swap_row_anywhere(
        &mut self,
        key: &[u8],
        row: Option<&[u8]>,
        allows: impl Fn(bool) -> bool,
        now: Generation,
        scratch: &mut Scratch,
    ) -> Option<Row> {
        let tree = &mut self.trees[0];
        let entry = row.map(|row| tree.layout.entry(key, row, &mut scratch.entry));
        let mut before = None;
        tree.write(key, now, |found| {
            before = found.map(Row::from);
            if !allows(found.is_some()) {
                return Edit::Keep;
            }
            found.inspect(|found| self.totals.subtract(found));
            row.inspect(|row| self.totals.add(row));
            entry.map_or(Edit::Remove, Edit::Put)
        });
        before
    }

    /// About the size of the leaves that a write of this row touches, and of the row.
    pub(crate) fn leaf_bytes(&self, key: &[u8], row: Option<&[u8]>) -> usize {
        let indexes = self.trees.len() - 1 + self.partial_trees().len();
        self.trees[0].leaf_bytes(key) + indexes * LEAF_BYTES + row.map_or(0, <[u8]>::len)
    }

    pub(crate) fn partial_trees(&self) -> &[Tree] {
        self.partial.as_ref().map_or(&[], |it| &it.trees)
    }

    /// Brings those into line with a row's change, which may concern them even if no key has changed.
    #[inline]
    pub(crate) fn update_partial_index(
        &mut self,
        primary_key: &[u8],
        rows: (Option<&[u8]>, Option<&[u8]>),
        now: Generation,
        scratch: &mut Scratch,
    ) {
        if let Some(partial) = &mut self.partial {
            partial.follow((&self.plan, primary_key), rows, (now, false), scratch);
        }
    }

    /// Brings the other indexes into line with a row's change, leaving alone those that it does
    /// not concern.
    #[inline]
    pub(crate) fn reindex(
        &mut self,
        primary_key: &[u8],
        (before, after): (Option<&[u8]>, Option<&[u8]>),
        now: Generation,
        Scratch { key, entry }: &mut Scratch,
    ) {
        const CHECKED: &str = "the row's keys were checked";
        let plan = &self.plan;
        let [before, after] = [before, after].map(|row| row.map(|it| plan.locate(it)));
        let (before, after) = (before.as_ref(), after.as_ref());
        for (index, tree) in plan.secondaries().zip(&mut self.trees[1..]) {
            if (before.zip(after)).is_some_and(|(old, new)| plan.has_same_key(index, old, new)) {
                continue;
            }
            if let Some(before) = before {
                plan.tree_key(key, index, before).expect(CHECKED);
                tree.write(key, now, |_| Edit::Remove);
            }
            if let Some(after) = after {
                plan.tree_key(key, index, after).expect(CHECKED);
                let entry = tree.layout.entry(key, primary_key, entry);
                tree.write(key, now, |_| Edit::Put(entry));
            }
        }
    }
}
