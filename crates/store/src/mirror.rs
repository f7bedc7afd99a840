//! A second copy of some tables, which follows the first from its changes on another thread.
//!
//! A mirror starts as a frozen view, and so shares every node with the store. A node that has been
//! written since exists twice, so whoever keeps a mirror starts it afresh when those weigh too much.

use std::collections::BTreeSet;

use reprise_types::TableId;

use crate::Tables;
use crate::table::{Scratch, StoredTable};
use crate::tree::Tree;

/// Some of a store's tables. The others read as if they were empty.
pub struct Mirror {
    tables: Tables,
    held: BTreeSet<TableId>,
    own_bytes: usize,
    is_written: bool,
    scratch: Scratch,
}

impl Mirror {
    /// Keeps these tables of a frozen view, and lets go of the rest.
    pub fn new(mut tables: Tables, held: BTreeSet<TableId>) -> Self {
        for (id, table) in (0..).map(TableId).zip(&mut tables.tables) {
            if !held.contains(&id) {
                table.trees.clear();
                table.partial = None;
            }
        }
        tables.generation = tables.generation.next();
        Self {
            tables,
            held,
            own_bytes: 0,
            is_written: false,
            scratch: Scratch::default(),
        }
    }

    /// The rows as they are now.
    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    /// The tables that it follows.
    pub fn held(&self) -> &BTreeSet<TableId> {
        &self.held
    }

    /// Makes the next of the store's changes, if it is to a table that is held. The store has
    /// checked the row, so this does not.
    #[inline]
    pub fn write(&mut self, table: TableId, key: &[u8], row: Option<&[u8]>) {
        let (now, scratch) = (self.tables.generation, &mut self.scratch);
        let stored = &mut self.tables.tables[usize::from(table.0)];
        let Some(rows) = stored.trees.first() else {
            return;
        };
        self.is_written = true;
        self.own_bytes += rows.unwritten_bytes(key, now);
        let before = stored.swap_row(key, row, |_| true, now, scratch);
        let before = before.as_deref();
        if let Some(row) = row {
            let replaced = before.map_or(0, <[u8]>::len);
            self.own_bytes = (self.own_bytes + row.len()).saturating_sub(replaced);
        }
        if let Some(partial) = &mut stored.partial {
            let place = (&*stored.plan, key);
            self.own_bytes += partial.follow(place, (before, row), (now, true), scratch);
        }
        if (before.zip(row)).is_some_and(|(before, row)| stored.keeps_indexes(before, row)) {
            return;
        }

        for row in [before, row].into_iter().flatten() {
            let row = stored.plan.locate(row);
            for (index, tree) in stored.plan.secondaries().zip(&stored.trees[1..]) {
                let written = stored.plan.tree_key(&mut scratch.key, index, &row);
                written.expect("the row's keys were checked");
                self.own_bytes += tree.unwritten_bytes(&scratch.key, now);
            }
        }
        stored.reindex(key, (before, row), now, scratch);
    }

    /// Fetches the rows of the next few changes into the cache, side by side.
    pub fn warm<'a>(&'a self, keys: impl Iterator<Item = (TableId, &'a [u8])>) {
        let tree = |(table, key)| Some((self.tables.table(table).trees.first()?, key));
        Tree::warm_each(keys.filter_map(tree));
    }

    /// [Writes](Self::write) a change, and says whether the row that it replaced [was right](Self::has).
    /// Most alter no index and no length, and those take a single search.
    #[inline]
    pub fn follow(
        &mut self,
        table: TableId,
        key: &[u8],
        before: Option<&[u8]>,
        after: Option<&[u8]>,
    ) -> bool {
        let now = self.tables.generation;
        let stored = &mut self.tables.tables[usize::from(table.0)];
        if stored.trees.is_empty() {
            return true;
        }
        if let (Some(before), Some(after), None) = (before, after, &stored.partial)
            && (stored.trees.len() == 1 || stored.keeps_indexes(before, after))
            && let Some((path, found)) = stored.find_of_size(key, after.len(), None)
            && found == before
        {
            self.is_written = true;
            self.own_bytes += stored.trees[0].unwritten_bytes_at(path, now);
            // Nothing reads a mirror's hashes, so they are left behind.
            stored.trees[0].overwrite(path, now).copy_from_slice(after);
            return true;
        }
        let was_right = self.has(table, key, before);
        self.write(table, key, after);
        was_right
    }

    /// Whether the row that a change is about to replace is as the store had it.
    #[inline]
    pub fn has(&self, table: TableId, key: &[u8], row: Option<&[u8]>) -> bool {
        self.tables.table(table).trees.is_empty() || self.tables.get(table, key) == row
    }

    /// Whether it has any node of its own, which no audit of the store would look at.
    pub fn is_written(&self) -> bool {
        self.is_written
    }

    /// Compares those nodes with a view of the store at the same position. Names a table that differs.
    pub fn difference(&self, original: &Tables) -> Option<&str> {
        let Tables {
            schema,
            tables,
            generation,
            ..
        } = &self.tables;
        let differs = |(ours, theirs): (&StoredTable, &StoredTable)| {
            let partial = ours.partial_trees().iter().zip(theirs.partial_trees());
            let mut trees = ours.trees.iter().zip(&theirs.trees).chain(partial);
            !trees.all(|(ours, theirs)| ours.mirrors(theirs, *generation))
        };
        let place = tables.iter().zip(&original.tables).position(differs)?;
        Some(&schema.tables[place].name)
    }

    /// For the simulator: as [`Tables::flip_bit`], in a node of its own.
    pub fn flip_bit(&mut self, choice: u64) -> Option<String> {
        (self.tables.flip_bit(choice)).inspect(|_| self.is_written = true)
    }

    /// About how much memory it does not share with the store: the leaves that have been written,
    /// and what has been added to them.
    pub fn own_bytes(&self) -> usize {
        self.own_bytes
    }
}
