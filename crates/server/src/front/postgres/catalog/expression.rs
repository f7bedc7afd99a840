//! Binds the expressions of a query of the catalog.

use std::cmp::Ordering;
use std::rc::Rc;

use reprise_types::Type;
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CaseWhen, DataType, Expr, FunctionArg, FunctionArgExpr,
    FunctionArguments, InTarget, Query, Subscript, TrimWhereField, UnaryOperator,
};

use super::value::{Row, UNKNOWN, Value, common, item_of, list_of};
use super::{Binder, Context, Result, functions, name_of, path_of, refusal, unsupported};
use crate::limits::MAX_CATALOG_TOKENS;

type Evaluate = dyn Fn(&mut Context) -> Result<Value>;

#[derive(Clone)]
pub(super) struct Expression {
    /// What it is called in a result, without `AS`.
    pub(super) name: String,
    pub(super) ty: Type,
    /// Its slot and place, if it is only a column.
    pub(super) column: Option<(usize, usize)>,
    evaluate: Rc<Evaluate>,
}

impl Expression {
    pub(super) fn new(
        ty: Type,
        evaluate: impl Fn(&mut Context) -> Result<Value> + 'static,
    ) -> Self {
        Self {
            name: "?column?".into(),
            ty,
            column: None,
            evaluate: Rc::new(evaluate),
        }
    }

    pub(super) fn constant(ty: Type, value: Value) -> Self {
        Self::new(ty, move |_| Ok(value.clone()))
    }

    pub(super) fn column(slot: usize, place: usize, name: &str, ty: Type) -> Self {
        let read = Self::new(ty, move |context| {
            Ok(context.rows[slot].get(place).cloned().into())
        });
        Self {
            name: name.to_owned(),
            column: Some((slot, place)),
            ..read
        }
    }

    pub(super) fn evaluate(&self, context: &mut Context) -> Result<Value> {
        let value = (self.evaluate)(context)?;
        context.spend(value.weight()).map(|()| value)
    }

    pub(super) fn holds(&self, context: &mut Context) -> Result<bool> {
        Ok(self.evaluate(context)?.truth()? == Some(true))
    }

    fn map(self, ty: Type, apply: impl Fn(Value) -> Result<Value> + 'static) -> Self {
        Self::new(ty, move |context| apply(self.evaluate(context)?))
    }

    fn negated_if(self, is_negated: bool) -> Self {
        self.map(Type::Bool, move |value| {
            Ok(value.truth()?.map(|it| it != is_negated).into())
        })
    }
}

pub(super) fn evaluate_all(expressions: &[Expression], context: &mut Context) -> Result<Row> {
    expressions.iter().map(|it| it.evaluate(context)).collect()
}

