//! Gives formulas and conditions their types, and turns them into operations on whole values.
//!
//! Reports and writes both use this. An error such as a division by zero tells of a row, so a report works
//! nothing out for a row until its rule has shown it.

mod conditions;
mod constants;
mod for_floats;
mod ratio;

use reprise_types::write::{Arithmetic, Operation};
use reprise_types::{Error, Field, Type};

use self::ratio::Ratio;
use crate::limits::MAX_JOINED_TABLES;
use crate::plan::{Column, Scope, check_order, integer_range, without_option};
use crate::sql::{Aggregate, ColumnName, Function, Literal, OrderBy, Piece, Select, SqlType};
use crate::{Query, bad_query, sql};

#[derive(Clone, PartialEq)]
pub(crate) enum Step {
    Apply(Operation),
    Read(Column),
    /// With its argument, and its own type.
    Total(Aggregate, Box<Term>, Type),
}

/// A formula with its usual name and its type. Operands come before their operator.
#[derive(Clone, PartialEq)]
pub(crate) struct Term {
    pub(crate) steps: Vec<Step>,
    pub(crate) field: Field,
    /// Whether the query's text has that name. Any other is made up for the result, and stands for nothing.
    is_named: bool,
}

/// A constant has no type until it meets something that has one.
#[derive(Clone)]
enum Bound {
    Literal(Literal),
    Term(Term),
    /// A float that comes only of integers and decimal constants, with its exact value.
    Decimal(Term, Ratio),
    /// An `f32` with a default, as a result shows it, and then as a constant is compared with it.
    Narrow(Term, Term),
    /// A float that a report would take for an integer, since it comes only of those and of parameters with no type.
    /// It has its exact value, if that can be worked out.
    Unsure(Term, Option<Ratio>),
}

pub(crate) struct Binder<'a> {
    pub(crate) scope: Scope<'a>,
    /// Whether each table follows `LEFT JOIN`, so that its columns may be null.
    pub(crate) is_outer: [bool; MAX_JOINED_TABLES],
    /// Operations name these by their places.
    pub(crate) subqueries: Vec<(Select, Query)>,
    /// What the rows are grouped by, once that is known. A group has these values only as a result shows them.
    pub(crate) keys: Vec<Vec<Step>>,
    /// The type of a parameter that has none, if the formula is to be stored in a float. It may then have a fraction.
    for_float: Option<SqlType>,
}

impl Bound {
    fn is_fractional(&self) -> bool {
        match self {
            Self::Literal(literal) => is_float(&constants::own_type(literal)),
            Self::Term(term) | Self::Decimal(term, _) | Self::Narrow(term, _) => {
                is_float(&term.field.ty)
            }
            Self::Unsure(..) => true,
        }
    }

    /// Whether a report would take both for integers.
    fn may_be_whole_with(&self, other: &Self) -> bool {
        self.may_be_whole() && other.may_be_whole()
    }

    fn may_be_whole(&self) -> bool {
        matches!(self, Self::Unsure(..)) || !self.is_fractional()
    }

    fn is_date(&self) -> bool {
        matches!(self, Self::Literal(it) if it.sql_type() == Some(SqlType::Date))
    }

    fn is_untyped(&self) -> bool {
        matches!(self, Self::Literal(it @ Literal::Given(_)) if it.sql_type().is_none())
    }

    fn ratio(&self) -> Option<Ratio> {
        match self {
            Self::Literal(literal) => Ratio::of_constant(literal),
            Self::Term(term) => Ratio::of_integer(term),
            Self::Decimal(_, ratio) => Some(ratio.clone()),
            Self::Unsure(_, ratio) => ratio.clone(),
            Self::Narrow(..) => None,
        }
    }
}

impl Term {
    fn constant(operation: Operation, ty: Type) -> Self {
        Self {
            steps: vec![Step::Apply(operation)],
            field: Field::new("value", ty),
            is_named: false,
        }
    }

    /// Under this name, if one is given.
    pub(crate) fn called(mut self, name: Option<&str>) -> Self {
        if let Some(name) = name {
            (self.field.name, self.is_named) = (name.to_owned(), true);
        }
        self
    }

