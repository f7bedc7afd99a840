//! Gives formulas and conditions their types, and turns them into operations on whole values.
//!
//! Reports and writes both use this. Players have none of it: an error such as a division by zero could tell
//! them about a row.

mod conditions;
mod constants;

use reprise_types::write::{Arithmetic, Operation};
use reprise_types::{Error, Field, Type};

use crate::limits::MAX_JOINED_TABLES;
use crate::plan::{Column, Scope, check_order, integer_range, without_option};
use crate::sql::{Aggregate, ColumnName, Function, Literal, OrderBy, Piece, Select};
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
}

/// A constant has no type until it meets something that has one.
#[derive(Clone)]
enum Bound {
    Literal(Literal),
    Term(Term),
}

pub(crate) struct Binder<'a> {
    pub(crate) scope: Scope<'a>,
    /// Whether each table follows `LEFT JOIN`, so that its columns may be null.
    pub(crate) is_outer: [bool; MAX_JOINED_TABLES],
    /// Operations name these by their places.
    pub(crate) subqueries: Vec<(Select, Query)>,
}

impl Term {
    fn constant(operation: Operation, ty: Type) -> Self {
        Self {
            steps: vec![Step::Apply(operation)],
            field: Field::new("value", ty),
        }
    }

    /// Applies an operation to this and any second operand.
    fn then(mut self, second: Option<Self>, operation: Operation, ty: Type) -> Self {
        self.steps
            .extend(second.into_iter().flat_map(|it| it.steps));
        self.steps.push(Step::Apply(operation));
        self.field = Field::new("value", ty);
        self
    }
}

impl<'a> Binder<'a> {
    pub(crate) fn new(scope: Scope<'a>) -> Self {
        Self {
            scope,
            is_outer: Default::default(),
            subqueries: Vec::new(),
        }
    }

    pub(crate) fn term(&mut self, formula: &[Piece]) -> Result<Term, Error> {
        let bound = self.bound(formula)?;
        self.settle(bound, None)
    }

    fn bound(&mut self, formula: &[Piece]) -> Result<Bound, Error> {
        let mut stack = Vec::new();
        for piece in formula {
            let mut pop = || stack.pop().expect("operands come before their operator");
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
                    let right = pop();
                    arithmetic(*operator, self.operands(pop(), right)?)?
                }
                Piece::Coalesce => {
                    let right = pop();
                    coalesce(self.alike(pop(), right)?)
                }
            };
            self.scope.spend(term.field.footprint())?;
            stack.push(Bound::Term(term));
        }
        Ok(stack.pop().expect("a formula has a value"))
    }

    /// `a.b` is a table's column if there is one, and otherwise a column's field.
    fn column(&self, name: &ColumnName) -> Result<Term, Error> {
        match (self.scope.column(name), name.table.clone()) {
            (Err(error), Some(column)) => {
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
        Term { steps, field }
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
        ] => items.iter().find(|it| it.field.name == *column).cloned(),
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
        let mut term = term.then(None, Operation::Field(place), ty);
        name.clone_into(&mut term.field.name);
        return Ok(term);
    }
    Err(bad_query(format!(
        "`{outer}` is of type {ty}, which has no field `{name:.64}`"
    )))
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
        field: Field::new(
            &format!("{:?}", aggregate.function).to_lowercase(),
            ty.clone(),
        ),
        steps: vec![Step::Total(aggregate, Box::new(argument), ty)],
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
