//! What a query returns: its columns' names and types, and where their values come from.

use reprise_types::{Error, Field, Type};

use super::total::{Total, sum_type};
use crate::bad_query;
use crate::plan::{Column, Scope, SortKey, is_comparable};
use crate::sql::{Item, OrderBy, Term};

#[derive(Debug)]
pub(super) struct Output {
    pub(super) fields: Vec<Field>,
    pub(super) projection: Projection,
}

#[derive(Debug)]
pub(super) enum Projection {
    /// A row for each match.
    Columns(Vec<Column>),
    /// One row for all the matches.
    Totals(Vec<Total>),
}

/// The list after `SELECT`, as far as it has been bound.
#[derive(Default)]
struct Selected {
    fields: Vec<Field>,
    columns: Vec<Column>,
    totals: Vec<Total>,
}

impl Output {
    pub(super) fn bind(items: &[Item], scope: &Scope<'_>) -> Result<Self, Error> {
        let mut selected = Selected::default();
        for item in items {
            match item {
                Item::Everything { table } => selected.add_all(table.as_deref(), scope)?,
                Item::One { term, alias } => selected.add(term, alias.as_deref(), scope)?,
            }
        }

        let Selected {
            fields,
            columns,
            totals,
        } = selected;
        let projection = match (columns.is_empty(), totals.is_empty()) {
            (_, true) => Projection::Columns(columns),
            (true, _) => Projection::Totals(totals),
            _ => {
                return Err(bad_query(
                    "COUNT and SUM cannot be selected beside plain columns",
                ));
            }
        };
        Ok(Self { fields, projection })
    }

    /// As in SQL, a bare name means a column of the result before a column of a table.
    pub(super) fn sort_key(&self, order: &OrderBy, scope: &Scope<'_>) -> Result<SortKey, Error> {
        let Projection::Columns(columns) = &self.projection else {
            return Err(bad_query(
                "COUNT and SUM give a single row; leave out ORDER BY",
            ));
        };
        let name = &order.column;
        let is_named = |field: &Field| name.table.is_none() && field.name == name.column;
        let column = match self.fields.iter().position(is_named) {
            Some(place) => columns[place],
            None => scope.column(name)?,
        };

        let Field { name, ty } = scope.field(column);
        if !is_comparable(ty) {
            return Err(bad_query(format!(
                "`{name}` is of type {ty}, which has no order"
            )));
        }
        Ok(SortKey {
            column,
            is_descending: order.is_descending,
        })
    }
}

impl Selected {
    fn add_all(&mut self, table: Option<&str>, scope: &Scope<'_>) -> Result<(), Error> {
        for side in scope.sides(table)? {
            for (place, field) in (0..).zip(&scope.sources[side].table.columns) {
                self.columns.push(Column { side, place });
                self.add_field(&field.name, field.ty.clone())?;
            }
        }
        Ok(())
    }

    fn add(&mut self, term: &Term, alias: Option<&str>, scope: &Scope<'_>) -> Result<(), Error> {
        let (name, ty) = match term {
            Term::Column(name) => {
                let column = scope.column(name)?;
                self.columns.push(column);
                (name.column.as_str(), scope.field(column).ty.clone())
            }
            Term::Count(name) => {
                let column = name.as_ref().map(|name| scope.column(name)).transpose()?;
                self.totals.push(column.map_or(Total::Rows, Total::Count));
                ("count", Type::U64)
            }
            Term::Sum(name) => {
                let column = scope.column(name)?;
                self.totals.push(Total::Sum(column));
                ("sum", sum_type(scope.field(column))?)
            }
        };
        self.add_field(alias.unwrap_or(name), ty)
    }

    /// Names must differ, or a row shown as a JSON object would lose a column.
    fn add_field(&mut self, name: &str, ty: Type) -> Result<(), Error> {
        if self.fields.iter().any(|field| field.name == name) {
            return Err(bad_query(format!(
                "two columns of the result are called `{name:.64}`; list them, and rename one with AS"
            )));
        }
        self.fields.push(Field::new(name, ty));
        Ok(())
    }
}