    fn integer(integer: i128) -> Self {
        Self::constant(Operation::Integer(integer), Type::I64)
    }

    fn into_float(self) -> Self {
        let one = Self::constant(Operation::Float(1_f64.to_bits()), Type::F64);
        let times = Operation::Arithmetic(Arithmetic::Multiply);
        self.then(Some(one), times, optional(&Type::F64))
    }

    /// Applies an operation to this and any second operand.
    fn then(mut self, second: Option<Self>, operation: Operation, ty: Type) -> Self {
        self.steps
            .extend(second.into_iter().flat_map(|it| it.steps));
        self.steps.push(Step::Apply(operation));
        (self.field, self.is_named) = (Field::new("value", ty), false);
        self
    }
}

impl<'a> Binder<'a> {
    pub(crate) fn new(scope: Scope<'a>) -> Self {
        Self {
            scope,
            is_outer: Default::default(),
            subqueries: Vec::new(),
            keys: Vec::new(),
            for_float: None,
        }
    }

    pub(crate) fn term(&mut self, formula: &[Piece]) -> Result<Term, Error> {
        let bound = self.bound(formula)?;
        self.settle(bound, None)
    }

    /// The value that a report would show, to be stored in a column of this type.
    pub(crate) fn term_for(&mut self, formula: &[Piece], column: &Type) -> Result<Term, Error> {
        self.for_float = is_float(column).then(|| for_floats::type_for_float(formula));
        let bound = self.bound(formula);
        if self.for_float.take().is_some() {
            self.expect_fractions(formula, false);
        } else if is_integer(column) {
            // What is only added is as whole as what is stored, and strict drivers send it as an integer.
            let scales = formula.iter().any(|it| match it {
                Piece::Operator(it) => !matches!(it, Arithmetic::Add | Arithmetic::Subtract),
                _ => false,
            });
            self.expect_fractions(formula, scales);
        }
        match bound? {
            Bound::Decimal(term, ratio) if is_integer(column) => {
                Ok(ratio.into_integer().unwrap_or(term))
            }
            bound => self.settle(bound, None),
        }
    }

    fn bound(&mut self, formula: &[Piece]) -> Result<Bound, Error> {
        self.scope.count_terms(formula, 1)?;
        let mut stack = Vec::new();
        for piece in formula {
            let mut pop = || stack.pop().expect("operands come before their operator");
            let (mut ratio, mut narrow, mut may_be_whole) = (None, None, false);
            let term = match piece {
                Piece::Literal(literal) => {
                    stack.push(Bound::Literal(literal.clone()));
                    continue;
                }
                Piece::Null => {
                    return Err(bad_query(
                        "NULL can only be stored, or tested for with IS NULL",
                    ));
                }
                Piece::Column(name) => self.column(name)?,
                Piece::Subquery(select) => {
                    let (place, field) = self.subquery(select, true)?;
                    Term::constant(Operation::First(place), optional(&field.ty))
                }
                Piece::Field(name) => field_of(self.settle(pop(), None)?, name)?,
                Piece::Total(aggregate) => total(*aggregate, self.settle(pop(), None)?)?,
                Piece::Operator(operator) => {
                    let (right, left) = (pop(), pop());
                    check_dates(&left, *operator, &right)?;
                    ratio = (self.ratios(&left, &right))
                        .and_then(|it| it.0.arithmetic(*operator, it.1));
                    may_be_whole = left.may_be_whole_with(&right);
                    let term = arithmetic(*operator, self.operands(left, right)?)?;
                    // A division tells 2 from 2.0, and a remainder shows the digits that a float lacks.
                    let divides = matches!(operator, Arithmetic::Divide | Arithmetic::Remainder);
                    if divides && may_be_whole && is_float(&term.field.ty) {
                        return Err(unclear_division());
                    }
                    match &ratio {
                        // A tenth is rounded up, so in floats it leaves nearly a tenth of any whole number.
                        Some(exact) if *operator == Arithmetic::Remainder && !may_be_whole => {
                            exact.clone().into_float()
                        }
                        _ => term,
                    }
                }
                Piece::Coalesce => {
                    let (right, left) = (pop(), pop());
                    // A constant is never null, and only a constant is known to be a date.
                    if left.is_date() && right.is_date() {
                        stack.push(left);
                        continue;
                    }
                    ratio = (self.ratios(&left, &right))
                        .and_then(|it| it.0.combine(Operation::Coalesce, it.1));
                    narrow = self.narrow_alternatives(&left, &right);
                    may_be_whole = left.may_be_whole_with(&right);
                    coalesce(self.alternatives(left, right)?)
                }
            };
            self.scope.spend(term.field.footprint())?;
            stack.push(match (ratio, narrow) {
                _ if self.keys.contains(&term.steps) => Bound::Term(term),
                (ratio, _) if may_be_whole && is_float(&term.field.ty) => {
                    Bound::unsure(term, ratio)
                }
                (Some(ratio), _) if !may_be_whole => Bound::Decimal(term, ratio),
                (_, Some(narrow)) => Bound::Narrow(term, narrow),
                _ => Bound::Term(term),
            });
        }
        Ok(stack.pop().expect("a formula has a value"))
    }

