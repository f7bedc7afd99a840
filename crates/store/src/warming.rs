//! Fetching ahead of need what no [`Trail`](crate::Trail) leads to. Nothing that can be observed depends on it.

use arrayvec::ArrayVec;
use reprise_types::{IndexId, TableId};

use crate::limits::{SCAN_BATCH_ROWS, WARMED_TABLES};
use crate::tree::Tree;
use crate::{Tables, prefetch};

impl Tables {
    /// Starts to fetch where the roots of the trees are.
    #[inline]
    pub fn warm_trees(&self) {
        let tables = self.tables.iter().take(WARMED_TABLES);
        tables.for_each(|it| prefetch(&it.trees[..]));
    }

    /// Starts to fetch what [`first_key`](Self::first_key) will read.
    #[inline]
    pub fn warm_first_key(&self, table: TableId, index: IndexId) {
        let tree = self.table(table).trees.get(usize::from(index.0));
        tree.inspect(|it| it.warm_first());
    }

    /// Fetches the rows of an index's first few keys, for as long as those are wanted, and the rows of the `others`
    /// that have the same primary keys. Returns how many keys that was.
    pub fn warm_first_rows(
        &self,
        (table, index): (TableId, IndexId),
        others: impl Iterator<Item = TableId>,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> usize {
        let tree = &self.table(table).trees[usize::from(index.0)];
        let mut cursor = tree.seek(Some(&[]));
        let entries = std::iter::from_fn(|| cursor.forward()).take(SCAN_BATCH_ROWS);
        let wanted = entries.take_while(|it| is_wanted(tree.layout.key(it)));
        let keys: ArrayVec<_, SCAN_BATCH_ROWS> = wanted.map(|it| tree.layout.value(it)).collect();

        let tables = [table].into_iter().chain(others);
        let trees = tables.filter_map(|it| self.table(it).trees.first());
        Tree::warm_each(trees.flat_map(|tree| keys.iter().map(move |&key| (tree, key))));
        keys.len()
    }
}
