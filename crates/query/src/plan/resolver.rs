//! Turning subqueries and limits into tests against constants, as the tables stand at one moment.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::{Error, ErrorCode};
use rustc_hash::FxHashMap;

use super::subquery::Found;
use super::{ColumnSet, Datum, Filter, RowRef, Selection, Subquery, Top, ValueSet};
use crate::Budget;
use crate::limits::{
    BYTES_PER_ROW_CHARGE, MAX_FOUND_VALUES, ROWS_PER_JOINED_VALUE, TEXT_BYTES_PER_ROW_CHARGE,
    VALUES_PER_ROW_CHARGE,
};

pub(crate) const FINDS_TOO_MUCH: &str =
    "a subquery, in the query or in a visibility rule, finds more than";

/// The changes that have been made since some moment.
pub(crate) trait Undo<'a> {
    /// Turns the rows that a resolved selection has now into those that it had.
    fn undo(
        &self,
        selection: &Selection,
        rows: &mut Vec<RowRef<'a>>,
        budget: &mut Budget,
    ) -> Result<(), Error>;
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
    pub(crate) fn limited_rows(&mut self, selection: &Selection, budget: &mut Budget) -> Result<Vec<RowRef<'a>>, Error> {
        Ok(self.read(selection, ColumnSet::default(), budget)?.rows.clone())
    }

    /// Resolves only the subqueries that are inside others.
    pub(crate) fn inner(
        &mut self,
        selection: &Selection,
        budget: &mut Budget,
    ) -> Result<Selection, Error> {
        let filter = selection.filter.replace(&mut |test| match test {
            Filter::Subquery(outer) => {
                let mut outer = Subquery::clone(outer);
                outer.rows.filter = self.filter(&outer.rows.filter, budget)?;
                Ok::<_, Error>(Filter::Subquery(outer.into()))
            }
            _ => Ok(test.clone()),
        })?;
        let top = selection.top.clone();
        Ok(Selection {
            top,
            ..selection.with_filter(filter)
        })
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

    fn undone(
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
        let (table, column) = (subquery.rows.table, subquery.column);
        let ty = &self.tables.schema().table(table).columns[usize::from(column)].ty;
        let Reading { rows, found, .. } =
            self.read(&subquery.rows, ColumnSet::default().with(column), budget)?;
        let values = rows.iter().map(|row| row.datum(column));
        if !found.contains_key(&column) {
            let text_bytes: usize = values.clone().map(|value| value.text_bytes()).sum();
            budget.spend_rows(text_bytes / TEXT_BYTES_PER_ROW_CHARGE)?;
        }
        let found = found.entry(column).or_insert_with(|| Found {
            has_null: values.clone().any(|value| value == Datum::Null),
            values: ValueSet::list(values),
        });
        if found.values.spans().len() > MAX_FOUND_VALUES && !subquery.is_join {
            return Err(ErrorCode::QueryTooCostly
                .because(format!("{FINDS_TOO_MUCH} {MAX_FOUND_VALUES} values")));
        }
        let beyond = found.values.spans().len().saturating_sub(MAX_FOUND_VALUES);
        budget.spend_rows(beyond * ROWS_PER_JOINED_VALUE)?;
        budget.spend_rows(found.values.spans().len() / VALUES_PER_ROW_CHARGE)?;
        budget.spend_rows(found.values.text_bytes() / BYTES_PER_ROW_CHARGE)?;
        Ok(subquery.given(found, ty))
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
            let (resolved, rows) = match &selection.top {
                Some(top) => self.first_rows(&selection, top, budget)?,
                None => (selection.clone(), self.rows(&selection, budget)?),
            };
            let found = BTreeMap::new();
            let reading = Reading {
                resolved,
                rows,
                found,
            };
            self.known.insert(selection.clone(), reading);
        }

        let reading = self.known.get_mut(&selection).expect("it was just read");
        let order = selection.top.iter().flat_map(|top| &top.order);
        let tested = reading.resolved.filter.columns(0).places();
        let columns = tested.chain(order.map(|key| key.column.place));
        self.dependencies.push(Dependency {
            rows: reading.resolved.clone(),
            columns: columns.chain(selected.places()).collect(),
        });
        Ok(reading)
    }

    /// The first rows, and a selection that has just those.
    ///
    /// The rows that were first at an earlier moment may since have been overtaken. So it takes the
    /// first rows of the present and undoes their changes, and takes more until there are enough.
    fn first_rows(
        &self,
        all: &Selection,
        top: &Top,
        budget: &mut Budget,
    ) -> Result<(Selection, Vec<RowRef<'a>>), Error> {
        let through =
            |last| all.with_filter(Filter::all(vec![all.filter.clone(), top.through(last)]));
        if top.limit == 0 {
            return Ok((all.with_filter(Filter::NEVER), Vec::new()));
        }
        let mut count = top.limit;
        loop {
            let mut rows = all.read_first(count + 1, top, self.tables, budget)?;
            let has_more = rows.len() > count;
            rows.truncate(count);
            let read = match has_more {
                true => through(rows[count - 1]),
                false => all.with_filter(all.filter.clone()),
            };

            let mut rows = self.undone(&read, rows, budget)?;
            if rows.len() > top.limit {
                top.keep_first(top.limit, &mut rows);
                return Ok((through(rows[top.limit - 1]), rows));
            }
            if rows.len() == top.limit || !has_more {
                return Ok((read, rows));
            }
            count *= 2;
        }
    }
}
