//! A query that computes. An ordinary plan finds its rows, among those that its viewer may see, and this works out what is shown.

mod bind;
mod cost;
mod matches;
mod radius;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::write::{Expression, Found, Operation, operand, pack};
use reprise_types::{Bytes, Data, Error, Field, Malformed, Schema, TableId, Value, row};

use self::cost::{Cost, growth};
use self::matches::{Inputs, Join, Matcher, Test};
use super::join::JoinPlan;
use super::sum::Sum;
use crate::limits::{SORTED_BYTES_PER_KEY, SORTED_KEYS_PER_ROW_CHARGE};
use crate::plan::{Datum, Halt, RowRef};
use crate::sql::{Aggregate, Function};
use crate::{Budget, Query, bad_query};

#[derive(Debug, Default)]
pub(crate) struct Report {
    /// Those that the ordinary plan does not run.
    subqueries: Vec<Query>,
    joins: Vec<Join>,
    filter: Option<Test>,
    inputs: Inputs,
    /// Of the inputs. If there are groups, their keys and then the argument of each total.
    measures: Computed,
    keys: Option<usize>,
    totals: Vec<Aggregate>,
    /// A group's keys and totals.
    group_fields: Vec<Field>,
    having: Vec<Operation>,
    /// Of a group, or of the inputs if there are none. The result's columns, and then any that it is sorted by.
    outputs: Computed,
    selected: usize,
    is_distinct: bool,
    /// For each that it is sorted by, whether that is descending.
    descents: Vec<bool>,
}

type Packed = Result<Vec<u8>, Error>;
/// Takes the packed inputs of a match.
type Visit<'v> = dyn FnMut(&[u8], &mut Budget) -> Result<(), Halt> + 'v;

/// What a report's subqueries have found.
#[derive(Default)]
struct Answers {
    found: Vec<Found>,
    /// The memory of the largest of their first values.
    first_bytes: usize,
}

/// Columns that are worked out from others.
#[derive(Debug, Default)]
struct Computed {
    fields: Vec<Field>,
    formulas: Vec<Vec<Operation>>,
    /// Whether a negative zero becomes zero. Groups and `DISTINCT` need that, since they tell values apart by their bytes.
    merges_zeros: bool,
}

impl Computed {
    /// Gives the function from a row with `columns` to the packed values.
    fn over<'a>(
        &'a self,
        columns: &'a [Field],
        answers: &'a Answers,
    ) -> Result<impl Fn(&[u8], &mut Budget) -> Packed + 'a, Error> {
        let expressions = self
            .formulas
            .iter()
            .map(|it| Expression::given(it, columns, &answers.found));
        let expressions = expressions
            .collect::<Result<Vec<_>, _>>()
            .map_err(failure)?;
        let cost = |it: &Vec<_>| Cost::of(it, columns, answers.first_bytes);
        let costs = Vec::from_iter(self.formulas.iter().map(cost));
        Ok(move |row: &[u8], budget: &mut Budget| {
            Cost::pay(&costs, row.len(), budget)?;
            let mut out = Vec::with_capacity(32);
            for (expression, field) in expressions.iter().zip(&self.fields) {
                match &*expression.evaluate(row).map_err(failure)? {
                    Value::Float(float) if self.merges_zeros => {
                        pack(&Value::Float(float + 0.0), &field.ty, &mut out)
                    }
                    value => pack(value, &field.ty, &mut out),
                }
                .map_err(failure)?;
                budget.require_bytes(out.len())?;
            }
            Ok(out)
        })
    }
}

impl Report {
    pub(super) fn columns(&self) -> &[Field] {
        &self.outputs.fields[..self.selected]
    }

    pub(super) fn reads(&self, table: TableId) -> bool {
        self.joins.iter().any(|it| it.reads(table))
            || self.subqueries.iter().any(|it| it.reads(table))
    }

    /// The steps that follow those of its ordinary plan.
    pub(super) fn describe(&self, schema: &Schema) -> Vec<String> {
        let steps = [
            (
                self.filter.is_some(),
                "test the rest of the condition on each row",
            ),
            (self.keys.is_some(), "add up the groups"),
            (!self.descents.is_empty(), "sort the rows"),
        ];
        let joins = self.joins.iter().map(|it| it.describe(schema));
        joins
            .chain(steps.iter().filter(|it| it.0).map(|it| it.1.to_owned()))
            .collect()
    }

