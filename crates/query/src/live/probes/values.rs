//! What a subquery has found, with a count of the rows that have each value. So a change needs no reading.

use smallvec::SmallVec;

use crate::live::audit::{check, seal_of};
use crate::plan::{Datum, Found, ValueSet};

pub(in crate::live) struct Values {
    found: Found,
    /// One for each of those values, in their order. None is zero.
    counts: SmallVec<[u64; 2]>,
    nulls: u64,
    /// Of all three.
    seal: u64,
}

impl Values {
    pub(in crate::live) fn new<'a>(values: impl Iterator<Item = Datum<'a>>) -> Self {
        let mut counted = Self {
            found: Found {
                values: ValueSet::list([]),
                has_null: false,
            },
            counts: SmallVec::new(),
            nulls: 0,
            seal: 0,
        };
        counted.seal = counted.fresh_seal();
        counted.apply(values.map(|it| (it, 1)).collect());
        counted
    }

    pub(in crate::live) fn found(&self) -> &Found {
        &self.found
    }

    /// Counts rows in or out. Says whether any value has come or gone.
    pub(in crate::live) fn apply(&mut self, mut changes: Vec<(Datum<'_>, isize)>) -> bool {
        if changes.is_empty() {
            return false;
        }
        self.check_seal();
        changes.sort_unstable();
        let (had_null, mut has_changed) = (self.found.has_null, false);
        let growth = |run: &[(Datum<'_>, isize)]| run.iter().map(|it| it.1).sum();
        let (nulls, changes) = changes.split_at(changes.partition_point(|it| it.0 == Datum::Null));
        self.nulls = grown(self.nulls, growth(nulls));
        let runs = changes.chunk_by(|left, right| left.0 == right.0);
        let runs = runs
            .map(|run| (run[0].0.borrowed(), growth(run)))
            .filter(|it| it.1 != 0);

        let number = |(value, growth)| match value {
            Datum::Number(number) => Some((number, growth)),
            _ => None,
        };
        let (values, counts) = (&self.found.values, &mut self.counts);
        let numbers = runs
            .clone()
            .map(number)
            .collect::<Option<SmallVec<[_; 4]>>>();
        let merged = match values.numbers().zip(numbers) {
            Some((known, changes)) => merge(known, counts, changes).map(|it| ValueSet::among(&it)),
            None => merge(&Vec::from_iter(values.listed()), counts, runs).map(ValueSet::list),
        };
        if let Some(values) = merged {
            (self.found.values, has_changed) = (values, true);
        }
        self.found.has_null = self.nulls > 0;
        self.seal = self.fresh_seal();
        has_changed || had_null != self.found.has_null
    }

    /// Starts to fetch what a change reads.
    pub(super) fn prefetch(&self) {
        self.found.values.prefetch();
        reprise_store::prefetch(&self.counts[..]);
    }

    /// Beside the values themselves, which are counted in the filter that they are put in.
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.counts[..])
    }

    pub(in crate::live) fn len(&self) -> usize {
        self.counts.len()
    }

    pub(super) fn check_seal(&self) {
        check(self.fresh_seal() == self.seal, "values");
    }

    fn fresh_seal(&self) -> u64 {
        let Found { values, has_null } = &self.found;
        seal_of((values, has_null, &self.counts, self.nulls))
    }

    #[cfg(test)]
    pub(in crate::live) fn flip_bit(&mut self) {
        self.nulls ^= 1;
    }
}

/// Adds sorted changes to the counts of some values. Returns the values that are left, if any has come or gone.
fn merge<T: Ord + Clone>(
    values: &[T],
    counts: &mut SmallVec<[u64; 2]>,
    changes: impl IntoIterator<Item = (T, isize)>,
) -> Option<Vec<T>> {
    check(values.len() == counts.len(), "values");
    let (mut merged, mut new_counts) = (
        Vec::with_capacity(values.len() + 1),
        SmallVec::with_capacity(counts.len() + 1),
    );
    let (mut start, mut has_changed) = (0, false);
    for (value, growth) in changes {
        let end = start + values[start..].partition_point(|it| *it < value);
        merged.extend_from_slice(&values[start..end]);
        new_counts.extend_from_slice(&counts[start..end]);
        let was_there = values.get(end) == Some(&value);
        let count = grown(if was_there { counts[end] } else { 0 }, growth);
        (start, has_changed) = (
            end + usize::from(was_there),
            has_changed || was_there != (count > 0),
        );
        if count > 0 {
            merged.push(value);
            new_counts.push(count);
        }
    }
    merged.extend_from_slice(&values[start..]);
    new_counts.extend_from_slice(&counts[start..]);
    *counts = new_counts;
    has_changed.then_some(merged)
}

fn grown(count: u64, growth: isize) -> u64 {
    let count = count.checked_add_signed(growth as i64);
    check(count.is_some(), "values");
    count.unwrap_or(0)
}
