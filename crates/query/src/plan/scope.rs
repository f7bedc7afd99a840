//! The tables that a query names, and the binding of its names and conditions to them.

use std::cell::RefCell;
use std::collections::BTreeMap;

use reprise_types::{Error, Field, Identity, Table, TableId, Type};

use super::literal::locate;
use super::{Column, ColumnSet, Cut, Datum, Filter, ValueSet, is_comparable, without_option};
use crate::bad_query;
use crate::sql::{ColumnName, Comparison, Condition, Literal, Operand};

/// One of a query's tables.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source<'a> {
    /// What the query calls it.
    pub(crate) name: &'a str,
    pub(crate) id: TableId,
    pub(crate) table: &'a Table,
    /// The identity columns that its visibility rule tests, if the viewer is under one.
    pub(crate) guarded: ColumnSet,
}

#[derive(Debug)]
pub(crate) struct Scope<'a> {
    pub(crate) sources: Vec<Source<'a>>,
    viewer: Identity,
    /// While a rule is bound, the only table that can be seen.
    ruled: Option<usize>,
    /// The type of the column that each parameter has met, by its place.
    pub(crate) parameters: RefCell<BTreeMap<usize, Type>>,
}

impl<'a> Scope<'a> {
    pub(crate) fn new(viewer: Identity) -> Self {
        Self {
            sources: Vec::new(),
            viewer,
            ruled: None,
            parameters: RefCell::default(),
        }
    }

    pub(crate) fn add(
        &mut self,
        name: &'a str,
        id: TableId,
        table: &'a Table,
    ) -> Result<(), Error> {
        if self.sources.iter().any(|source| source.name == name) {
            return Err(bad_query(format!(
                "two tables are called `{name:.64}`; rename one with AS"
            )));
        }
        let guarded = ColumnSet::default();
        self.sources.push(Source {
            name,
            id,
            table,
            guarded,
        });
        Ok(())
    }

    /// Binds the visibility rule of the table added last. No alias or other table of the query can
    /// change what the rule's names mean.
    pub(crate) fn bind_rule(&mut self, rule: &Condition) -> Result<Filter, Error> {
        let side = self.sources.len() - 1;
        let source = self.sources[side];
        let mut sources = self.sources.clone();
        sources[side].name = &source.table.name;
        let filter = Self {
            parameters: RefCell::default(),
            sources,
            viewer: self.viewer,
            ruled: Some(side),
        }
        .bind(rule)?;

        let is_identity = |&place: &u16| {
            *without_option(&self.field(Column { side, place }).ty) == Type::Identity
        };
        self.sources[side].guarded = filter.columns(side).places().filter(is_identity).collect();
        Ok(filter)
    }

    pub(crate) fn bind(&self, condition: &Condition) -> Result<Filter, Error> {
        self.bind_as(condition, true)
    }

