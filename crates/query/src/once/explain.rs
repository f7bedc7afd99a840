//! `EXPLAIN`: a plan in words, a step to a row.

use reprise_store::Tables;
use reprise_types::{Bytes, Data, Error, Field, Schema, Type};

use super::Query;
use super::join::JoinPlan;
use super::output::Projection;
use crate::Budget;
use crate::plan::Filter;

pub(super) fn columns() -> [Field; 1] {
    [Field::new("plan", Type::String)]
}

impl Query {
    pub(super) fn explain(
        &self,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Bytes>, Error> {
        let (plan, schema) = (&self.plan_to_show(tables, budget)?, tables.schema());
        let mut steps = Vec::new();
        describe_subqueries(&self.filter, schema, &mut steps);
        steps.extend(plan.describe(schema));
        steps.extend(self.report.iter().flat_map(|it| it.describe(schema)));
        steps.extend(self.last_step(plan).map(str::to_owned));

        let pack = |step: String| {
            let mut row = Vec::new();
            step.pack(&mut row);
            budget.spend_bytes(row.len())?;
            Ok(row.into())
        };
        steps.into_iter().map(pack).collect()
    }

    /// A rule's subqueries read hidden rows, so they are not run: an example stands for what they find.
    fn plan_to_show(&self, tables: &Tables, budget: &mut Budget) -> Result<JoinPlan, Error> {
        let example = self.filter.replace_rules(|rule| rule.example(true));
        let plan = self.replan(&example, tables, budget)?;
        if !plan.reads_nothing() {
            return Ok(plan);
        }
        // The example may be all that contradicts the query.
        let without_subqueries = |rule: &Filter| match rule.subqueries().is_empty() {
            true => rule.clone(),
            false => Filter::ALWAYS,
        };
        self.replan(
            &self.filter.replace_rules(without_subqueries),
            tables,
            budget,
        )
    }

    fn last_step(&self, plan: &JoinPlan) -> Option<&'static str> {
        Some(match &self.output.projection {
            Projection::Columns(_) if self.output.order.is_empty() => return None,
            Projection::Columns(_) if self.needs_sort(plan) => "sort the rows",
            Projection::Columns(_) => "keep the order of the index",
            Projection::Groups(groups) => groups.describe(plan),
        })
    }
}

/// Inner ones first, as they are run. What they find is not shown.
fn describe_subqueries(filter: &Filter, schema: &Schema, steps: &mut Vec<String>) {
    for subquery in filter.subqueries() {
        let rows = &subquery.rows;
        describe_subqueries(&rows.filter, schema, steps);

        let order = rows.top.as_ref().map_or(&[][..], |top| &top.order);
        let example = rows.with_filter(rows.filter.example(true));
        let table = schema.table(rows.table);
        let way = example.access(schema, 0, order).describe(table);
        steps.push(format!("for a subquery, read {}: {way}", table.name));
    }
}
