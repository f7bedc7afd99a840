//! The trees that a migration is making for one table, which nothing reads until it is over.

use std::ops::Bound;

use reprise_types::upgrade::Descent;
use reprise_types::{IndexId, Table, TableId, Visibility};

use crate::partial_index::PartialIndex;
use crate::table::{Scratch, StoredTable, Totals};
use crate::tree::{Edit, Generation};
use crate::{Direction, IndexPredicate, KeyRange, Tables, WriteError};

pub(crate) struct Draft {
    /// The old table.
    pub(crate) from: TableId,
    /// Only the trees of `building` hold anything.
    table: StoredTable,
    building: Vec<IndexId>,
    /// The indexes whose copies for visible rows it makes, once it has been given an index predicate.
    copying: Vec<IndexId>,
    primary_key: Vec<u8>,
    scratch: Scratch,
    /// Whether rows are now checked and counted, but only their keys are kept.
    pub(crate) is_hollow: bool,
}

impl Draft {
    pub(crate) fn new(old: &Table, definition: &Table, descent: &Descent) -> Self {
        let table = StoredTable::new(definition);
        let copying = match definition.visibility {
            Visibility::Rule(_) if has_same_predicate(old, definition, descent) => {
                descent.unbuilt().collect()
            }
            Visibility::Rule(_) => table.plan.indexes().collect(),
            _ => Vec::new(),
        };
        Self {
            from: descent.from,
            table,
            building: descent.unbuilt().collect(),
            copying,
            primary_key: Vec::new(),
            scratch: Scratch::default(),
            is_hollow: false,
        }
    }

    pub(crate) fn totals(&self) -> Totals {
        self.table.totals
    }

    /// What the trees that it is making weigh.
    pub(crate) fn weight(&self) -> u64 {
        self.table.trees.iter().map(|tree| tree.weight).sum()
    }

    /// What they weigh beyond the rows. It is too low once it is hollow.
    pub(crate) fn index_bytes(&self) -> u64 {
        match self.building.contains(&IndexId::PRIMARY) {
            true => self.weight().saturating_sub(self.table.totals.bytes),
            false => self.weight(),
        }
    }

    /// How many trees a row is written to, with or without the copies that an index predicate would call for.
    pub(crate) fn tree_count(&self, with_copies: bool) -> usize {
        self.building.len() + usize::from(with_copies) * self.copying.len()
    }

    pub(crate) fn partial_index_bytes(&self) -> u64 {
        self.table.partial_trees().iter().map(|it| it.weight).sum()
    }

    /// What the copies that it makes would weigh if every row were visible. That of an index which is kept
    /// counts in full from the start, and that of one which is being built counts as far as it has come.
    pub(crate) fn partial_index_reserve(&self, descent: &Descent, old: &Tables) -> u64 {
        let full_bytes = |&index: &IndexId| match descent.indexes[usize::from(index.0)] {
            Some(kept) => old.table(self.from).full_copy_bytes(kept),
            None => self.table.full_copy_bytes(index),
        };
        match self.table.partial_trees() {
            [] => 0,
            _ => self.copying.iter().map(full_bytes).sum(),
        }
    }

    /// Begins to make copies, with the rows that it has been given so far. Those came from the old keys
    /// below `end`.
    pub(crate) fn add_partial_index(
        &mut self,
        predicate: IndexPredicate,
        end: Option<&[u8]>,
        old: &Tables,
    ) {
        // A hollow one has lost its rows, and will be made again.
        if self.copying.is_empty() || self.is_hollow {
            return;
        }
        let (plan, rows) = (&*self.table.plan, &self.table.trees[0]);
        let mut partial = PartialIndex::empty(plan, predicate);
        let mut add = |row: &[u8]| {
            let scratch = (&mut self.primary_key, &mut self.scratch);
            partial.draft((plan, &self.copying), (row, true), scratch);
        };
        if self.building.contains(&IndexId::PRIMARY) {
            let mut cursor = rows.seek(Some(&[]));
            while let Some(entry) = cursor.forward() {
                add(rows.layout.value(entry));
            }
        } else {
            let end = end.map_or(Bound::Unbounded, Bound::Excluded);
            let done = KeyRange::new(Bound::Unbounded, end);
            (old.scan(self.from, IndexId::PRIMARY, &done, Direction::Forward)).for_each(add);
        }
        self.table.partial = Some(partial);
    }

