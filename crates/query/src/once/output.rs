//! What a query returns: its columns' names and types, where their values come from, and its order.

use reprise_types::{Error, Field};

use super::groups::Groups;
use super::total::Total;
use crate::bad_query;
use crate::plan::{Column, Scope, SortKey, check_order};
use crate::sql::{Item, OrderBy, Select, Term};

#[derive(Debug)]
pub(super) struct Output {
    pub(super) fields: Vec<Field>,
    pub(super) projection: Projection,
    /// The order in which rows are best found.
    pub(super) order: Vec<SortKey>,
}

#[derive(Debug)]
pub(super) enum Projection {
    /// A row for each match.
    Columns(Vec<Column>),
    Groups(Groups),
}

/// The list after `SELECT`, bound.
#[derive(Default)]
pub(crate) struct Selected {
    pub(crate) fields: Vec<Field>,
    /// One for each field.
    pub(crate) totals: Vec<Total>,
}

impl Output {
    pub(super) fn bind(select: &Select, scope: &Scope<'_>) -> Result<Self, Error> {
        let selected = Selected::bind(&select.items, scope)?;
        let fields = selected.fields.clone();
        let (projection, order) = if select.is_grouped() {
            let groups = selected.into_groups(select, scope)?;
            let order = Vec::from_iter(groups.helpful_order());
            (Projection::Groups(groups), order)
        } else {
            let plain = |total: Total| total.as_plain().expect("the query has no totals");
            let key = |order: &OrderBy| {
                let column = plain(selected.sorted_by(&order.term, scope)?);
                SortKey::new(column, scope.field(column), order.is_descending)
            };
            let order = select
                .order
                .iter()
                .map(key)
                .collect::<Result<Vec<_>, _>>()?;
            let columns = selected.totals.into_iter().map(plain).collect();
            (
                Projection::Columns(columns),
                SortKey::without_repeats(order),
            )
        };
        Ok(Self {
            fields,
            projection,
            order,
        })
    }
}

impl Selected {
    pub(crate) fn bind(items: &[Item], scope: &Scope<'_>) -> Result<Self, Error> {
        let mut selected = Self::default();
        for item in items {
            match item {
                Item::Everything { table } => selected.add_all(table.as_deref(), scope)?,
                Item::One { term, alias } => {
                    selected.add(Total::bind(term, scope)?, alias.as_deref(), scope)?;
                }
            }
        }
        Ok(selected)
    }

    fn add_all(&mut self, table: Option<&str>, scope: &Scope<'_>) -> Result<(), Error> {
        for side in scope.sides(table)? {
            for place in 0..scope.sources[side].table.columns.len() as u16 {
                self.add(Total::Plain(Column { side, place }), None, scope)?;
            }
        }
        Ok(())
    }

    /// Names must differ, or a row shown as a JSON object would lose a column.
    fn add(&mut self, total: Total, alias: Option<&str>, scope: &Scope<'_>) -> Result<(), Error> {
        let field = total.field(scope)?;
        let name = alias.unwrap_or(&field.name);
        if self.fields.iter().any(|field| field.name == name) {
            return Err(bad_query(format!(
                "two columns of the result are called `{name:.64}`; list them, and rename one with AS"
            )));
        }
        scope.spend(name.len() + field.ty.footprint())?;
        self.fields.push(Field::new(name, field.ty));
        self.totals.push(total);
        Ok(())
    }

    /// As in SQL, a bare name means a column of the result before a column of a table.
    fn sorted_by(&self, term: &Term, scope: &Scope<'_>) -> Result<Total, Error> {
        let is_named = |field: &Field| matches!(term, Term::Column(name) if name.table.is_none() && name.column == field.name);
        match self.fields.iter().position(is_named) {
            Some(place) => Ok(self.totals[place]),
            None => Total::bind(term, scope),
        }
    }

    fn into_groups(self, select: &Select, scope: &Scope<'_>) -> Result<Groups, Error> {
        let mut groups = Groups {
            selected: self.totals.len(),
            totals: self.totals.clone(),
            fields: self.fields.clone(),
            ..Groups::default()
        };
        for term in &select.groups {
            let column = Total::bind(term, scope)?.as_plain();
            let column = column.ok_or_else(|| bad_query("a total cannot be in GROUP BY"))?;
            check_order(scope.field(column))?;
            if !groups.keys.contains(&column) {
                groups.keys.push(column);
            }
        }
        for order in &select.order {
            let total = self.sorted_by(&order.term, scope)?;
            let known = groups.totals.iter().position(|it| *it == total);
            let place = known.unwrap_or(groups.totals.len());
            if known.is_none() {
                groups.totals.push(total);
                let field = total.field(scope)?;
                scope.spend(field.ty.footprint())?;
                groups.fields.push(field);
            }
            let (field, place) = (&groups.fields[place], place as u16);
            let key = SortKey::new(Column { side: 0, place }, field, order.is_descending)?;
            groups.order.push(key);
        }
        groups.order = SortKey::without_repeats(groups.order);

        let mut plain = groups.totals.iter().filter_map(|total| total.as_plain());
        match plain.find(|column| !groups.keys.contains(column)) {
            Some(column) => Err(bad_query(format!(
                "`{}` may differ among the rows that are added up; put it in GROUP BY",
                scope.field(column).name
            ))),
            None => Ok(groups),
        }
    }
}
