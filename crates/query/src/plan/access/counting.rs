//! Counting rows by their entries in an index, which is many times quicker than reading them.

use reprise_store::{Direction, Tables};
use reprise_types::Error;

use super::{Access, Scan};
use crate::Budget;
use crate::limits::ENTRIES_PER_ROW_CHARGE;
use crate::plan::Filter;

impl Access {
    /// How many rows pass the filter that this was planned for, if the index alone can tell.
    pub(crate) fn count(
        &self,
        filter: &Filter,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Option<Result<usize, Error>> {
        let is_exact = self
            .only_scan()
            .is_some_and(|it| it.is_exact && it.region.conjuncts() == filter.conjuncts());
        is_exact.then(|| self.count_up_to(usize::MAX, tables, budget))
    }

    /// Whether it reads one index, and comes upon no hidden row.
    pub(crate) fn is_direct(&self) -> bool {
        self.only_scan().is_some()
    }

    /// The scan, if there is just one and it comes upon no hidden row.
    pub(super) fn only_scan(&self) -> Option<&Scan> {
        let is_direct = self.exceptions.is_empty() && self.rest.is_none() && self.padding == 0;
        match &self.scans[..] {
            [scan] if is_direct && scan.is_all_visible && !self.has_hidden_rows => Some(scan),
            _ => None,
        }
    }

    /// How many rows that scan would read, or `most` if that is fewer.
    pub(super) fn count_up_to(
        &self,
        most: usize,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<usize, Error> {
        let (scan, mut count) = (&self.scans[0], 0);
        for range in &scan.ranges {
            budget.spend_rows(1)?;
            for (seen, entry) in
                (1..).zip(scan.entries(tables, self.table, range, Direction::Forward))
            {
                if seen % ENTRIES_PER_ROW_CHARGE == 0 {
                    budget.spend_rows(1)?;
                }
                count += usize::from(scan.cross.as_ref().is_none_or(|it| it.passes(entry.key)));
                if count == most {
                    return Ok(count);
                }
            }
        }
        Ok(count)
    }
}
