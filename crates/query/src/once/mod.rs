//! Queries that run once: find the rows, then sort, cut and project them, or add them up.

mod explain;
mod groups;
mod join;
mod output;
mod report;
mod sum;
mod total;

use std::cmp::Ordering;

use reprise_store::Tables;
use reprise_types::{Bytes, Error, Field, TableId};

use crate::limits::INTRICACY_PER_ROW_CHARGE;
use crate::plan::{
    Column, ColumnSet, Cover, Filter, Halt, Resolver, RowRef, Scope, SortKey, Source,
};
use crate::sql::Select;
use crate::{Budget, bad_query};
use join::{JoinPlan, Joined};
pub(crate) use output::Selected;
use output::{Output, Projection};
use report::Report;
pub(crate) use total::{Tally, Total};

/// A planned query. It can be run on any [`Tables`] with the schema that it was planned for.
#[derive(Debug)]
pub struct Query {
    /// Its tables, each with its guarded columns and its cover.
    sources: Vec<(TableId, ColumnSet, Cover)>,
    filter: Filter,
    /// If the filter has subqueries, it is planned again with what they find.
    plan: JoinPlan,
    output: Output,
    /// If there is one, it takes the place of the output.
    report: Option<Box<Report>>,
    offset: usize,
    limit: usize,
    /// The column of the plan, if that is what was asked for.
    explained: Option<[Field; 1]>,
    footprint: usize,
}