    /// The exact values of two operands, unless both are integers and so need none. In a value for a float, a parameter
    /// that looks whole may not be.
    fn ratios(&self, left: &Bound, right: &Bound) -> Option<(Ratio, Ratio)> {
        let needs_them = self.for_float.is_some() || left.is_fractional() || right.is_fractional();
        needs_them.then(|| left.ratio().zip(right.ratio()))?
    }

    /// `a.b` is a table's column if there is one, and otherwise a column's field. If `a` is a table of an outer query,
    /// then SQL means that table, which a subquery cannot see.
    fn column(&self, name: &ColumnName) -> Result<Term, Error> {
        match (self.scope.column(name), name.table.clone()) {
            (Err(error), Some(column)) if !self.scope.is_enclosed_by(&column) => {
                let outer = self.column(&ColumnName {
                    table: None,
                    column,
                });
                field_of(outer.map_err(|_| error)?, &name.column)
            }
            (found, _) => Ok(self.read(found?)),
        }
    }

    pub(crate) fn read(&self, column: Column) -> Term {
        let (steps, mut field) = (vec![Step::Read(column)], self.scope.field(column).clone());
        if self.is_outer[column.side] {
            field.ty = optional(&field.ty);
        }
        Term {
            steps,
            field,
            is_named: true,
        }
    }

    /// Returns its place, and the column that it selects.
    fn subquery(&mut self, select: &Select, is_one_value: bool) -> Result<(u16, Field), Error> {
        let mut select = select.clone();
        if is_one_value {
            select.limit = Some(select.limit.unwrap_or(1).min(1));
        }
        // As in any subquery, ties go by the primary key, the same way as the last column.
        if let ([only], Some(_), false) = (
            &select.tables[..],
            select.limit,
            select.is_grouped() || select.is_distinct,
        ) {
            let (catalog, is_descending) = (
                self.scope.catalog,
                select.order.last().is_some_and(|it| it.is_descending),
            );
            let table = catalog
                .schema()
                .table(catalog.find_table(&only.table, self.scope.viewer)?);
            select.order.extend(table.key_columns().map(|it| {
                let (table, column) = (Some(only.name().to_owned()), it.name.clone());
                let term = sql::Term::Column(ColumnName { table, column });
                OrderBy {
                    term,
                    is_descending,
                }
            }));
        }
        let query = Query::new(&select, self.scope.nested())?;
        let [field] = query.columns() else {
            return Err(bad_query("a subquery selects one column"));
        };
        let found = (self.subqueries.len() as u16, field.clone());
        self.subqueries.push((select, query));
        Ok(found)
    }
}

