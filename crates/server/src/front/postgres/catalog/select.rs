//! A whole query of the catalog: what it selects, its groups, its unions, its order and its limit.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::rc::Rc;

use reprise_types::Field;
use sqlparser::ast::{
    Distinct, Expr, GroupByExpr, LimitClause, OrderByExpr, OrderByKind, OrderBySort, Query, Select,
    SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier,
};

use super::expression::{Expression, evaluate_all};
use super::sets::{Frame, Hidden, group, number_and_expand};
use super::sources::{Named, join};
use super::value::{Row, Value, common};
use super::{Binder, Context, Result, name_of, path_of, refusal, unsupported};

const MAX_COLUMNS: usize = 512;

pub(super) type Run = Rc<dyn Fn(&mut Context) -> Result<Vec<Row>>>;

/// Each key has whether it is descending, and whether nulls come first.
pub(super) type Order = Vec<(Expression, bool, bool)>;

pub(super) struct Plan {
    /// There is at least one.
    pub(super) columns: Vec<Field>,
    pub(super) run: Run,
}

/// A `SELECT` while it is being bound.
#[derive(Default)]
pub(super) struct Level {
    pub(super) tables: Vec<Named>,
    pub(super) is_past_where: bool,
    pub(super) hidden: Vec<Hidden>,
    pub(super) hidden_slot: usize,
}

impl Binder {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("a SELECT is being bound")
    }

    pub(super) fn new_slot(&mut self) -> Result<usize> {
        self.slots += 1;
        (self.slots <= u128::BITS as usize)
            .then(|| self.slots - 1)
            .ok_or_else(|| refusal("the query reads too many tables"))
    }

    pub(super) fn query(&mut self, query: &Query) -> Result<Plan> {
        let order = match query.order_by.as_ref().map(|it| &it.kind) {
            _ if query.with.is_some() || query.fetch.is_some() || !query.locks.is_empty() => {
                return Err(unsupported(query));
            }
            Some(OrderByKind::All(_)) => return Err(unsupported("ORDER BY ALL")),
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            None => &[],
        };
        let Plan { columns, run } = self.body(&query.body, order)?;
        let (limit, offset) = match &query.limit_clause {
            None => return Ok(Plan { columns, run }),
            Some(LimitClause::LimitOffset { limit, offset, .. }) => (
                self.all(limit)?,
                self.all(offset.iter().map(|it| &it.value))?,
            ),
            Some(other) => return Err(unsupported(other)),
        };
        let run = Rc::new(move |context: &mut Context| {
            let mut count = |given: &[Expression]| {
                given
                    .first()
                    .map(|it| Result::Ok(it.evaluate(context)?.integer()? as usize))
                    .transpose()
            };
            let (limit, offset) = (
                count(&limit)?.unwrap_or(usize::MAX),
                count(&offset)?.unwrap_or(0),
            );
            Ok(run(context)?.into_iter().skip(offset).take(limit).collect())
        });
        Ok(Plan { columns, run })
    }

    fn body(&mut self, body: &SetExpr, order: &[OrderByExpr]) -> Result<Plan> {
        match body {
            SetExpr::Select(select) => self.select(select, order),
            SetExpr::Query(query) if order.is_empty() => self.query(query),
            SetExpr::SetOperation {
                left,
                op: SetOperator::Union,
                set_quantifier,
                right,
            } => {
                let parts = [self.body(left, &[])?, self.body(right, &[])?];
                self.union(parts, *set_quantifier != SetQuantifier::All, order)
            }
            _ => Err(unsupported(body)),
        }
    }

    fn union(
        &mut self,
        [left, right]: [Plan; 2],
        is_distinct: bool,
        order: &[OrderByExpr],
    ) -> Result<Plan> {
        if left.columns.len() != right.columns.len() {
            return Err(refusal(
                "both sides of UNION must have the same number of columns",
            ));
        }
        let columns = left
            .columns
            .iter()
            .zip(&right.columns)
            .map(|(one, other)| Field::new(&one.name, common([&one.ty, &other.ty])));
        let slot = self.new_slot()?;
        let outputs = Vec::from_iter(
            Named {
                name: String::new(),
                slot,
                columns: columns.collect(),
            }
            .columns(),
        );
        let order = self.order(order, &outputs)?;
        Ok(Plan::new(outputs, order, is_distinct, move |context| {
            let rows = [(left.run)(context)?, (right.run)(context)?].concat();
            Ok(rows
                .iter()
                .map(|it| Frame {
                    rows: Vec::new(),
                    hidden: (slot, it.to_vec()),
                })
                .collect())
        }))
    }

    fn select(&mut self, select: &Select, order: &[OrderByExpr]) -> Result<Plan> {
        let Select {
            distinct: None | Some(Distinct::All | Distinct::Distinct),
            top: None,
            into: None,
            qualify: None,
            group_by: GroupByExpr::Expressions(keys, _),
            ..
        } = select
        else {
            return Err(unsupported(select));
        };
        let hidden_slot = self.new_slot()?;
        self.levels.push(Level {
            hidden_slot,
            ..Level::default()
        });
        let (sources, keys) = (self.sources(select)?, self.all(keys)?);
        self.level().is_past_where = true;
        let (outputs, having) = (self.outputs(&select.projection)?, self.all(&select.having)?);
        let order = self.order(order, &outputs)?;
        let hidden = self.levels.pop().expect("it was just added").hidden;

        if keys.iter().any(|it| it.column.is_none()) {
            return Err(refusal(
                "a query of the catalog is grouped only by its tables' columns",
            ));
        }
        let is_grouped = !keys.is_empty()
            || !having.is_empty()
            || hidden.iter().any(|it| matches!(it, Hidden::Total(..)));
        let blank = Frame {
            rows: Vec::new(),
            hidden: (hidden_slot, vec![Value::Null; hidden.len()]),
        };
        Ok(Plan::new(
            outputs,
            order,
            select.distinct == Some(Distinct::Distinct),
            move |context| {
                let mut frames = join(&sources, &blank, context)?;
                if is_grouped {
                    for frame in group(
                        &std::mem::take(&mut frames),
                        &blank,
                        &keys,
                        &hidden,
                        context,
                    )? {
                        frame.load(context)?;
                        frames.extend(
                            having
                                .first()
                                .map_or(Ok(true), |it| it.holds(context))?
                                .then_some(frame),
                        );
                    }
                }
                number_and_expand(frames, &hidden, context)
            },
        ))
    }

    fn outputs(&mut self, items: &[SelectItem]) -> Result<Vec<Expression>> {
        let mut outputs = Vec::new();
        for item in items {
            let before = outputs.len();
            match item {
                SelectItem::UnnamedExpr(expr) => outputs.push(self.expression(expr)?),
                SelectItem::ExprWithAlias { expr, alias } => {
                    let mut output = self.expression(expr)?;
                    output.name = name_of(alias);
                    outputs.push(output);
                }
                SelectItem::Wildcard(_) => {
                    outputs.extend(self.level().tables.iter().flat_map(Named::columns))
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => {
                    outputs.extend(
                        self.level()
                            .tables
                            .iter()
                            .filter(|it| it.name == path_of(name))
                            .flat_map(Named::columns),
                    );
                }
                _ => {}
            }
            if outputs.len() == before || outputs.len() > MAX_COLUMNS {
                return Err(unsupported(item));
            }
        }
        Some(outputs)
            .filter(|it| !it.is_empty())
            .ok_or_else(|| refusal("select something"))
    }

    /// A bare name or a number means a column of the result, if there is one.
    pub(super) fn order(&mut self, keys: &[OrderByExpr], outputs: &[Expression]) -> Result<Order> {
        let key = |key: &OrderByExpr| {
            let output = match &key.expr {
                Expr::Identifier(name) => outputs.iter().find(|it| it.name == name_of(name)),
                Expr::Value(number) => number
                    .to_string()
                    .parse()
                    .ok()
                    .and_then(|it: usize| outputs.get(it.checked_sub(1)?)),
                _ => None,
            };
            let is_descending = match key.options.sort {
                Some(OrderBySort::Using(_)) => return Err(unsupported(key)),
                ref sort => *sort == Some(OrderBySort::Desc),
            };
            let value = output
                .cloned()
                .map_or_else(|| self.expression(&key.expr), Ok)?;
            Ok((
                value,
                is_descending,
                key.options.nulls_first.unwrap_or(is_descending),
            ))
        };
        keys.iter().map(key).collect()
    }
}

