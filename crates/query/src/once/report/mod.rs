//! An administrator's query that computes. An ordinary plan finds its rows, and this works out what is shown.
//!
//! Players have none of it: an error such as a division by zero could tell them about a row.

mod bind;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::write::{Expression, Operation};
use reprise_types::{Bytes, Error, Field, Malformed, Type, Value, row};

use super::join::{JoinPlan, Joined};
use crate::plan::{Column, Datum, Halt, RowRef, SortKey, without_option};
use crate::sql::{Aggregate, Function};
use crate::{Budget, bad_query};

/// Evaluating this many operations costs as much as reading a row.
const OPERATIONS_PER_ROW: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Report {
    /// What is read of each match: a column, and the places of any fields within it.
    inputs: Vec<(Column, Vec<u16>)>,
    input_fields: Vec<Field>,
    /// Of the inputs. If there are groups, their keys and then the argument of each total.
    measures: Computed,
    keys: Option<usize>,
    totals: Vec<Aggregate>,
    /// A group's keys and totals.
    group_fields: Vec<Field>,
    having: Vec<Vec<Operation>>,
    /// Of a group, or of the inputs if there are none. The result's columns, and then any that it is sorted by.
    outputs: Computed,
    selected: usize,
    is_distinct: bool,
    order: Vec<SortKey>,
}

type Packed = Result<Vec<u8>, Error>;

/// Columns that are worked out from others.
#[derive(Debug, Default)]
struct Computed {
    fields: Vec<Field>,
    formulas: Vec<Vec<Operation>>,
}

impl Computed {
    /// Gives the function from a row with `columns` to the packed values.
    fn over<'a>(
        &'a self,
        columns: &'a [Field],
    ) -> Result<impl Fn(&[u8], &mut Budget) -> Packed + 'a, Error> {
        let expressions = prepare(&self.formulas, columns)?;
        let cost = self.formulas.iter().map(Vec::len).sum::<usize>() / OPERATIONS_PER_ROW;
        Ok(move |row: &[u8], budget: &mut Budget| {
            budget.spend_rows(cost)?;
            let mut out = Vec::new();
            for (expression, field) in expressions.iter().zip(&self.fields) {
                expression.pack(row, &field.ty, &mut out).map_err(failure)?;
            }
            Ok(out)
        })
    }
}

impl Report {
    pub(super) fn columns(&self) -> &[Field] {
        &self.outputs.fields[..self.selected]
    }

    /// Gives at least the first `enough` rows, in order.
    pub(super) fn run(
        &self,
        plan: &JoinPlan,
        tables: &Tables,
        enough: usize,
        budget: &mut Budget,
    ) -> Result<Vec<Bytes>, Error> {
        let columns = if self.keys.is_some() {
            &self.group_fields
        } else {
            &self.input_fields
        };
        let (compute, fields) = (self.outputs.over(columns)?, &self.outputs.fields[..]);
        let (mut rows, mut seen) = (Vec::new(), BTreeSet::new());
        let mut add = |row: &[u8], budget: &mut Budget| {
            let row = compute(row, budget)?;
            if !self.is_distinct || seen.insert(row.clone()) {
                budget.spend_bytes(2 * (size_of_val(&row) + row.len()))?;
                rows.push(row);
            }
            Ok::<_, Error>(rows.len())
        };
        match self.keys {
            Some(keys) => {
                for group in self.groups(keys, plan, tables, budget)? {
                    add(&group, budget)?;
                }
            }
            None => plan.run(tables, budget, &mut |found, budget| match add(
                &self.read(found),
                budget,
            )? {
                count if count >= enough && self.order.is_empty() => Err(Halt::Enough),
                _ => Ok(()),
            })?,
        }

        rows.sort_by(|left, right| {
            let [left, right] = [left, right].map(|bytes| [RowRef::with_fields(fields, bytes)]);
            SortKey::compare(&self.order, &left, &right)
        });
        Ok(rows
            .iter()
            .map(|row| Bytes::copy_from_slice(start_of(row, self.columns())))
            .collect())
    }