    /// Gives at least the first `enough` rows, in order.
    pub(super) fn run(
        &self,
        plan: &JoinPlan,
        tables: &Tables,
        enough: usize,
        budget: &mut Budget,
    ) -> Result<Vec<Bytes>, Error> {
        let mut found = Answers::default();
        for query in &self.subqueries {
            found.add(query, tables, budget)?;
        }
        let matcher = Matcher::new(self, tables, &found, budget)?;
        let each_match = |budget: &mut Budget, visit: &mut Visit<'_>| {
            plan.run(tables, budget, &mut |rows, budget| {
                matcher.extend(rows, 0, budget, &mut |rows, budget| {
                    visit(&self.inputs.read(rows), budget)
                })
            })
        };

        let columns = self
            .keys
            .map_or(&self.inputs.fields, |_| &self.group_fields);
        let compute = self.outputs.over(columns, &found)?;
        let (mut rows, mut seen, mut spare_bytes) = (Vec::new(), BTreeSet::new(), 0);
        let mut add = |row: &[u8], budget: &mut Budget| {
            let row = compute(row, budget)?;
            if !self.is_distinct || seen.insert(row.clone()) {
                let reused = weight(&row).min(spare_bytes);
                budget.spend_bytes(weight(&row) - reused)?;
                spare_bytes -= reused;
                rows.push(row);
            }
            // Only the first `enough` can be in the result, so a ranking of a large table holds few rows.
            if rows.len() / 2 > enough.max(64) && !self.is_distinct {
                self.sort(&mut rows, budget)?;
                spare_bytes += rows.drain(enough..).map(|it| weight(&it)).sum::<usize>();
            }
            Ok::<_, Error>(rows.len())
        };
        match self.keys {
            Some(keys) => {
                for group in self.groups(keys, each_match, &found, budget)? {
                    add(&group, budget)?;
                }
            }
            None => each_match(budget, &mut |inputs, budget| match add(inputs, budget)? {
                count if count >= enough && self.descents.is_empty() => Err(Halt::Enough),
                _ => Ok(()),
            })?,
        }

        self.sort(&mut rows, budget)?;
        Ok(rows
            .iter()
            .map(|row| Bytes::copy_from_slice(start_of(row, self.columns())))
            .collect())
    }

    /// Each comparison is one pass along two rows' keys. That is paid for if those are many, or long.
    fn sort(&self, rows: &mut Vec<Vec<u8>>, budget: &mut Budget) -> Result<(), Error> {
        let (shown, keys) = self.outputs.fields.split_at(self.selected);
        if keys.is_empty() || rows.is_empty() {
            return Ok(());
        }
        let split = rows.drain(..).map(|row| (start_of(&row, shown).len(), row));
        let mut split = Vec::from_iter(split);
        let charge = |(start, row): &(usize, Vec<u8>)| {
            (keys.len() + (row.len() - start) / SORTED_BYTES_PER_KEY) / SORTED_KEYS_PER_ROW_CHARGE
        };
        budget
            .spend_rows(split.iter().map(charge).sum::<usize>() * split.len().ilog2() as usize)?;

        split.sort_by(|left, right| {
            let [left, right] =
                [left, right].map(|(start, row)| row::columns(keys, &row[*start..]));
            let pairs = left.zip(right).zip(keys.iter().zip(&self.descents));
            let mut orderings =
                pairs.map(
                    |((left, right), (key, is_descending))| match is_descending {
                        true => datum(key, right).cmp(&datum(key, left)),
                        false => datum(key, left).cmp(&datum(key, right)),
                    },
                );
            orderings.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
        });
        rows.extend(split.into_iter().map(|it| it.1));
        Ok(())
    }

    /// The keys and totals of each group that passes `HAVING`.
    fn groups(
        &self,
        keys: usize,
        each_match: impl Fn(&mut Budget, &mut Visit<'_>) -> Result<(), Error>,
        found: &Answers,
        budget: &mut Budget,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let (measure, (key_fields, arguments)) = (
            self.measures.over(&self.inputs.fields, found)?,
            self.measures.fields.split_at(keys),
        );
        let fresh = || vec![Tally::default(); self.totals.len()];
        let mut groups = BTreeMap::from_iter((keys == 0).then(|| (Vec::new(), fresh())));
        each_match(budget, &mut |inputs, budget| {
            let measures = measure(inputs, budget)?;
            let key = start_of(&measures, key_fields);
            let tallies = match groups.get_mut(key) {
                Some(tallies) => tallies,
                None => {
                    budget.spend_bytes(key.len() + (1 + self.totals.len()) * size_of::<Tally>())?;
                    groups.entry(key.to_vec()).or_insert_with(fresh)
                }
            };
            for (place, value) in row::columns(arguments, &measures[key.len()..]).enumerate() {
                tallies[place].add(self.totals[place], &arguments[place], value, budget)?;
            }
            Ok(())
        })?;

        let having =
            Expression::given(&self.having, &self.group_fields, &found.found).map_err(failure)?;
        let cost = [Cost::of(
            &self.having,
            &self.group_fields,
            found.first_bytes,
        )];
        let mut rows = Vec::new();
        for (mut row, tallies) in groups {
            for (place, tally) in tallies.iter().enumerate() {
                tally.pack(
                    self.totals[place].function,
                    &self.group_fields[keys + place],
                    &mut row,
                )?;
            }
            Cost::pay(&cost, row.len(), budget)?;
            if having.holds(&row).map_err(failure)? {
                rows.push(row);
            }
        }
        Ok(rows)
    }
}

