//! `ORDER BY`, and the `LIMIT` of a subquery or a live query.

use std::cmp::Ordering;

use reprise_types::{Error, Field, Type};

use super::{Column, Cut, Datum, Filter, RowRef, Scope, ValueSet, is_comparable};
use crate::bad_query;
use crate::limits::{MAX_FOUND_VALUES, SORTED_COLUMNS_PER_ROW_CHARGE};
use crate::sql::{ColumnName, Item, OrderBy, Select, Term};

/// One column of an `ORDER BY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SortKey {
    pub(crate) column: Column,
    pub(crate) is_descending: bool,
}

/// The first rows of one table, in an order that has no ties.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Top {
    /// It has every column of the primary key.
    pub(crate) order: Vec<SortKey>,
    pub(crate) limit: usize,
}

/// A place in a [`Top`]'s order, as a value for each of its columns. No row need be there.
pub(crate) type Edge = Box<[Datum<'static>]>;

impl SortKey {
    pub(crate) fn new(column: Column, field: &Field, is_descending: bool) -> Result<Self, Error> {
        check_order(field)?;
        Ok(Self {
            column,
            is_descending,
        })
    }

    /// Leaves out those that cannot break a tie, since their columns have come already.
    pub(crate) fn without_repeats(keys: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut order = Vec::<Self>::new();
        for key in keys {
            if order.iter().all(|earlier| earlier.column != key.column) {
                order.push(key);
            }
        }
        order
    }

    /// What sorting a row by these costs beyond reading it, in rows. A comparison steps to each from the row's start.
    pub(crate) fn charge(keys: &[Self]) -> usize {
        let steps = keys.iter().skip(1).map(|it| usize::from(it.column.place));
        steps.sum::<usize>() / SORTED_COLUMNS_PER_ROW_CHARGE
    }

    /// Compares two choices of a row from each table.
    pub(crate) fn compare(keys: &[Self], left: &[RowRef<'_>], right: &[RowRef<'_>]) -> Ordering {
        let mut orderings = keys.iter().map(|key| {
            let Column { side, place } = key.column;
            let ordering = left[side].datum(place).cmp(&right[side].datum(place));
            match key.is_descending {
                true => ordering.reverse(),
                false => ordering,
            }
        });
        orderings.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    }
}

pub(crate) fn check_order(Field { name, ty }: &Field) -> Result<(), Error> {
    match is_comparable(ty) {
        true => Ok(()),
        false => Err(bad_query(format!(
            "`{name}` is of type {ty}, which has no order"
        ))),
    }
}

impl Top {
    /// For a scope of one table. Ties go by the primary key, the same way as the last column, since
    /// that is the order of an index.
    pub(crate) fn bind(scope: &Scope<'_>, select: &Select, limit: usize) -> Result<Self, Error> {
        if scope.sources.len() > 1 {
            return Err(bad_query(
                "only the first rows of a single table can be kept; in place of the join, write \
                 `column IN (SELECT …)`",
            ));
        }
        if limit > MAX_FOUND_VALUES {
            return Err(bad_query(format!(
                "the LIMIT of a live query or a subquery is at most {MAX_FOUND_VALUES}"
            )));
        }
        let key = |order: &OrderBy| {
            let Term::Column(name) = &order.term else {
                return Err(bad_query("these rows can be ordered only by their columns"));
            };
            let column = scope.column(behind_alias(name, select))?;
            SortKey::new(column, scope.field(column), order.is_descending)
        };
        let given = select
            .order
            .iter()
            .map(key)
            .collect::<Result<Vec<_>, _>>()?;

        let is_descending = given.last().is_some_and(|key| key.is_descending);
        let primary_key = scope.sources[0].table.indexes.first();
        let primary_key = primary_key.ok_or_else(|| bad_query("events have no first rows"))?;
        let tie_break = primary_key.columns.iter().map(|&place| SortKey {
            column: Column { side: 0, place },
            is_descending,
        });

        let order = SortKey::without_repeats(given.into_iter().chain(tie_break));
        Ok(Self { order, limit })
    }

    /// Leaves only the first `count` rows, in order.
    pub(crate) fn keep_first(&self, count: usize, rows: &mut Vec<RowRef<'_>>) {
        let compare = |&left: &RowRef<'_>, &right: &RowRef<'_>| {
            SortKey::compare(&self.order, &[left], &[right])
        };
        if count < rows.len() {
            rows.select_nth_unstable_by(count, compare);
            rows.truncate(count);
        }
        rows.sort_unstable_by(compare);
    }

    /// A row's place in the order.
    pub(crate) fn edge_at(&self, row: RowRef<'_>) -> Edge {
        self.order
            .iter()
            .map(|key| row.datum(key.column.place).into_owned())
            .collect()
    }

    /// Holds for the row at `edge`, and for those that come before it. A short edge takes in all that tie with it.
    pub(crate) fn through(&self, edge: &Edge, fields: &[Field]) -> Filter {
        let (mut stretches, mut tied) = (Vec::new(), Vec::new());
        for (place, key) in self.order.iter().enumerate().take(edge.len()) {
            let [before, after] = Cut::around(edge[place].clone());
            let among = |span| Filter::among(key.column, ValueSet::of([span]));
            let has_edge = place + 1 == edge.len();
            let first = match fields[usize::from(key.column.place)].ty {
                Type::Option(_) => Cut::before(Datum::Null),
                _ => Cut::FIRST,
            };
            let earlier = match (key.is_descending, has_edge) {
                (true, true) => [before.clone(), Cut::LAST],
                (true, false) => [after.clone(), Cut::LAST],
                (false, true) => [first, after.clone()],
                (false, false) => [first, before.clone()],
            };
            stretches.push(Filter::all([&tied[..], &[among(earlier)]].concat()));
            tied.push(among([before, after]));
        }
        Filter::any(stretches)
    }
}

/// As in a one-off query, a bare name means a column of the result before a column of the table.
fn behind_alias<'a>(name: &'a ColumnName, select: &'a Select) -> &'a ColumnName {
    let renamed = select.items.iter().find_map(|item| match item {
        Item::One {
            term: Term::Column(column) | Term::Shifted(column, ..),
            alias: Some(alias),
        } if name.table.is_none() && *alias == name.column => Some(column),
        _ => None,
    });
    renamed.unwrap_or(name)
}