    pub(crate) fn add(&mut self, row: &[u8], old: &Tables) -> Result<(), String> {
        let plan = &self.table.plan;
        plan.check_row(row).map_err(|error| self.explain(error))?;

        let digits = plan.counter_extent(row).map_or(&[][..], |it| &row[it]);
        let number = (digits.iter()).fold(0, |number, &byte| number << 8 | u64::from(byte));
        if number > old.counter(self.from) {
            let table = &plan.definition.name;
            return Err(format!(
                "table `{table}`: a row got a number that its counter has yet to give"
            ));
        }
        self.table.totals.add(row);
        self.write(row, true).map_err(|error| self.explain(error))
    }

    /// Takes out a row that was added.
    pub(crate) fn remove(&mut self, row: &[u8]) -> Result<(), String> {
        self.table.totals.subtract(row);
        self.write(row, false).map_err(|error| self.explain(error))
    }

    fn write(&mut self, row: &[u8], is_added: bool) -> Result<(), WriteError> {
        let (plan, Scratch { key, entry }) = (&self.table.plan, &mut self.scratch);
        let located = plan.locate(row);
        plan.tree_key(&mut self.primary_key, IndexId::PRIMARY, &located)?;
        for &index in &self.building {
            plan.tree_key(key, index, &located)?;
            let value = match index {
                IndexId::PRIMARY if !self.is_hollow => row,
                _ => &self.primary_key,
            };
            let tree = &mut self.table.trees[usize::from(index.0)];
            let (entry, mut is_taken) = (tree.layout.entry(key, value, entry), false);
            tree.write(key, Generation::RESTORED, |found| {
                is_taken = found.is_some();
                if is_added {
                    Edit::Put(entry)
                } else {
                    Edit::Remove
                }
            });
            if is_added && is_taken {
                return Err(WriteError::Duplicate { index });
            }
        }
        if let Some(partial) = &mut self.table.partial {
            let scratch = (&mut self.primary_key, &mut self.scratch);
            partial.draft((plan, &self.copying), (row, is_added), scratch);
        }
        Ok(())
    }

    fn explain(&self, error: WriteError) -> String {
        let Table { name, indexes, .. } = &self.table.plan.definition;
        match error {
            WriteError::Duplicate { index } => {
                let index = &indexes[usize::from(index.0)].name;
                format!("table `{name}`: index `{index}` is unique, and two rows have the same key")
            }
            _ => format!("table `{name}`: {error}"),
        }
    }

    /// Takes the other trees from the old table.
    pub(crate) fn finish(self, descent: &Descent, old: &Tables) -> StoredTable {
        assert!(!self.is_hollow, "a hollow migration must be filled first");
        let (mut table, before) = (self.table, old.table(self.from));
        // A snapshot knows an index by its table's name.
        let is_renamed = table.plan.definition.name != before.plan.definition.name;
        for (tree, kept) in table.trees.iter_mut().zip(&descent.indexes) {
            if let Some(kept) = kept {
                *tree = before.trees[usize::from(kept.0)].clone();
            }
            if kept.is_none() || is_renamed {
                tree.born = old.generation;
            }
        }
        if self.building.is_empty() {
            table.totals = before.totals;
        }
        if has_same_predicate(&before.plan.definition, &table.plan.definition, descent) {
            // Unless it has a copy of every index it keeps none, and they are made when it is given an index predicate.
            let (made, had) = (table.partial.take(), before.partial.as_ref());
            let copy = |(place, kept): (usize, &Option<IndexId>)| match kept {
                Some(kept) => Some(had?.trees[usize::from(kept.0)].clone()),
                None => Some(made.as_ref()?.trees[place].clone()),
            };
            let trees: Option<_> = descent.indexes.iter().enumerate().map(copy).collect();
            let predicate = made.as_ref().or(had).map(|it| it.predicate.clone());
            table.partial =
                (predicate.zip(trees)).map(|(predicate, trees)| PartialIndex { predicate, trees });
        }
        table.counter = (table.plan.definition.auto_increment).map_or(0, |_| before.counter);
        table
    }
}

/// Whether the same rows pass the index predicates of both tables. Names do not count: one that both tables have, as each
/// in their rule must be, is in the same place if the rows are kept.
fn has_same_predicate(old: &Table, new: &Table, descent: &Descent) -> bool {
    let mut columns = old.columns.iter().zip(&new.columns);
    descent.keeps_rows
        && old.visibility == new.visibility
        && columns.all(|(old, new)| old.ty == new.ty)
}