    pub(crate) fn field(&self, column: Column) -> &'a Field {
        &self.sources[column.side].table.columns[usize::from(column.place)]
    }

    /// The tables that a name with this qualifier may be in.
    pub(crate) fn sides(&self, qualifier: Option<&str>) -> Result<Vec<usize>, Error> {
        let fits = |&side: &usize| {
            self.ruled.is_none_or(|ruled| ruled == side)
                && qualifier.is_none_or(|name| name == self.sources[side].name)
        };
        let sides: Vec<_> = (0..self.sources.len()).filter(fits).collect();
        match qualifier {
            Some(name) if sides.is_empty() => Err(unknown_qualifier(name)),
            _ => Ok(sides),
        }
    }

    pub(crate) fn column(&self, name: &ColumnName) -> Result<Column, Error> {
        let sides = self.sides(name.table.as_deref())?;
        let name = &name.column;
        let mut found = sides.iter().filter_map(|&side| {
            let place = self.sources[side].table.column_place(name)?;
            Some(Column { side, place })
        });
        match (found.next(), found.next()) {
            (Some(column), None) => Ok(column),
            (Some(column), Some(_)) => Err(bad_query(format!(
                "`{name}` is in more than one table; say which, as in `{:.64}.{name}`",
                self.sources[column.side].name
            ))),
            (None, _) => {
                let fields = sides
                    .iter()
                    .flat_map(|&side| &self.sources[side].table.columns);
                let names: Vec<_> = fields.map(|field| field.name.as_str()).collect();
                let names = names.join(", ");
                Err(bad_query(format!(
                    "there is no column `{name:.64}`; try one of: {names}"
                )))
            }
        }
    }

    /// The filter that holds where `condition` is `wanted`, rather than the opposite or unknown.
    fn bind_as(&self, condition: &Condition, wanted: bool) -> Result<Filter, Error> {
        match condition {
            Condition::Not(inner) => self.bind_as(inner, !wanted),
            Condition::And(parts) | Condition::Or(parts) => {
                let parts = parts.iter().map(|part| self.bind_as(part, wanted));
                let parts = parts.collect::<Result<_, _>>()?;
                Ok(match matches!(condition, Condition::And(_)) == wanted {
                    true => Filter::all(parts),
                    false => Filter::any(parts),
                })
            }
            Condition::Compare(left, comparison, right) => match wanted {
                true => self.bind_comparison(left, *comparison, right),
                false => self.bind_comparison(left, comparison.negated(), right),
            },
            Condition::In(subject, literals) => self.bind_list(subject, literals, wanted),
            Condition::IsNull(subject) => self.bind_null_test(subject, wanted),
        }
    }

    fn bind_comparison(
        &self,
        left: &Operand,
        comparison: Comparison,
        right: &Operand,
    ) -> Result<Filter, Error> {
        match (left, right) {
            (Operand::Column(left), Operand::Column(right)) => {
                self.compare_columns(self.column(left)?, comparison, self.column(right)?)
            }
            (Operand::Column(name), Operand::Literal(literal)) => {
                let column = self.column(name)?;
                let span = self.locate(literal, column)?;
                Ok(Filter::among(column, values_that_compare(comparison, span)))
            }
            (Operand::Literal(_), Operand::Column(_)) => {
                self.bind_comparison(right, comparison.mirrored(), left)
            }
            (Operand::Literal(left), Operand::Literal(right)) => {
                let ordering = match (left, right) {
                    (Literal::Bool(left), Literal::Bool(right)) => left.cmp(right),
                    (Literal::Caller, other) => self.viewer_against(other)?,
                    (other, Literal::Caller) => self.viewer_against(other)?.reverse(),
                    _ => return Err(needs_a_column(left)),
                };
                Ok(Filter::constant(comparison.accepts(ordering)))
            }
        }
    }

    fn locate(&self, literal: &Literal, column: Column) -> Result<[Cut; 2], Error> {
        let field = self.field(column);
        if let Literal::Parameter(place, None) = literal {
            (self.parameters.borrow_mut()).insert(*place, field.ty.clone());
        }
        locate(literal, field, self.viewer)
    }

    /// Lets a rule name someone, as in `:caller = 0x…`.
    fn viewer_against(&self, literal: &Literal) -> Result<std::cmp::Ordering, Error> {
        if let Literal::Parameter(..) = literal {
            return Err(needs_a_column(literal));
        }
        let [cut, _] = locate(literal, &Field::new(":caller", Type::Identity), self.viewer)?;
        Ok(Datum::Number(self.viewer.0).cmp(&cut.datum))
    }

    fn compare_columns(
        &self,
        left: Column,
        comparison: Comparison,
        right: Column,
    ) -> Result<Filter, Error> {
        let (one, other) = (self.field(left), self.field(right));
        if without_option(&one.ty) != without_option(&other.ty) || !is_comparable(&one.ty) {
            return Err(bad_query(format!(
                "`{}` ({}) cannot be compared with `{}` ({}); they must be of the same simple type",
                one.name, one.ty, other.name, other.ty
            )));
        }
        Ok(Filter::compare(left, comparison, right))
    }

    fn bind_list(
        &self,
        subject: &Operand,
        list: &[Literal],
        wanted: bool,
    ) -> Result<Filter, Error> {
        let column = self.subject(subject)?;
        let spans = list.iter().map(|literal| self.locate(literal, column));
        let values = ValueSet::of(spans.collect::<Result<Vec<_>, _>>()?);
        Ok(Filter::among(
            column,
            if wanted { values } else { values.complement() },
        ))
    }

    fn bind_null_test(&self, subject: &Operand, wanted: bool) -> Result<Filter, Error> {
        let column = self.subject(subject)?;
        Ok(match (&self.field(column).ty, wanted) {
            (Type::Option(_), true) => Filter::In(column, ValueSet::of([Cut::around(Datum::Null)])),
            (Type::Option(_), false) => Filter::In(column, ValueSet::of([[Cut::FIRST, Cut::LAST]])),
            _ => Filter::constant(!wanted),
        })
    }

    fn subject(&self, operand: &Operand) -> Result<Column, Error> {
        match operand {
            Operand::Column(name) => self.column(name),
            Operand::Literal(literal) => Err(needs_a_column(literal)),
        }
    }
}

fn values_that_compare(comparison: Comparison, [before, after]: [Cut; 2]) -> ValueSet {
    match comparison {
        Comparison::Equal => ValueSet::of([[before, after]]),
        Comparison::NotEqual => ValueSet::of([[Cut::FIRST, before], [after, Cut::LAST]]),
        Comparison::Less => ValueSet::of([[Cut::FIRST, before]]),
        Comparison::AtMost => ValueSet::of([[Cut::FIRST, after]]),
        Comparison::Greater => ValueSet::of([[after, Cut::LAST]]),
        Comparison::AtLeast => ValueSet::of([[before, Cut::LAST]]),
    }
}

fn needs_a_column(literal: &Literal) -> Error {
    bad_query(format!("{literal} is a constant; test a column instead"))
}

pub(crate) fn unknown_qualifier(name: &str) -> Error {
    bad_query(format!(
        "the query has no table called `{name:.64}`; a table with an alias goes by that alone"
    ))
}
