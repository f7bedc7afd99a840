//! What a subquery has found, with a count of the rows that have each value. So a change needs no reading.

use crate::live::audit::{check, seal_of};
use crate::plan::{Datum, Found, ValueSet};

pub(in crate::live) struct Values {
    found: Found,
    /// One for each of those values, in their order. None is zero.
    counts: Vec<usize>,
    nulls: usize,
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
            counts: Vec::new(),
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
        let known = self.found.values.listed().map(|it| it as &Datum<'_>);
        let known = known.zip(self.counts.iter().copied());
        let mut known = known.peekable();
        let mut merged = Vec::with_capacity(self.counts.len() + changes.len());
        for run in changes.chunk_by(|left, right| left.0 == right.0) {
            let (value, growth) = (&run[0].0, run.iter().map(|it| it.1).sum());
            if *value == Datum::Null {
                self.nulls = grown(self.nulls, growth);
                continue;
            }
            merged.extend(std::iter::from_fn(|| known.next_if(|it| it.0 < value)));
            let old = known.next_if(|it| it.0 == value).map_or(0, |it| it.1);
            let new = grown(old, growth);
            has_changed |= (old == 0) != (new == 0);
            merged.extend((new > 0).then_some((value, new)));
        }
        merged.extend(known);

        self.counts = merged.iter().map(|it| it.1).collect();
        if has_changed {
            self.found.values = ValueSet::sorted_list(merged.iter().map(|it| it.0));
        }
        self.found.has_null = self.nulls > 0;
        self.seal = self.fresh_seal();
        has_changed || had_null != self.found.has_null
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

fn grown(count: usize, growth: isize) -> usize {
    let count = count.checked_add_signed(growth);
    check(count.is_some(), "values");
    count.unwrap_or(0)
}
