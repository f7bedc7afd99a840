//! The tables and columns that a query's text and its tables' rules name.
//!
//! A plan leaves out whatever cannot matter under its schema, such as the second table of a join whose condition is
//! plainly false. Under the next schema that may matter, so a publish is judged by these and not by the plan.

use reprise_types::TableId;
use smallvec::SmallVec;

use super::{ColumnSet, Selection};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Names {
    /// In the order of their ids.
    tables: SmallVec<[(TableId, ColumnSet); 2]>,
}

impl Names {
    /// Adds a table, and perhaps some of its columns.
    pub(crate) fn add(&mut self, table: TableId, columns: ColumnSet) {
        match self.tables.binary_search_by_key(&table, |it| it.0) {
            Ok(place) => self.tables[place].1 = self.tables[place].1.union(columns),
            Err(place) => self.tables.insert(place, (table, columns)),
        }
    }

    pub(crate) fn add_column(&mut self, table: TableId, place: u16) {
        self.add(table, ColumnSet::default().with(place));
    }

    /// Adds all that one side of a plan reads, with its subqueries.
    pub(crate) fn add_selection(&mut self, rows: &Selection, side: usize) {
        let order = rows.top.iter().flat_map(|it| &it.order);
        let tested = rows.filter.columns(side);
        self.add(
            rows.table,
            order.fold(tested, |all, key| all.with(key.column.place)),
        );
        if rows.filter.has_subqueries() {
            for subquery in rows.filter.subqueries() {
                self.add_selection(&subquery.rows, 0);
                self.add_column(subquery.rows.table, subquery.column);
            }
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (TableId, ColumnSet)> {
        self.tables.iter().copied()
    }

    pub(crate) fn is_within(&self, other: &Self) -> bool {
        let is_there = |(table, columns): (TableId, ColumnSet)| {
            (other.iter()).any(|it| it.0 == table && it.1.union(columns) == it.1)
        };
        self.iter().all(is_there)
    }
}