impl Plan {
    fn new(
        outputs: Vec<Expression>,
        order: Order,
        is_distinct: bool,
        frames: impl Fn(&mut Context) -> Result<Vec<Frame>> + 'static,
    ) -> Self {
        let columns = outputs
            .iter()
            .map(|it| Field::new(&it.name, it.ty.clone()))
            .collect();
        let run = Rc::new(move |context: &mut Context| {
            let (frames, mut rows, mut seen) = (frames(context)?, Vec::new(), BTreeSet::new());
            for place in sort(&frames, &Vec::from_iter(0..frames.len()), &order, context)? {
                frames[place].load(context)?;
                let row = evaluate_all(&outputs, context)?;
                rows.extend((!is_distinct || seen.insert(row.clone())).then_some(row));
            }
            Ok(rows)
        });
        Self { columns, run }
    }
}

/// Puts the places of some frames in order.
pub(super) fn sort(
    frames: &[Frame],
    places: &[usize],
    order: &Order,
    context: &mut Context,
) -> Result<Vec<usize>> {
    let mut keyed = Vec::new();
    for &place in places {
        frames[place].load(context)?;
        let key = |(expression, is_descending, has_nulls_first): &(Expression, bool, bool)| {
            let value = expression.evaluate(context)?;
            Ok((
                (value == Value::Null) != *has_nulls_first,
                Reverse(is_descending.then(|| value.clone())),
                value,
            ))
        };
        keyed.push((order.iter().map(key).collect::<Result<Vec<_>>>()?, place));
    }
    keyed.sort();
    Ok(keyed.into_iter().map(|it| it.1).collect())
}
