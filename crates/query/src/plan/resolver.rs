//! Turning subqueries and limits into tests against constants, as the tables stand at one moment.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::Error;
use rustc_hash::FxHashMap;

use super::subquery::Found;
use super::{ColumnSet, Datum, Edge, Filter, RowRef, Selection, Subquery, Top, ValueSet};
use crate::Budget;
use crate::limits::TEXT_BYTES_PER_ROW_CHARGE;

/// The changes that have been made since some moment.
pub(crate) trait Undo<'a> {
    /// Turns the rows that a resolved selection has now into those that it had.
    fn undo(
        &self,
        selection: &Selection,
        rows: &mut Vec<RowRef<'a>>,
        budget: &mut Budget,
    ) -> Result<(), Error>;

    /// How many more rows it has now than it had.
    fn growth(&self, selection: &Selection, budget: &mut Budget) -> Result<i64, Error>;
}

/// What was read to resolve something. That stays right until one of these rows comes or goes, or
/// changes in one of these columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Dependency {
    pub(crate) rows: Selection,
    pub(crate) columns: ColumnSet,
}

pub(crate) struct Resolver<'a> {
    tables: &'a Tables,
    /// Set if the moment is earlier than that of the tables.
    undo: Option<Box<dyn Undo<'a> + 'a>>,
    /// What has been read, so that the members of a guild do not each read its list.
    known: FxHashMap<Selection, Reading<'a>>,
    /// Of all that has been resolved since they were last taken.
    pub(crate) dependencies: Vec<Dependency>,
}

struct Reading<'a> {
    /// It has the same rows, and no limit.
    resolved: Selection,
    rows: Vec<RowRef<'a>>,
    /// By column.
    found: BTreeMap<u16, Found>,
}

impl Dependency {
    /// The columns that matter to the rows that are first in some order, and to some of their values.
    pub(crate) fn columns_of(
        rows: &Selection,
        top: Option<&Top>,
        selected: ColumnSet,
    ) -> ColumnSet {
        let order = top
            .iter()
            .flat_map(|top| &top.order)
            .map(|key| key.column.place);
        rows.filter
            .columns(0)
            .places()
            .chain(order)
            .chain(selected.places())
            .collect()
    }
}

impl<'a> Resolver<'a> {
    pub(crate) fn new(tables: &'a Tables, undo: Option<Box<dyn Undo<'a> + 'a>>) -> Self {
        Self {
            tables,
            undo,
            known: FxHashMap::default(),
            dependencies: Vec::new(),
        }
    }

    pub(crate) fn filter(&mut self, filter: &Filter, budget: &mut Budget) -> Result<Filter, Error> {
        filter.replace(&mut |test| match test {
            Filter::Subquery(subquery) => self.subquery(subquery, budget),
            _ => Ok(test.clone()),
        })
    }

    pub(crate) fn selection(
        &mut self,
        selection: &Selection,
        budget: &mut Budget,
    ) -> Result<Selection, Error> {
        Ok(match selection.top {
            None => selection.with_filter(self.filter(&selection.filter, budget)?),
            Some(_) => (self.read(selection, ColumnSet::default(), budget)?.resolved).clone(),
        })
    }

    /// The rows of a selection that has a limit.
    pub(crate) fn limited_rows(
        &mut self,
        selection: &Selection,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        Ok(self
            .read(selection, ColumnSet::default(), budget)?
            .rows
            .clone())
    }

