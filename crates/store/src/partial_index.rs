//! Copies of a table's indexes that name only some of its rows: those that its rule shows to everyone.
//!
//! They follow from the rows, so they are in no hash, quota or snapshot, and decide no outcome. A migration
//! makes time for them by the schemas alone, whether or not it is given any index predicate.

use std::sync::Arc;

use reprise_types::{IndexId, Malformed};
use xxhash_rust::xxh3::xxh3_64;

use crate::Sweep;
use crate::plan::Plan;
use crate::table::{Scratch, StoredTable};
use crate::tree::{Builder, Edit, Generation, Layout, Tree, weigh};

/// Which checked rows are kept. It is tried on each write, so it must be quick on any row.
pub type IndexPredicate = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;

#[derive(Clone)]
pub(crate) struct PartialIndex {
    pub(crate) predicate: IndexPredicate,
    /// One for each index. All their values are primary keys, even the first's.
    pub(crate) trees: Vec<Tree>,
}

/// A check that such trees have the very entries that the rows call for.
pub(crate) struct PartialIndexAudit {
    predicate: IndexPredicate,
    plan: Arc<Plan>,
    /// Those still to be read, the current one last.
    sweeps: Vec<(Sweep, Layout)>,
    /// For each index, the hashes of the entries called for, less those of the entries found.
    balances: Vec<u64>,
    last_key: Vec<u8>,
    primary_key: Vec<u8>,
    scratch: Scratch,
}

const CHECKED: &str = "the row's keys were checked";

fn layout(plan: &Plan, index: IndexId) -> Layout {
    match (index, plan.layout(index)) {
        (IndexId::PRIMARY, Layout::Fixed { key_end, .. }) => Layout::Fixed {
            key_end,
            value_start: 0,
        },
        (_, layout) => layout,
    }
}

impl StoredTable {
    /// What the partial copy of one of its indexes would weigh if every row passed the predicate.
    pub(crate) fn full_copy_bytes(&self, index: IndexId) -> u64 {
        let (weight, rows) = (self.trees[usize::from(index.0)].weight, self.totals);
        match (index, self.plan.layout(index)) {
            (IndexId::PRIMARY, Layout::Fixed { key_end, .. }) => rows.count * weigh(key_end.into()),
            // The copy has each key a second time, in place of its row.
            (IndexId::PRIMARY, layout @ Layout::Framed) => {
                let frames = rows.count * weigh(layout.entry_bytes(&[], &[]));
                frames + 2 * weight.saturating_sub(rows.bytes + frames)
            }
            _ => weight,
        }
    }
}

impl PartialIndex {
    pub(crate) fn empty(plan: &Plan, predicate: IndexPredicate) -> Self {
        let trees = plan.indexes().map(|it| Tree::new(layout(plan, it)));
        let trees = trees.collect();
        Self { predicate, trees }
    }

    /// For a draft: puts a row with checked keys into the copies of some indexes, or takes it out.
    pub(crate) fn draft(
        &mut self,
        (plan, indexes): (&Plan, &[IndexId]),
        (row, is_added): (&[u8], bool),
        (primary_key, Scratch { key, entry }): (&mut Vec<u8>, &mut Scratch),
    ) {
        if !(self.predicate)(row) {
            return;
        }
        let row = plan.locate(row);
        (plan.tree_key(primary_key, IndexId::PRIMARY, &row)).expect(CHECKED);
        for &index in indexes {
            plan.tree_key(key, index, &row).expect(CHECKED);
            let tree = &mut self.trees[usize::from(index.0)];
            let edit = match is_added {
                true => Edit::Put(tree.layout.entry(key, primary_key, entry)),
                false => Edit::Remove,
            };
            tree.write(key, Generation::RESTORED, |_| edit);
        }
    }