/// A total so far. Its argument's type is always optional.
#[derive(Clone, Default)]
struct Tally {
    sum: Sum,
    extreme: Option<Vec<u8>>,
    seen: BTreeSet<Vec<u8>>,
}

impl Tally {
    fn add(
        &mut self,
        total: Aggregate,
        field: &Field,
        packed: &[u8],
        budget: &mut Budget,
    ) -> Result<(), Error> {
        if packed == [0] || self.seen.contains(packed) {
            return Ok(());
        }
        if total.is_distinct {
            budget.spend_bytes(2 * size_of::<Vec<u8>>() + packed.len())?;
            self.seen.insert(packed.to_vec());
        }
        let wanted = match total.function {
            Function::Count => {
                self.sum.count += 1;
                return Ok(());
            }
            Function::Sum | Function::Avg => {
                return self.sum.add(&field.ty, packed).map_err(failure);
            }
            Function::Min => Ordering::Less,
            Function::Max => Ordering::Greater,
        };
        if self
            .extreme
            .as_ref()
            .is_none_or(|it| datum(field, packed).cmp(&datum(field, it)) == wanted)
        {
            budget.spend_bytes(
                packed
                    .len()
                    .saturating_sub(self.extreme.as_ref().map_or(0, Vec::len)),
            )?;
            self.extreme = Some(packed.to_vec());
        }
        Ok(())
    }

    fn pack(&self, function: Function, field: &Field, row: &mut Vec<u8>) -> Result<(), Error> {
        match function {
            Function::Count => row.extend(self.sum.count.to_packed()),
            Function::Min | Function::Max => row.extend(self.extreme.as_deref().unwrap_or(&[0])),
            Function::Sum => self.sum.pack(field, row)?,
            Function::Avg => self.sum.pack_mean(field, row)?,
        }
        Ok(())
    }
}

fn datum<'a>(field: &'a Field, packed: &'a [u8]) -> Datum<'a> {
    RowRef::with_fields(std::slice::from_ref(field), packed).datum(0)
}

/// As much of a row as has these columns.
fn start_of<'a>(row: &'a [u8], columns: &[Field]) -> &'a [u8] {
    &row[..row::columns(columns, row).map(<[u8]>::len).sum()]
}

fn weight(row: &[u8]) -> usize {
    2 * (size_of::<Vec<u8>>() + row.len())
}

impl Answers {
    fn add(&mut self, query: &Query, tables: &Tables, budget: &mut Budget) -> Result<(), Error> {
        let (rows, ty) = (query.spend(tables, budget)?, &query.columns()[0].ty);
        let bytes = |row: &Bytes| row.len() * growth(ty);
        budget.spend_bytes(rows.iter().map(|it| bytes(it) - it.len()).sum())?;
        self.first_bytes = self.first_bytes.max(rows.first().map_or(0, bytes));
        let values = rows.into_iter().map(|it| operand(ty, &it));
        let values = values.collect::<Result<_, _>>().map_err(failure)?;
        self.found.push(Found::new(values));
        Ok(())
    }
}

fn failure(problem: Malformed) -> Error {
    bad_query(format!("a value cannot be worked out: {problem}"))
}