    pub(crate) fn tables(&self) -> &'a Tables {
        self.tables
    }

    /// Pays for a copy of the texts among what a subquery has found.
    pub(crate) fn pay_for_keeping<'v>(
        values: impl Iterator<Item = Datum<'v>>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let text_bytes: usize = values.map(|value| value.text_bytes()).sum();
        budget.spend_rows(text_bytes / TEXT_BYTES_PER_ROW_CHARGE)
    }

    /// The rows of a resolved selection.
    pub(crate) fn rows(
        &self,
        selection: &Selection,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        let rows = selection.read(self.tables, budget)?;
        self.undone(selection, rows, budget)
    }

    /// How many those are.
    pub(crate) fn count(
        &self,
        selection: &Selection,
        budget: &mut Budget,
    ) -> Result<Datum<'static>, Error> {
        let access = selection.access(self.tables.schema(), 0, &[]);
        let count = match selection.count(&access, self.tables, budget) {
            Some(count) => count?,
            None => (selection.read_up_to(usize::MAX, &access, self.tables, budget)?).len() as u64,
        };
        let growth = (self.undo.as_ref()).map_or(Ok(0), |it| it.growth(selection, budget))?;
        Ok(Datum::Number(count.wrapping_sub(growth as u64).into()))
    }

    /// Its rows, given those that it has in the tables.
    pub(crate) fn undone(
        &self,
        selection: &Selection,
        mut rows: Vec<RowRef<'a>>,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        if let Some(changes) = &self.undo {
            changes.undo(selection, &mut rows, budget)?;
        }
        Ok(rows)
    }

    fn subquery(&mut self, subquery: &Subquery, budget: &mut Budget) -> Result<Filter, Error> {
        let (schema, column) = (self.tables.schema(), subquery.column);
        if subquery.is_count() {
            let rows = self.selection(&subquery.rows, budget)?;
            let (values, has_null) = (ValueSet::list([self.count(&rows, budget)?]), false);
            let columns = rows.filter.columns(0);
            self.dependencies.push(Dependency { rows, columns });
            return subquery.answered(&Found { values, has_null }, schema, budget);
        }
        let Reading { rows, found, .. } =
            self.read(&subquery.rows, ColumnSet::default().with(column), budget)?;
        let values = rows.iter().map(|row| row.datum(column));
        if !found.contains_key(&column) {
            Self::pay_for_keeping(values.clone(), budget)?;
        }
        let found = found.entry(column).or_insert_with(|| Found {
            has_null: values.clone().any(|value| value == Datum::Null),
            values: ValueSet::list(values),
        });
        subquery.answered(found, schema, budget)
    }

    fn read(
        &mut self,
        selection: &Selection,
        selected: ColumnSet,
        budget: &mut Budget,
    ) -> Result<&mut Reading<'a>, Error> {
        let selection = Selection {
            top: selection.top.clone(),
            ..selection.with_filter(self.filter(&selection.filter, budget)?)
        };
        if !self.known.contains_key(&selection) {
            let (edge, rows) = match &selection.top {
                Some(top) => self.first_rows(&selection, top, budget)?,
                None => (None, self.rows(&selection, budget)?),
            };
            let reading = Reading {
                resolved: selection.through(edge.as_ref(), self.tables.schema()),
                rows,
                found: BTreeMap::new(),
            };
            self.known.insert(selection.clone(), reading);
        }

        let reading = self.known.get_mut(&selection).expect("it was just read");
        let rows = reading.resolved.clone();
        let columns = Dependency::columns_of(&rows, selection.top.as_ref(), selected);
        self.dependencies.push(Dependency { rows, columns });
        Ok(reading)
    }

    /// The first rows, and where they end if others come after them.
    ///
    /// The rows that were first at an earlier moment may since have been overtaken. So it takes the
    /// first rows of the present and undoes their changes, and takes more until there are enough.
    pub(crate) fn first_rows(
        &self,
        all: &Selection,
        top: &Top,
        budget: &mut Budget,
    ) -> Result<(Option<Edge>, Vec<RowRef<'a>>), Error> {
        if top.limit == 0 {
            return Ok((None, Vec::new()));
        }
        let mut count = top.limit;
        loop {
            let mut rows = all.read_first(count + 1, top, self.tables, budget)?;
            let has_more = rows.len() > count;
            rows.truncate(count);
            let edge = has_more.then(|| top.edge_at(rows[count - 1]));
            if self.undo.is_none() {
                return Ok((edge, rows));
            }
            let read = all.through(edge.as_ref(), self.tables.schema());

            let mut rows = self.undone(&read, rows, budget)?;
            if rows.len() > top.limit {
                top.keep_first(top.limit, &mut rows);
                return Ok((Some(top.edge_at(rows[top.limit - 1])), rows));
            }
            if rows.len() == top.limit || !has_more {
                return Ok((edge, rows));
            }
            count *= 2;
        }
    }
}
