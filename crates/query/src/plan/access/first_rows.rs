//! Reading the first rows in some order, when one index gives the order and another is narrower.
//!
//! There are no statistics, so it is not known which will do better. The ordered index is read until that has
//! cost a fraction of what the narrow one would, whose entries are counted meanwhile. If the reader has not
//! had enough by then, the rest come from the narrow index, sorted. The rows are the same either way.

use reprise_store::{Direction, Tables};
use reprise_types::{Error, IndexId};

use super::{Access, Scan};
use crate::Budget;
use crate::limits::{
    FIRST_COUNTED_ENTRIES, FIRST_SORTED_ROWS, GROWTH_FACTOR, ORDERED_TRIAL_DIVISOR,
};
use crate::plan::fit::Fit;
use crate::plan::{Column, Filter, Region, RowRef, SortKey, Source};

/// What is read if the ordered index has too few of the rows near its start.
#[derive(Debug)]
pub(super) struct Fallback {
    pub(super) narrow: Access,
    /// That of the ordered index, which has no ties.
    order: Vec<SortKey>,
    ordered_narrowness: u32,
}

/// Why the ordered index was not read to its end.
enum Stop<E> {
    Reader(E),
    TooSparse,
}

impl<E: From<Error>> From<Error> for Stop<E> {
    fn from(error: Error) -> Self {
        Self::Reader(error.into())
    }
}

impl Access {
    /// Makes the plan for a single table into one for a reader who stops after the first rows in `order`.
    pub(crate) fn for_first_rows(
        self,
        source: &Source<'_>,
        filter: &Filter,
        order: &[SortKey],
    ) -> Self {
        let is_settled = order.is_empty() || self.is_ordered() || self.merit.is_unique;
        if is_settled || self.only_scan().is_none() || !source.cover.found.is_empty() {
            return self;
        }
        let [region] = &Region::covering(filter, 0)[..] else {
            return self;
        };
        let indexes = &source.table.indexes;
        let fit = |id| {
            Fit::new(
                (source, &self.rule),
                IndexId(id),
                (region, false),
                Some(order),
                1,
            )
        };
        let fits = (0..indexes.len() as u16).map(fit);
        let ordered = fits.filter(|it| it.order.is_some() && it.is_all_visible);
        let Some(fit) = ordered.max_by_key(|it| it.merit) else {
            return self;
        };

        let places = indexes[usize::from(fit.index.0)].columns.iter();
        let key = |&place: &u16| SortKey {
            column: Column { side: 0, place },
            is_descending: fit.order == Some(Direction::Backward),
        };
        let order = places.chain(&indexes[0].columns).map(key).collect();
        Self {
            rule: self.rule.clone(),
            table: self.table,
            scans: vec![Scan::new(&fit, region)],
            exceptions: Vec::new(),
            rest: None,
            padding: 0,
            has_hidden_rows: false,
            order: fit.order,
            merit: self.merit,
            fallback: Some(Box::new(Fallback {
                narrow: self,
                order,
                ordered_narrowness: fit.merit.narrowness,
            })),
        }
    }

    /// How narrow the index is that gives the order, if one does.
    pub(crate) fn ordered_narrowness(&self) -> Option<u32> {
        let narrowness = self
            .fallback
            .as_ref()
            .map_or(self.merit.narrowness, |it| it.ordered_narrowness);
        self.is_ordered().then_some(narrowness)
    }

    pub(super) fn read_or_fall_back<'a, E: From<Error>>(
        &self,
        fallback: &Fallback,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        let (rows_at_start, mut last, mut seen) = (budget.rows, None, 0);
        let (mut counted, mut most) = (0, 0);
        let trial = self.read_scans(tables, budget, |row, budget| {
            seen += ORDERED_TRIAL_DIVISOR;
            if seen > counted && counted == most {
                most = FIRST_COUNTED_ENTRIES.max(most * GROWTH_FACTOR);
                counted = fallback.narrow.count_up_to(most, tables, budget)?;
            }
            if seen > counted {
                return Err(Stop::TooSparse);
            }
            last = Some(row);
            visit(row, budget).map_err(Stop::Reader)
        });
        match trial {
            Ok(()) => Ok(()),
            Err(Stop::Reader(halt)) => Err(halt),
            Err(Stop::TooSparse) => {
                // The trial must not put a query over a limit that the narrow index keeps it within.
                budget.rows = rows_at_start;
                fallback.read_after(last, tables, budget, visit)
            }
        }
    }
}

impl Fallback {
    fn read_after<'a, E: From<Error>>(
        &self,
        last: Option<RowRef<'a>>,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), E>,
    ) -> Result<(), E> {
        let compare = |&left: &RowRef<'_>, &right: &RowRef<'_>| {
            SortKey::compare(&self.order, &[left], &[right])
        };
        let mut rows = Vec::new();
        self.narrow.read_scans(tables, budget, |row, _| {
            rows.extend(
                last.is_none_or(|last| compare(&last, &row).is_lt())
                    .then_some(row),
            );
            Ok::<_, Error>(())
        })?;

        // Few are likely to be wanted, so they are sorted a growing part at a time.
        let (mut rest, mut count) = (&mut rows[..], FIRST_SORTED_ROWS);
        while !rest.is_empty() {
            count = count.min(rest.len());
            rest.select_nth_unstable_by(count - 1, compare);
            let (first, later) = rest.split_at_mut(count);
            first.sort_unstable_by(compare);
            first.iter().try_for_each(|&row| visit(row, budget))?;
            (rest, count) = (later, count * GROWTH_FACTOR);
        }
        Ok(())
    }
}