impl Binder {
    pub(super) fn expression(&mut self, syntax: &Expr) -> Result<Expression> {
        Ok(match syntax {
            Expr::Identifier(name) => self.column(std::slice::from_ref(name))?,
            Expr::CompoundIdentifier(names) => self.column(names)?,
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain)?,
            Expr::Nested(expr) | Expr::Collate { expr, .. } => self.expression(expr)?,
            Expr::Value(value) => self.constant(&value.value)?,
            Expr::Array(array) => self.array(&array.elem)?,
            Expr::Cast {
                expr, data_type, ..
            } => cast(self.expression(expr)?, data_type)?,
            Expr::Function(call) => self.call(call)?,
            Expr::Case {
                operand,
                conditions,
                else_result,
                ..
            } => self.case(operand.as_deref(), conditions, else_result.as_deref())?,
            Expr::BinaryOp { left, op, right } => operate(
                &symbol_of(op),
                self.expression(left)?,
                self.expression(right)?,
            )?,
            Expr::UnaryOp {
                op: UnaryOperator::Minus,
                expr,
            } => operate(
                "-",
                Expression::constant(Type::I64, 0.into()),
                self.expression(expr)?,
            )?,
            Expr::Trim {
                trim_where: None | Some(TrimWhereField::Both),
                trim_what,
                expr,
                trim_characters: None,
            } => functions::call(
                "btrim",
                self.all([expr].into_iter().chain(trim_what).map(Box::as_ref))?,
            )?,
            Expr::Subquery(query) => {
                let values = self.subquery(query)?;
                values
                    .clone()
                    .map(item_of(&values.ty), |values| match &values.items()?[..] {
                        [_, _, ..] => Err(refusal(
                            "a subquery that stands for one value has several rows",
                        )),
                        only => Ok(only.first().cloned().into()),
                    })
            }
            _ => self.test(syntax)?,
        })
    }

    fn test(&mut self, syntax: &Expr) -> Result<Expression> {
        let (test, is_negated) = match syntax {
            Expr::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => (self.expression(expr)?, true),
            Expr::IsNull(expr) => (self.is(expr, Value::Null)?, false),
            Expr::IsNotNull(expr) => (self.is(expr, Value::Null)?, true),
            Expr::IsTrue(expr) => (self.is(expr, true.into())?, false),
            Expr::IsFalse(expr) => (self.is(expr, false.into())?, false),
            Expr::Like {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            } => (self.like(expr, pattern, escape_char.as_deref())?, *negated),
            Expr::Exists { subquery, negated } => (
                self.subquery(subquery)?
                    .map(Type::Bool, |it| Ok(it.items()?.is_empty().into())),
                !negated,
            ),
            Expr::In {
                expr,
                target,
                negated,
                global: false,
            } => {
                let values = match target {
                    InTarget::List(items) => self.array(items)?,
                    InTarget::Subquery(query) => self.subquery(query)?,
                    _ => return Err(unsupported(syntax)),
                };
                (
                    any(self.expression(expr)?, &BinaryOperator::Eq, true, values)?,
                    *negated,
                )
            }
            Expr::AnyOp {
                left,
                compare_op,
                right,
                ..
            } => (
                any(
                    self.expression(left)?,
                    compare_op,
                    true,
                    self.expression(right)?,
                )?,
                false,
            ),
            Expr::AllOp {
                left,
                compare_op,
                right,
            } => (
                any(
                    self.expression(left)?,
                    compare_op,
                    false,
                    self.expression(right)?,
                )?,
                true,
            ),
            _ => return Err(unsupported(syntax)),
        };
        Ok(test.negated_if(is_negated))
    }

    pub(super) fn all<'a>(
        &mut self,
        list: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Vec<Expression>> {
        list.into_iter().map(|it| self.expression(it)).collect()
    }

    fn is(&mut self, subject: &Expr, wanted: Value) -> Result<Expression> {
        Ok(self
            .expression(subject)?
            .map(Type::Bool, move |it| Ok((it == wanted).into())))
    }

    fn like(&mut self, text: &Expr, pattern: &Expr, escape: Option<&Expr>) -> Result<Expression> {
        let mut pattern = self.expression(pattern)?;
        if let Some(escape) = escape {
            pattern = operate("like_escape", pattern, self.expression(escape)?)?;
        }
        operate("~~", self.expression(text)?, pattern)
    }

    fn constant(&mut self, value: &ast::Value) -> Result<Expression> {
        Ok(match value {
            ast::Value::Null => Expression::constant(UNKNOWN, Value::Null),
            ast::Value::Boolean(flag) => Expression::constant(Type::Bool, (*flag).into()),
            ast::Value::Number(digits, _) => {
                Expression::constant(Type::I64, Value::from(&**digits).integer()?.into())
            }
            ast::Value::SingleQuotedString(text) | ast::Value::EscapedStringLiteral(text) => {
                Expression::constant(Type::String, text.as_str().into())
            }
            ast::Value::Placeholder(name)
                if let Ok(number @ 1..=MAX_CATALOG_TOKENS) = name[1..].parse() =>
            {
                self.parameters = self.parameters.max(number);
                Expression::new(UNKNOWN, move |context| {
                    let argument = context
                        .arguments
                        .get(number - 1)
                        .map(|it| it.as_str().into());
                    argument.ok_or_else(|| refusal(format!("${number} has no argument")))
                })
            }
            _ => return Err(unsupported(value)),
        })
    }

    fn array(&mut self, items: &[Expr]) -> Result<Expression> {
        let items = self.all(items)?;
        let ty = list_of(common(items.iter().map(|it| &it.ty)));
        Ok(Expression::new(ty, move |context| {
            evaluate_all(&items, context).map(Value::Array)
        }))
    }

    /// An array of the first value of each row.
    fn subquery(&mut self, query: &Query) -> Result<Expression> {
        let plan = self.query(query)?;
        Ok(Expression::new(
            list_of(plan.columns[0].ty.clone()),
            move |context| {
                Ok(Value::Array(
                    (plan.run)(context)?
                        .iter()
                        .map(|row| row[0].clone())
                        .collect(),
                ))
            },
        ))
    }

    fn access(&mut self, root: &Expr, chain: &[AccessExpr]) -> Result<Expression> {
        let (whole, chain) = match (root, chain) {
            (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), rest @ ..]) => {
                (self.column(&[table.clone(), column.clone()])?, rest)
            }
            _ => (self.expression(root)?, chain),
        };
        chain.iter().try_fold(whole, |whole, step| {
            let subscript = match step {
                AccessExpr::Subscript(Subscript::Index { index }) => self.expression(index)?,
                // The only record is that of `_pg_expandarray`, which is held as an array of its two fields.
                AccessExpr::Dot(Expr::Identifier(field)) if name_of(field) == "x" => {
                    Expression::constant(Type::I64, 1.into())
                }
                AccessExpr::Dot(Expr::Identifier(field)) if name_of(field) == "n" => {
                    Expression::constant(Type::I64, 2.into())
                }
                _ => return Err(unsupported(step)),
            };
            operate("[]", whole, subscript)
        })
    }

    fn case(
        &mut self,
        subject: Option<&Expr>,
        arms: &[CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Result<Expression> {
        let mut tests = self.all(arms.iter().map(|it| &it.condition))?;
        if let Some(subject) = self.all(subject)?.pop() {
            tests = tests
                .into_iter()
                .map(|it| operate("=", subject.clone(), it))
                .collect::<Result<_>>()?;
        }
        tests.push(Expression::constant(Type::Bool, true.into()));
        let results = self.all(arms.iter().map(|it| &it.result).chain(otherwise))?;
        Ok(Expression::new(
            common(results.iter().map(|it| &it.ty)),
            move |context| {
                for (test, result) in tests.iter().zip(&results) {
                    if test.holds(context)? {
                        return result.evaluate(context);
                    }
                }
                Ok(Value::Null)
            },
        ))
    }

    fn call(&mut self, call: &ast::Function) -> Result<Expression> {
        let name = path_of(&call.name);
        let is_plain =
            call.filter.is_none() && call.within_group.is_empty() && call.null_treatment.is_none();
        let (arguments, clauses) = match &call.args {
            FunctionArguments::Subquery(query) if name == "array" => return self.subquery(query),
            FunctionArguments::None => (Vec::new(), &[][..]),
            FunctionArguments::List(list) if is_plain && list.duplicate_treatment.is_none() => {
                (self.arguments(&list.args)?, &list.clauses[..])
            }
            _ => return Err(unsupported(call)),
        };
        let bound = match self.call_over_rows(&name, &arguments, clauses, call.over.as_ref())? {
            Some(bound) => bound,
            None if clauses.is_empty() && call.over.is_none() => functions::call(&name, arguments)?,
            None => return Err(unsupported(call)),
        };
        Ok(Expression {
            name,
            column: None,
            ..bound
        })
    }

    pub(super) fn arguments(&mut self, list: &[FunctionArg]) -> Result<Vec<Expression>> {
        let argument = |it: &FunctionArg| match it {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(syntax)) => self.expression(syntax),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => {
                Ok(Expression::constant(Type::Bool, true.into()))
            }
            _ => Err(unsupported(it)),
        };
        list.iter().map(argument).collect()
    }
}

