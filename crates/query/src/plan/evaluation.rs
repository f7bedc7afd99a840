//! Trying a filter on rows, and paying for that as it is done.
//!
//! A filter stops at the first conjunct that fails, and visibility rules come first. So what a hidden
//! row costs, in time or against a budget, does not depend on what the viewer asked of it.

use std::convert::Infallible;

use reprise_types::Error;

use super::{Column, Datum, Filter, RowRef};
use crate::Budget;
use crate::limits::{
    COMPARISON_WORK, COMPARISONS_PER_PATTERN, PASSED_BYTES_PER_WORK, RULE_WORK, WORK_PER_ROW_CHARGE,
};

/// Who pays for trying a filter.
trait Meter {
    type Error;

    fn spend(&mut self, work: usize) -> Result<(), Self::Error>;

    /// A rule begins or ends.
    fn switch(&mut self) {}
}

/// For those who keep their own count.
struct Unmetered;

struct Metered<'a> {
    budget: &'a mut Budget,
    /// The work that is paid for and not yet done.
    credit: usize,
    /// The same for the rules while they are not being tried, and for the rest while they are.
    other_credit: usize,
}

impl Meter for Unmetered {
    type Error = Infallible;

    fn spend(&mut self, _: usize) -> Result<(), Infallible> {
        Ok(())
    }
}

impl<'a> Metered<'a> {
    /// The charge for a row covers an ordinary filter.
    fn new(budget: &'a mut Budget) -> Self {
        Self {
            budget,
            credit: WORK_PER_ROW_CHARGE,
            other_credit: RULE_WORK,
        }
    }
}

impl Meter for Metered<'_> {
    type Error = Error;

    #[inline]
    fn spend(&mut self, work: usize) -> Result<(), Error> {
        if work > self.credit {
            let rows = (work - self.credit).div_ceil(WORK_PER_ROW_CHARGE);
            self.budget.spend_rows(rows)?;
            self.credit += rows * WORK_PER_ROW_CHARGE;
        }
        self.credit -= work;
        Ok(())
    }

    fn switch(&mut self) {
        std::mem::swap(&mut self.credit, &mut self.other_credit);
    }
}

impl Filter {
    /// Tests a row of each table.
    pub(crate) fn holds(&self, rows: &[RowRef<'_>], budget: &mut Budget) -> Result<bool, Error> {
        self.evaluate(&|side| rows[side], &mut Metered::new(budget))
    }

    /// Tests a row, when all of the filter's columns are in one table.
    pub(crate) fn admits(&self, row: RowRef<'_>, budget: &mut Budget) -> Result<bool, Error> {
        self.evaluate(&|_| row, &mut Metered::new(budget))
    }

    /// The same for a change, whose cost is rationed in another way.
    #[inline]
    pub(crate) fn accepts(&self, row: RowRef<'_>) -> bool {
        let Ok(is_accepted) = self.evaluate(&|_| row, &mut Unmetered);
        is_accepted
    }

    fn evaluate<'a, M: Meter>(
        &self,
        row: &impl Fn(usize) -> RowRef<'a>,
        meter: &mut M,
    ) -> Result<bool, M::Error> {
        let read = |column: &Column, meter: &mut M| {
            let (datum, passed_bytes) = row(column.side).seek(column.place);
            meter.spend(COMPARISON_WORK + passed_bytes / PASSED_BYTES_PER_WORK)?;
            Ok(datum)
        };
        Ok(match self {
            Self::Rule(rule) => {
                meter.switch();
                let is_visible = rule.evaluate(row, meter)?;
                meter.switch();
                is_visible
            }
            Self::In(column, values) => values.contains(&read(column, meter)?),
            Self::Compare(left, test, right) => match (read(left, meter)?, read(right, meter)?) {
                (Datum::Null, _) | (_, Datum::Null) => false,
                (left, right) => test.accepts(left.cmp(&right)),
            },
            Self::Like(column, pattern, wanted) => match read(column, meter)? {
                Datum::Bytes(text) => {
                    meter.spend((COMPARISONS_PER_PATTERN - 1) * COMPARISON_WORK + text.len())?;
                    pattern.matches(&text) == *wanted
                }
                _ => false,
            },
            Self::Subquery(_) => unreachable!("subqueries are resolved first"),
            Self::All(parts) | Self::Any(parts) => {
                let decisive = matches!(self, Self::Any(_));
                for part in parts {
                    if part.evaluate(row, meter)? == decisive {
                        return Ok(decisive);
                    }
                }
                !decisive
            }
        })
    }
}