    fn read(&self, found: &Joined<'_>) -> Vec<u8> {
        let mut inputs = Vec::new();
        for (Column { side, place }, path) in &self.inputs {
            let (mut ty, mut value) = (
                &found[*side].fields[usize::from(*place)].ty,
                found[*side].packed(*place),
            );
            for &place in path {
                let Type::Struct(fields) = ty else {
                    unreachable!("only a struct has fields")
                };
                (ty, value) = (
                    &fields[usize::from(place)].ty,
                    row::column(fields, value, place),
                );
            }
            inputs.extend_from_slice(value);
        }
        inputs
    }

    /// The keys and totals of each group that passes `HAVING`.
    fn groups(
        &self,
        keys: usize,
        plan: &JoinPlan,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let (measure, (key_fields, arguments)) = (
            self.measures.over(&self.input_fields)?,
            self.measures.fields.split_at(keys),
        );
        let fresh = || vec![Tally::default(); self.totals.len()];
        let mut groups = BTreeMap::from_iter((keys == 0).then(|| (Vec::new(), fresh())));
        plan.run(tables, budget, &mut |found, budget| {
            let measures = measure(&self.read(found), budget)?;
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

        let (tests, mut rows) = (prepare(&self.having, &self.group_fields)?, Vec::new());
        for (mut row, tallies) in groups {
            for (place, tally) in tallies.iter().enumerate() {
                tally
                    .pack(
                        self.totals[place].function,
                        &self.group_fields[keys + place].ty,
                        &mut row,
                    )
                    .map_err(failure)?;
            }
            if tests
                .iter()
                .try_fold(true, |all, it| Ok(all && it.holds(&row)?))
                .map_err(failure)?
            {
                rows.push(row);
            }
        }
        Ok(rows)
    }
}

/// A total so far. Its argument's type is always optional.
#[derive(Clone, Default)]
struct Tally {
    count: u64,
    integer: i128,
    float: f64,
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
        self.count += 1;
        let wanted = match total.function {
            Function::Count => return Ok(()),
            Function::Min => Ordering::Less,
            Function::Max => Ordering::Greater,
            Function::Sum | Function::Avg => {
                match Value::from_packed(without_option(&field.ty), &packed[1..])
                    .map_err(failure)?
                {
                    Value::Integer(integer) => self.integer += integer,
                    Value::Float(float) => self.float += float,
                    _ => unreachable!("only numbers are added up"),
                }
                return Ok(());
            }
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

    fn pack(&self, function: Function, ty: &Type, row: &mut Vec<u8>) -> Result<(), Malformed> {
        let number = match function {
            Function::Count => return Value::Integer(self.count.into()).pack(ty, row),
            Function::Min | Function::Max => {
                row.extend_from_slice(self.extreme.as_deref().unwrap_or(&[0]));
                return Ok(());
            }
            Function::Avg => Value::Float((self.integer as f64 + self.float) / self.count as f64),
            Function::Sum if *without_option(ty) == Type::F64 => Value::Float(self.float),
            Function::Sum => Value::Integer(self.integer),
        };
        Value::Option((self.count > 0).then(|| Box::new(number))).pack(ty, row)
    }
}

fn datum<'a>(field: &'a Field, packed: &'a [u8]) -> Datum<'a> {
    RowRef::with_fields(std::slice::from_ref(field), packed).datum(0)
}

/// As much of a row as has these columns.
fn start_of<'a>(row: &'a [u8], columns: &[Field]) -> &'a [u8] {
    &row[..row::columns(columns, row).map(<[u8]>::len).sum()]
}

fn prepare<'a>(
    formulas: &'a [Vec<Operation>],
    columns: &'a [Field],
) -> Result<Vec<Expression<'a>>, Error> {
    formulas
        .iter()
        .map(|it| Expression::new(it, columns).map_err(failure))
        .collect()
}

fn failure(problem: Malformed) -> Error {
    bad_query(format!("a value cannot be worked out: {problem}"))
}