impl Query {
    /// Plans a query in a scope that has no tables yet.
    pub(crate) fn new<'a>(select: &'a Select, scope: Scope<'a>) -> Result<Self, Error> {
        if select.every.is_some() {
            return Err(bad_query(
                "EVERY is for a live query; subscribe to this one, or leave that out",
            ));
        }
        if select.is_ordinary(false) {
            return Self::ordinary(select, scope);
        }
        let (report, source) = Report::bind(select, scope.clone())?;
        Ok(Self {
            report: Some(Box::new(report)),
            ..Self::ordinary(&source, scope)?
        })
    }

    fn ordinary<'a>(select: &'a Select, scope: Scope<'a>) -> Result<Self, Error> {
        let (ref scope, filter) = scope.bind_select(select)?;
        scope.check_stored()?;
        let output = Output::bind(select, scope)?;
        Ok(Self {
            sources: scope
                .sources
                .iter()
                .map(|it| (it.id, it.guarded, it.cover.clone()))
                .collect(),
            plan: JoinPlan::new(&scope.sources, &filter, &output.order)?.limited(
                select.limit.unwrap_or(usize::MAX),
                &scope.sources,
                &filter,
                &output.order,
            ),
            filter,
            output,
            report: None,
            offset: select.offset.unwrap_or(0),
            limit: select.limit.unwrap_or(usize::MAX),
            explained: select.is_explained.then(explain::columns),
            footprint: scope.footprint(),
        })
    }

    /// About how much memory it takes.
    pub fn footprint(&self) -> usize {
        self.footprint
    }

    /// What each row of the result holds.
    pub fn columns(&self) -> &[Field] {
        match &self.explained {
            Some(columns) => columns,
            None => self
                .report
                .as_ref()
                .map_or(&self.output.fields, |it| it.columns()),
        }
    }

    /// Whether a change to this table could change the result.
    pub fn reads(&self, table: TableId) -> bool {
        let mut tables: Vec<_> = self.sources.iter().map(|(id, ..)| *id).collect();
        for subquery in self.filter.subqueries() {
            subquery.rows.list_tables(&mut tables);
        }
        tables.contains(&table) || self.report.as_ref().is_some_and(|it| it.reads(table))
    }

    pub(crate) fn is_explained(&self) -> bool {
        self.explained.is_some()
    }

    /// No result has more rows than this.
    pub(crate) fn most_rows(&self) -> usize {
        match self.report.is_none() && self.is_totals() {
            true => 1,
            false => self.limit,
        }
    }

    /// Whether the result is one row of totals, whatever is found.
    pub fn is_totals(&self) -> bool {
        matches!(&self.output.projection, Projection::Groups(groups) if groups.keys.is_empty())
    }

    /// Finds the packed rows, or fails once it has spent the budget.
    pub fn run(&self, tables: &Tables, mut budget: Budget) -> Result<Vec<Bytes>, Error> {
        self.spend(tables, &mut budget)
    }

    /// The same, leaving in the budget what was not used.
    pub fn spend(&self, tables: &Tables, budget: &mut Budget) -> Result<Vec<Bytes>, Error> {
        if self.explained.is_some() {
            return self.explain(tables, budget);
        }
        let replanned = (!self.filter.subqueries().is_empty())
            .then(|| self.replan(&self.filter, tables, budget))
            .transpose()?;
        let plan = replanned.as_ref().unwrap_or(&self.plan);
        if let Some(report) = &self.report {
            let rows = report.run(plan, tables, self.offset.saturating_add(self.limit), budget)?;
            return Ok(rows
                .into_iter()
                .skip(self.offset)
                .take(self.limit)
                .collect());
        }
        match &self.output.projection {
            _ if self.limit == 0 => Ok(Vec::new()),
            Projection::Columns(columns) if !self.needs_sort(plan) => {
                self.as_found(columns, plan, tables, budget)
            }
            Projection::Columns(columns) => {
                let found = self.sorted(plan, tables, budget)?;
                let wanted = found.iter().skip(self.offset).take(self.limit);
                wanted.map(|rows| project(columns, rows, budget)).collect()
            }
            Projection::Groups(groups) => {
                let rows = groups.run(plan, tables, budget)?.into_iter();
                Ok(rows.skip(self.offset).take(self.limit).collect())
            }
        }
    }

    fn replan(
        &self,
        filter: &Filter,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<JoinPlan, Error> {
        budget.spend_rows(filter.intricacy() / INTRICACY_PER_ROW_CHARGE)?;
        // Charged before they are merged, which would drop a right guess at what a rule finds.
        let parts = filter.split_rules();
        let mut resolver = Resolver::new(tables, None);
        let parts = parts.iter().map(|it| resolver.filter(it, budget));
        let parts = Filter::All(parts.collect::<Result<_, _>>()?);
        budget.spend_rows(parts.intricacy() / INTRICACY_PER_ROW_CHARGE)?;
        let filter = Filter::all(parts.into_conjuncts());
        let source = |(id, guarded, cover)| Source::new(tables.schema(), id, guarded, cover);
        let sources: Vec<_> = self.sources.iter().cloned().map(source).collect();
        let plan = JoinPlan::new(&sources, &filter, &self.output.order)?;
        Ok(plan.limited(self.limit, &sources, &filter, &self.output.order))
    }

    fn needs_sort(&self, plan: &JoinPlan) -> bool {
        !self.output.order.is_empty() && !plan.is_ordered()
    }

    /// The result, when the plan finds rows in the right order. Nothing else is held.
    fn as_found(
        &self,
        columns: &[Column],
        plan: &JoinPlan,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Bytes>, Error> {
        let (mut result, mut to_skip) = (Vec::new(), self.offset);
        plan.run(tables, budget, &mut |rows, budget| {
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
        plan: &JoinPlan,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Joined<'a>>, Error> {
        let enough = self.offset.saturating_add(self.limit);
        let (mut found, mut paid_for) = (Vec::new(), 0);
        let charge = SortKey::charge(&self.output.order);
        plan.run(tables, budget, &mut |rows, budget| {
            budget.spend_rows(charge)?;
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
        // Breaking ties by the rows themselves keeps pages from overlapping.
        let by_bytes = || {
            left.iter()
                .map(|row| row.bytes)
                .cmp(right.iter().map(|row| row.bytes))
        };
        SortKey::compare(&self.output.order, left, right).then_with(by_bytes)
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
