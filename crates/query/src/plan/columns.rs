//! Ways to name columns once they are bound: one of a query's, or a set of one table's.

pub(crate) use reprise_types::ColumnSet;

use crate::live::audit::{check, seal_of};

/// A column of one of a query's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Column {
    /// Which table, in the order of the scope.
    pub(crate) side: usize,
    pub(crate) place: u16,
}

/// The columns that are in any of a changing number of sets.
#[derive(Debug)]
pub(crate) struct ColumnCounts {
    /// By place, as far as the last column that any set has had.
    counts: Vec<u32>,
    columns: ColumnSet,
    /// Of those. It is checked before each change, which could hide that a bit had flipped.
    seal: u64,
}

impl Default for ColumnCounts {
    fn default() -> Self {
        let (counts, columns) = (Vec::<u32>::new(), ColumnSet::default());
        Self {
            seal: seal_of((&counts, columns)),
            counts,
            columns,
        }
    }
}

impl ColumnCounts {
    pub(crate) fn add(&mut self, columns: ColumnSet) {
        self.check_seal();
        self.counts
            .resize(self.counts.len().max(columns.end().into()), 0);
        columns
            .places()
            .for_each(|place| self.counts[usize::from(place)] += 1);
        self.columns = self.columns.union(columns);
        self.seal = self.fresh_seal();
    }

    pub(crate) fn remove(&mut self, columns: ColumnSet) {
        self.check_seal();
        columns
            .places()
            .for_each(|place| self.counts[usize::from(place)] -= 1);
        let is_counted = |&place: &u16| self.counts[usize::from(place)] > 0;
        self.columns = self.columns.places().filter(is_counted).collect();
        self.seal = self.fresh_seal();
    }

    pub(crate) fn replace(&mut self, old: ColumnSet, new: ColumnSet) {
        if old != new {
            self.add(new);
            self.remove(old);
        }
    }

    pub(crate) fn covers(&self, columns: ColumnSet) -> bool {
        self.check_seal();
        columns.places().all(|it| self.columns.contains(it))
    }

    pub(crate) fn columns(&self) -> ColumnSet {
        self.columns
    }

    fn fresh_seal(&self) -> u64 {
        seal_of((&self.counts, self.columns))
    }

    fn check_seal(&self) {
        check(self.fresh_seal() == self.seal, "columns");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_flip_that_has_hidden_a_column_is_not_written_over() {
        let mut counts = ColumnCounts::default();
        counts.add(ColumnSet::default().with(1));
        counts.columns = ColumnSet::default();
        counts.add(ColumnSet::default().with(1));
    }
}
