//! Trying a filter on rows, and paying for that as it is done.
//!
//! A filter stops at the first conjunct that fails, and visibility rules come first. So what a hidden
//! row costs, in time or against a budget, does not depend on what the viewer asked of it.

use std::convert::Infallible;

use reprise_types::Error;
use rustc_hash::FxHashSet;

use super::{Column, Datum, Filter, RowRef};
use crate::Budget;
use crate::limits::{
    COMPARISON_WORK, COMPARISONS_PER_PATTERN, PASSED_BYTES_PER_WORK, RULE_WORK, WORK_PER_ROW_CHARGE,
};

/// Who pays for trying a filter.
trait Meter {
    type Error;

    fn spend(&mut self, work: usize) -> Result<(), Self::Error>;

    fn begin_rule(&mut self) {}

    fn end_rule(&mut self, _is_visible: bool) {}
}

/// For those who keep their own count.
struct Unmetered;

struct Metered<'a> {
    budget: &'a mut Budget,
    /// The work that is paid for and not yet done.
    credit: usize,
    /// The rules' work is paid for afterwards, once it is known whether the row is hidden.
    rule_work: usize,
    is_in_rule: bool,
    is_hidden: bool,
}

/// The addresses of the hidden rows on which a read has done costly work for nothing. A join may look
/// one up any number of times, and does that work once.
#[derive(Default)]
pub(crate) struct Hidden(FxHashSet<usize>);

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
            rule_work: 0,
            is_in_rule: false,
            is_hidden: false,
        }
    }

    /// Pays for the rules, unless that would show that a seek found a hidden row. Returns whether a
    /// charge was waived.
    fn settle(self, row: RowRef<'_>) -> Result<bool, Error> {
        let rows = self
            .rule_work
            .saturating_sub(RULE_WORK)
            .div_ceil(WORK_PER_ROW_CHARGE);
        match self.is_hidden && row.is_sought {
            true => Ok(rows > 0),
            false => self.budget.spend_rows(rows).map(|()| false),
        }
    }
}

impl Meter for Metered<'_> {
    type Error = Error;

    #[inline]
    fn spend(&mut self, work: usize) -> Result<(), Error> {
        if self.is_in_rule {
            self.rule_work += work;
            return Ok(());
        }
        if work > self.credit {
            let rows = (work - self.credit).div_ceil(WORK_PER_ROW_CHARGE);
            self.budget.spend_rows(rows)?;
            self.credit += rows * WORK_PER_ROW_CHARGE;
        }
        self.credit -= work;
        Ok(())
    }

    fn begin_rule(&mut self) {
        self.is_in_rule = true;
    }

    fn end_rule(&mut self, is_visible: bool) {
        (self.is_in_rule, self.is_hidden) = (false, !is_visible);
    }
}

impl Filter {
    /// Tests a row of each table, when its rules are all about the one on `side`.
    pub(crate) fn holds(
        &self,
        rows: &[RowRef<'_>],
        side: usize,
        hidden: &mut Hidden,
        budget: &mut Budget,
    ) -> Result<bool, Error> {
        let address = rows[side].bytes.as_ptr().addr();
        if hidden.0.contains(&address) {
            return Ok(false);
        }
        let mut meter = Metered::new(budget);
        let is_accepted = self.evaluate(&|side| rows[side], &mut meter)?;
        if meter.settle(rows[side])? {
            hidden.0.insert(address);
        }
        Ok(is_accepted)
    }

    /// Tests a row, when all of the filter's columns are in one table.
    pub(crate) fn admits(&self, row: RowRef<'_>, budget: &mut Budget) -> Result<bool, Error> {
        let mut meter = Metered::new(budget);
        let is_accepted = self.evaluate(&|_| row, &mut meter)?;
        meter.settle(row).map(|_| is_accepted)
    }

    /// The same for a change, whose cost is budgeted in another way.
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
                meter.begin_rule();
                let is_visible = rule.evaluate(row, meter)?;
                meter.end_rule(is_visible);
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