    /// One pass over the rows. The trees start by sharing the leaves of the whole indexes.
    pub(crate) fn new(table: &StoredTable, predicate: IndexPredicate, now: Generation) -> Self {
        let (plan, rows, mut trees) = (&table.plan, &table.trees[0], table.trees.clone());
        let keys = layout(plan, IndexId::PRIMARY);
        let (mut kept, mut scratch) = (Builder::new(keys, now), Vec::new());
        let mut cursor = rows.seek(Some(&[]));
        while let Some(entry) = cursor.forward() {
            let (key, row) = (rows.layout.key(entry), rows.layout.value(entry));
            if predicate(row) {
                kept.push(keys.entry(key, key, &mut scratch));
                continue;
            }
            let row = plan.locate(row);
            for (index, tree) in plan.secondaries().zip(&mut trees[1..]) {
                plan.tree_key(&mut scratch, index, &row).expect(CHECKED);
                tree.write(&scratch, now, |_| Edit::Remove);
            }
        }
        trees[0] = kept.finish();
        Self { predicate, trees }
    }

    /// Follows a row's change. Returns the size of the leaves that it was the first to write in this
    /// generation, if `is_weighed`.
    pub(crate) fn follow(
        &mut self,
        (plan, primary_key): (&Plan, &[u8]),
        (before, after): (Option<&[u8]>, Option<&[u8]>),
        (now, is_weighed): (Generation, bool),
        Scratch { key, entry }: &mut Scratch,
    ) -> usize {
        let kept = [before, after].map(|row| row.filter(|it| (self.predicate)(it)));
        let [before, after] = kept.map(|row| row.map(|it| plan.locate(it)));
        let (before, after, mut bytes) = (before.as_ref(), after.as_ref(), 0);
        for (index, tree) in plan.indexes().zip(&mut self.trees) {
            if (before.zip(after)).is_some_and(|(old, new)| plan.has_same_key(index, old, new)) {
                continue;
            }
            for (row, is_added) in [(before, false), (after, true)] {
                let Some(row) = row else { continue };
                plan.tree_key(key, index, row).expect(CHECKED);
                if is_weighed {
                    bytes += tree.unwritten_bytes(key, now);
                }
                let edit = match is_added {
                    true => Edit::Put(tree.layout.entry(key, primary_key, entry)),
                    false => Edit::Remove,
                };
                tree.write(key, now, |_| edit);
            }
        }
        bytes
    }
}

impl PartialIndexAudit {
    pub(crate) fn new(PartialIndex { predicate, trees }: PartialIndex, plan: Arc<Plan>) -> Self {
        let sweep = |tree: Tree| {
            let layout = tree.layout;
            (tree.into_sweep(), layout)
        };
        Self {
            balances: vec![0; trees.len()],
            sweeps: trees.into_iter().map(sweep).collect(),
            predicate,
            plan,
            last_key: Vec::new(),
            primary_key: Vec::new(),
            scratch: Scratch::default(),
        }
    }

    /// Counts one of the table's rows, which has been checked with all its keys.
    pub(crate) fn expect(&mut self, row: &[u8]) {
        if !(self.predicate)(row) {
            return;
        }
        let (plan, Scratch { key, entry }) = (&self.plan, &mut self.scratch);
        let row = plan.locate(row);
        (plan.tree_key(&mut self.primary_key, IndexId::PRIMARY, &row)).expect(CHECKED);
        for (index, balance) in plan.indexes().zip(&mut self.balances) {
            plan.tree_key(key, index, &row).expect(CHECKED);
            let entry = layout(plan, index).entry(key, &self.primary_key, entry);
            *balance = balance.wrapping_add(xxh3_64(entry));
        }
    }

    /// Once every row is counted: reads a leaf, and returns its size unless all have been read.
    pub(crate) fn step(&mut self) -> Result<Option<usize>, (IndexId, Malformed)> {
        let Some(place) = self.sweeps.len().checked_sub(1) else {
            return Ok(None);
        };
        let ((sweep, layout), balance) = (&mut self.sweeps[place], &mut self.balances[place]);
        let (index, mut bytes) = (IndexId(place as u16), 0);
        let astray = Malformed("its copy for visible rows does not match them");
        let has_more = sweep.inspect(|entry| {
            let key = layout.checked_key(entry);
            let key = key.filter(|&key| key > &self.last_key[..]).ok_or(astray)?;
            self.last_key.clear();
            self.last_key.extend(key);
            (*balance, bytes) = (balance.wrapping_sub(xxh3_64(entry)), bytes + entry.len());
            Ok(())
        });
        if !has_more.map_err(|problem| (index, problem))? {
            if *balance != 0 {
                return Err((index, astray));
            }
            self.sweeps.pop();
            self.last_key.clear();
        }
        Ok(Some(bytes))
    }
}
