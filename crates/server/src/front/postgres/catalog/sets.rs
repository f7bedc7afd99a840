//! The functions that make several rows of one, one of several, or that number rows.
//!
//! Each call of one becomes a hidden column of its `SELECT`, which is filled in before the result is worked out.

use std::collections::BTreeMap;

use reprise_types::Type;
use sqlparser::ast::{FunctionArgumentClause, WindowType};

use super::expression::{Expression, evaluate_all};
use super::select::{Order, sort};
use super::value::{Row, Value, item_of, list_of};
use super::{Binder, Context, Result, functions, refusal};

/// A row of each of a `SELECT`'s tables, with its slot, and then the hidden columns.
#[derive(Clone)]
pub(super) struct Frame {
    pub(super) rows: Vec<(usize, Row)>,
    pub(super) hidden: (usize, Vec<Value>),
}

pub(super) enum Hidden {
    Total(Expression, Order, fn(Vec<Value>) -> Value),
    /// With what it is partitioned by.
    RowNumber(Vec<Expression>, Order),
    /// A row for each item of this array.
    Items(Expression),
}

impl Frame {
    pub(super) fn load(&self, context: &mut Context) -> Result<()> {
        for (slot, row) in &self.rows {
            context.rows[*slot] = row.clone();
        }
        context.rows[self.hidden.0] = self.hidden.1[..].into();
        context.spend(self.weight())
    }

    pub(super) fn weight(&self) -> usize {
        8 + 3 * (self.rows.len() + self.hidden.1.len())
    }
}

impl Binder {
    /// `None` if it is no such function.
    pub(super) fn call_over_rows(
        &mut self,
        name: &str,
        arguments: &[Expression],
        clauses: &[FunctionArgumentClause],
        window: Option<&WindowType>,
    ) -> Result<Option<Expression>> {
        let order = match clauses {
            [] => Order::default(),
            [FunctionArgumentClause::OrderBy(keys)] => self.order(keys, &[])?,
            _ => return Ok(None),
        };
        let (ty, hidden) = match (name, arguments, window) {
            ("row_number", [], Some(WindowType::WindowSpec(window))) => (
                Type::I64,
                Hidden::RowNumber(
                    self.all(&window.partition_by)?,
                    self.order(&window.order_by, &[])?,
                ),
            ),
            ("string_agg", [value, separator], None) => {
                let values =
                    self.call_over_rows("array_agg", std::slice::from_ref(value), clauses, None)?;
                return functions::call(
                    "array_to_string",
                    values.into_iter().chain([separator.clone()]).collect(),
                )
                .map(Some);
            }
            (_, [value], None) if let Some((ty, fold)) = total(name, &value.ty) => {
                (ty, Hidden::Total(value.clone(), order, fold))
            }
            (.., None) if let Some(items) = series(name, arguments) => {
                (item_of(&items.ty), Hidden::Items(items))
            }
            _ => return Ok(None),
        };
        let level = self.levels.last_mut().filter(|it| it.is_past_where);
        let level = level.ok_or_else(|| refusal(format!("`{name}` cannot be used here")))?;
        level.hidden.push(hidden);
        Ok(Some(Expression::column(
            level.hidden_slot,
            level.hidden.len() - 1,
            name,
            ty,
        )))
    }
}

type Total = (Type, fn(Vec<Value>) -> Value);

fn total(name: &str, ty: &Type) -> Option<Total> {
    fn present(values: Vec<Value>) -> impl Iterator<Item = Value> {
        values.into_iter().filter(|it| *it != Value::Null)
    }
    Some(match name {
        "count" => (Type::I64, |it| (present(it).count() as i64).into()),
        "min" | "bool_and" => (ty.clone(), |it| present(it).min().into()),
        "max" | "bool_or" => (ty.clone(), |it| present(it).max().into()),
        "array_agg" => (list_of(ty.clone()), |it| {
            (!it.is_empty()).then(|| Value::Array(it.into())).into()
        }),
        _ => return None,
    })
}