fn symbol_of(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(path) => path.last().cloned().unwrap_or_default(),
        _ => operator.to_string(),
    }
}

fn comparison(symbol: &str) -> Option<fn(Ordering) -> bool> {
    Some(match symbol {
        "=" => Ordering::is_eq,
        "<>" => Ordering::is_ne,
        "<" => Ordering::is_lt,
        "<=" => Ordering::is_le,
        ">" => Ordering::is_gt,
        ">=" => Ordering::is_ge,
        _ => return None,
    })
}

pub(super) fn operate(symbol: &str, left: Expression, right: Expression) -> Result<Expression> {
    if let Some(accepts) = comparison(symbol) {
        return Ok(Expression::new(Type::Bool, move |context| {
            Ok(left
                .evaluate(context)?
                .compare(&right.evaluate(context)?)?
                .map(accepts)
                .into())
        }));
    }
    let decisive = match symbol {
        "AND" | "OR" => Some(symbol == "OR"),
        "!~" | "!~~" => return Ok(operate(&symbol[1..], left, right)?.negated_if(true)),
        _ => return functions::call(symbol, vec![left, right]),
    };
    Ok(Expression::new(Type::Bool, move |context| {
        let first = left.evaluate(context)?.truth()?;
        let second = if first == decisive {
            first
        } else {
            right.evaluate(context)?.truth()?
        };
        Ok(if second == decisive {
            second
        } else {
            first.and(second)
        }
        .into())
    }))
}

/// Whether the comparison gives `wanted` for any of the values.
fn any(
    subject: Expression,
    operator: &BinaryOperator,
    wanted: bool,
    values: Expression,
) -> Result<Expression> {
    let accepts = comparison(&symbol_of(operator)).ok_or_else(|| unsupported(operator))?;
    Ok(Expression::new(Type::Bool, move |context| {
        let (subject, mut outcome) = (subject.evaluate(context)?, Some(false));
        for value in &*values.evaluate(context)?.items()? {
            context.spend(subject.weight())?;
            match subject.compare(value)?.map(accepts) {
                Some(truth) if truth == wanted => return Ok(true.into()),
                truth => outcome = truth.and(outcome),
            }
        }
        Ok(outcome.into())
    }))
}

fn cast(value: Expression, to: &DataType) -> Result<Expression> {
    let (name, to) = (
        value.name.clone(),
        to.to_string()
            .to_ascii_lowercase()
            .replace("pg_catalog.", ""),
    );
    Ok(Expression {
        name,
        ..functions::call(&format!("::{to}"), vec![value])?
    })
}