/// The column of the result that a bare name or a number stands for.
pub(crate) fn item_named(term: &sql::Term, items: &[Term]) -> Option<Term> {
    match &term.formula()[..] {
        [
            Piece::Column(ColumnName {
                table: None,
                column,
            }),
        ] => (items
            .iter()
            .find(|it| it.is_named && it.field.name == *column))
        .cloned(),
        [Piece::Literal(Literal::Number(digits))] => items
            .get(digits.parse::<usize>().ok()?.checked_sub(1)?)
            .cloned(),
        _ => None,
    }
}

fn field_of(term: Term, name: &str) -> Result<Term, Error> {
    let Field { name: outer, ty } = &term.field;
    if let Type::Struct(fields) = without_option(ty)
        && let Some((place, field)) = (0..).zip(fields).find(|(_, it)| it.name == name)
    {
        let ty = if matches!(ty, Type::Option(_)) {
            optional(&field.ty)
        } else {
            field.ty.clone()
        };
        let term = term.then(None, Operation::Field(place), ty);
        return Ok(term.called(Some(name)));
    }
    Err(bad_query(format!(
        "`{outer}` is of type {ty}, which has no field `{name:.64}`"
    )))
}

/// PostgreSQL counts days where a number is added to a date, or one date is taken from another. Here those would be
/// microseconds.
fn check_dates(left: &Bound, operator: Arithmetic, right: &Bound) -> Result<(), Error> {
    let is_time = |it: &Bound| matches!(it, Bound::Term(it) if matches!(without_option(&it.field.ty), Type::Timestamp | Type::Duration));
    let counts_days = (left.is_date() && !is_time(right))
        || (right.is_date() && !is_time(left) && operator != Arithmetic::Subtract);
    match counts_days {
        true => Err(bad_query(
            "arithmetic counts microseconds, and not days; write that date as a TIMESTAMP",
        )),
        false => Ok(()),
    }
}

/// A driver that declares no types sends 50 and 50.0 alike.
fn unclear_division() -> Error {
    bad_query(
        "this division or remainder may be of integers or of floats, since a parameter has no type; cast it, as in `$1::float8` or `$1::bigint`",
    )
}

fn arithmetic(operator: Arithmetic, [left, right]: [Term; 2]) -> Result<Term, Error> {
    let ty = match [widest(&left)?, widest(&right)?] {
        [Type::I64, Type::I64] => Type::I64,
        _ => Type::F64,
    };
    Ok(left.then(Some(right), Operation::Arithmetic(operator), optional(&ty)))
}

fn coalesce([left, right]: [Term; 2]) -> Term {
    let ty = match widest(&left) {
        Ok(number) if without_option(&left.field.ty) != without_option(&right.field.ty) => number,
        _ => left.field.ty.clone(),
    };
    left.then(Some(right), Operation::Coalesce, optional(&ty))
}

fn total(aggregate: Aggregate, argument: Term) -> Result<Term, Error> {
    let ty = match aggregate.function {
        Function::Count => Type::U64,
        Function::Sum => optional(&widest(&argument)?),
        Function::Avg => widest(&argument).map(|_| optional(&Type::F64))?,
        Function::Min | Function::Max => {
            check_order(&argument.field).map(|()| optional(&argument.field.ty))?
        }
    };
    Ok(Term {
        field: Field::new(&aggregate.function.name(), ty.clone()),
        steps: vec![Step::Total(aggregate, Box::new(argument), ty)],
        is_named: true,
    })
}

/// The type that arithmetic on it gives. It fails unless that is a number.
fn widest(Term { field, .. }: &Term) -> Result<Type, Error> {
    match &field.ty {
        ty if is_float(ty) => Ok(Type::F64),
        ty if is_integer(ty) => Ok(Type::I64),
        ty => Err(bad_query(format!(
            "that needs a number, but `{}` is of type {ty}",
            field.name
        ))),
    }
}

pub(crate) fn is_integer(ty: &Type) -> bool {
    integer_range(without_option(ty)).is_some()
}

pub(crate) fn is_float(ty: &Type) -> bool {
    matches!(without_option(ty), Type::F32 | Type::F64)
}

pub(crate) fn optional(ty: &Type) -> Type {
    Type::Option(Box::new(without_option(ty).clone()))
}