/// The array of what a function gives, if it is one that gives rows.
pub(super) fn series(name: &str, arguments: &[Expression]) -> Option<Expression> {
    type Make = fn(&[Value], &mut Context) -> Result<Row>;
    let (ty, make): (Type, Make) = match (name, arguments) {
        ("unnest", [array]) => (item_of(&array.ty), |it, _| it[0].items()),
        ("generate_series", [_, _]) => (Type::I64, |it, context| {
            let numbers = it[0].integer()?..=it[1].integer()?;
            numbers
                .map(|number| context.spend(3).map(|()| number.into()))
                .collect()
        }),
        ("generate_subscripts", [_, _]) => (Type::I64, |it, _| {
            Ok((it[0].origin()..)
                .take(it[0].items()?.len())
                .map(Value::from)
                .collect())
        }),
        ("information_schema._pg_expandarray", [_]) => (list_of(Type::I64), |it, _| {
            let pair =
                |(item, number): (&Value, i64)| Value::Array([item.clone(), number.into()].into());
            Ok(it[0].items()?.iter().zip(1..).map(pair).collect())
        }),
        _ => return None,
    };
    let arguments = arguments.to_vec();
    Some(Expression::new(list_of(ty), move |context| {
        make(&evaluate_all(&arguments, context)?, context).map(Value::Array)
    }))
}

/// The places of the frames that have each value of the keys.
fn partition(
    frames: &[Frame],
    keys: &[Expression],
    context: &mut Context,
) -> Result<Vec<Vec<usize>>> {
    let mut parts = BTreeMap::<Row, Vec<usize>>::new();
    for (place, frame) in frames.iter().enumerate() {
        frame.load(context)?;
        parts
            .entry(evaluate_all(keys, context)?)
            .or_default()
            .push(place);
    }
    Ok(parts.into_values().collect())
}

/// A frame for each group, with its totals. With no keys there is always one, which starts from `blank` if it is empty.
pub(super) fn group(
    frames: &[Frame],
    blank: &Frame,
    keys: &[Expression],
    hidden: &[Hidden],
    context: &mut Context,
) -> Result<Vec<Frame>> {
    let mut groups = partition(frames, keys, context)?;
    groups.extend((groups.is_empty() && keys.is_empty()).then(Vec::new));
    let add_up = |members: Vec<usize>| {
        let mut first = members.first().map_or(blank, |&it| &frames[it]).clone();
        for (column, kind) in first.hidden.1.iter_mut().zip(hidden) {
            if let Hidden::Total(value, order, fold) = kind {
                let sorted = sort(frames, &members, order, context)?.into_iter();
                let values = sorted.map(|it| {
                    frames[it]
                        .load(context)
                        .and_then(|()| value.evaluate(context))
                });
                *column = fold(values.collect::<Result<_>>()?);
            }
        }
        Ok(first)
    };
    groups.into_iter().map(add_up).collect()
}

/// Numbers the frames, and then repeats each for the items of its arrays, which go side by side.
pub(super) fn number_and_expand(
    mut frames: Vec<Frame>,
    hidden: &[Hidden],
    context: &mut Context,
) -> Result<Vec<Frame>> {
    let (mut places, mut arrays) = (Vec::new(), Vec::new());
    for (column, kind) in hidden.iter().enumerate() {
        match kind {
            Hidden::Total(..) => {}
            Hidden::Items(array) => {
                places.push(column);
                arrays.push(array.clone());
            }
            Hidden::RowNumber(keys, order) => {
                for members in partition(&frames, keys, context)? {
                    for (member, number) in sort(&frames, &members, order, context)?
                        .into_iter()
                        .zip(1_i64..)
                    {
                        frames[member].hidden.1[column] = number.into();
                    }
                }
            }
        }
    }

    let mut expanded = Vec::new();
    for mut frame in frames {
        frame.load(context)?;
        let arrays = evaluate_all(&arrays, context)?
            .iter()
            .map(Value::items)
            .collect::<Result<Vec<_>>>()?;
        for item in 0..arrays.iter().map(|it| it.len()).max().unwrap_or(1) {
            for (&place, array) in places.iter().zip(&arrays) {
                frame.hidden.1[place] = array.get(item).cloned().into();
            }
            context.spend(frame.weight())?;
            expanded.push(frame.clone());
        }
    }
    Ok(expanded)
}
