//! Queries that run once: find the rows, then sort, cut and project them, or add them up.

mod join;
mod output;
mod total;

use std::cmp::Ordering;

use reprise_store::Tables;
use reprise_types::{Bytes, Error, Field, TableId, TableKind};

use crate::plan::{Column, Filter, RowRef, Scope, SortKey};
use crate::sql::Select;
use crate::{Budget, bad_query};
use join::{Halt, JoinPlan, Joined};
use output::{Output, Projection};
use total::{Tally, Total};

/// A planned query. It can be run on any [`Tables`] with the schema that it was planned for.
#[derive(Debug)]
pub struct Query {
    plan: JoinPlan,
    output: Output,
    /// Empty if the plan finds the rows in the right order.
    sort: Vec<SortKey>,
    offset: usize,
    limit: usize,
}

impl Query {
    pub(crate) fn plan(select: &Select, scope: &Scope<'_>, filter: Filter) -> Result<Self, Error> {
        if let Some(source) = scope
            .sources
            .iter()
            .find(|it| it.table.kind == TableKind::Events)
        {
            let name = &source.table.name;
            return Err(bad_query(format!(
                "`{name}` holds events, which are not kept; subscribe to it"
            )));
        }
        let output = Output::bind(&select.items, scope)?;
        let sort = select
            .order
            .iter()
            .map(|order| output.sort_key(order, scope));
        let mut sort = sort.collect::<Result<Vec<_>, _>>()?;

        let plan = JoinPlan::new(scope, filter, &sort)?;
        if plan.is_ordered() {
            sort.clear();
        }
        let (offset, limit) = (
            select.offset.unwrap_or(0),
            select.limit.unwrap_or(usize::MAX),
        );
        Ok(Self {
            plan,
            output,
            sort,
            offset,
            limit,
        })
    }

    /// What each row of the result holds.
    pub fn columns(&self) -> &[Field] {
        &self.output.fields
    }

    /// Whether a change to this table could change the result.
    pub fn reads(&self, table: TableId) -> bool {
        self.plan.reads(table)
    }

    /// Whether the result is one row of counts and sums, whatever is found.
    pub fn is_totals(&self) -> bool {
        matches!(self.output.projection, Projection::Totals(_))
    }

    /// Finds the packed rows, or fails once it has spent the budget.
    pub fn run(&self, tables: &Tables, mut budget: Budget) -> Result<Vec<Bytes>, Error> {
        self.spend(tables, &mut budget)
    }

    /// The same, leaving in the budget what was not used.
    pub fn spend(&self, tables: &Tables, budget: &mut Budget) -> Result<Vec<Bytes>, Error> {
        match &self.output.projection {
            _ if self.limit == 0 => Ok(Vec::new()),
            Projection::Columns(columns) if self.sort.is_empty() => {
                self.as_found(columns, tables, budget)
            }
            Projection::Columns(columns) => {
                let found = self.sorted(tables, budget)?;
                let wanted = found.iter().skip(self.offset).take(self.limit);
                wanted.map(|rows| project(columns, rows, budget)).collect()
            }
            Projection::Totals(_) if self.offset > 0 => Ok(Vec::new()),
            Projection::Totals(totals) => Ok(vec![self.add_up(totals, tables, budget)?]),
        }
    }

    /// The result, when the plan finds rows in the right order. Nothing else is held.
    fn as_found(
        &self,
        columns: &[Column],
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Bytes>, Error> {
        let (mut result, mut to_skip) = (Vec::new(), self.offset);
        self.plan.run(tables, budget, &mut |rows, budget| {
            match to_skip {
                0 => result.push(project(columns, rows, budget)?),
                _ => to_skip -= 1,
            }
            match result.len() == self.limit {
                true => Err(Halt::Enough),
                false => Ok(()),
            }
        })?;
        Ok(result)
    }

    /// The matching rows in order, at least as far as the limit.
    fn sorted<'a>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Joined<'a>>, Error> {
        let enough = self.offset.saturating_add(self.limit);
        let (mut found, mut paid_for) = (Vec::new(), 0);
        self.plan.run(tables, budget, &mut |rows, budget| {
            if found.len() == paid_for {
                budget.spend_bytes(size_of::<Joined<'_>>())?;
                paid_for += 1;
            }
            found.push(*rows);
            // Only the best `enough` can be in the result, so a leaderboard holds few rows.
            if found.len() / 2 >= enough {
                found.select_nth_unstable_by(enough, |left, right| self.compare(left, right));
                found.truncate(enough);
            }
            Ok(())
        })?;
        found.sort_unstable_by(|left, right| self.compare(left, right));
        Ok(found)
    }

    fn compare(&self, left: &[RowRef<'_>], right: &[RowRef<'_>]) -> Ordering {
        let mut orderings = self.sort.iter().map(|key| {
            let Column { side, place } = key.column;
            let ordering = left[side].datum(place).cmp(&right[side].datum(place));
            if key.is_descending {
                ordering.reverse()
            } else {
                ordering
            }
        });
        // Breaking ties by the rows themselves keeps pages from overlapping.
        let by_bytes = || {
            left.iter()
                .map(|row| row.bytes)
                .cmp(right.iter().map(|row| row.bytes))
        };
        orderings.find(|it| it.is_ne()).unwrap_or_else(by_bytes)
    }

    fn add_up(
        &self,
        totals: &[Total],
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Bytes, Error> {
        let mut tallies = vec![Tally::default(); totals.len()];
        match self.plan.whole_table() {
            Some(table) if totals.iter().all(|total| *total == Total::Rows) => {
                tallies.fill(Tally::of_rows(tables.len(table)));
            }
            _ => self.plan.run(tables, budget, &mut |rows, _| {
                (tallies.iter_mut().zip(totals)).for_each(|(tally, total)| tally.add(*total, rows));
                Ok(())
            })?,
        }

        let mut row = Vec::new();
        for (tally, field) in tallies.iter().zip(self.columns()) {
            tally.pack(field, &mut row)?;
        }
        budget.spend_bytes(row.len())?;
        Ok(row.into())
    }
}

fn project(columns: &[Column], rows: &Joined<'_>, budget: &mut Budget) -> Result<Bytes, Error> {
    let values = || (columns.iter()).map(|column| rows[column.side].packed(column.place));
    let length = values().map(<[u8]>::len).sum();
    budget.spend_bytes(size_of::<Bytes>() + length)?;
    let mut row = Vec::with_capacity(length);
    values().for_each(|packed| row.extend_from_slice(packed));
    Ok(row.into())
}
