//! A condition, bound to columns and put in a normal form.
//!
//! There is no `NOT`: binding pushes it down into the comparisons. So SQL's third truth value can
//! be treated as false, and queries that differ only in spelling are equal.

use std::collections::BTreeMap;

use super::{Column, ColumnSet, Datum, RowRef, ValueSet};
use crate::sql::Comparison;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Filter {
    In(Column, ValueSet),
    Compare(Column, Comparison, Column),
    All(Vec<Filter>),
    Any(Vec<Filter>),
}

impl Filter {
    pub(crate) const ALWAYS: Self = Self::All(Vec::new());
    pub(crate) const NEVER: Self = Self::Any(Vec::new());

    pub(crate) fn constant(holds: bool) -> Self {
        if holds { Self::ALWAYS } else { Self::NEVER }
    }

    pub(crate) fn among(column: Column, values: ValueSet) -> Self {
        match values.is_empty() {
            true => Self::NEVER,
            false => Self::In(column, values),
        }
    }

    pub(crate) fn compare(left: Column, comparison: Comparison, right: Column) -> Self {
        match left <= right {
            true => Self::Compare(left, comparison, right),
            false => Self::Compare(right, comparison.mirrored(), left),
        }
    }

    pub(crate) fn all(parts: Vec<Self>) -> Self {
        let parts = parts.into_iter().flat_map(Self::into_conjuncts);
        Self::combine(parts, ValueSet::intersection, Self::All, Self::NEVER)
    }

    pub(crate) fn any(parts: Vec<Self>) -> Self {
        let parts = parts.into_iter().flat_map(|part| match part {
            Self::Any(alternatives) => alternatives,
            _ => vec![part],
        });
        Self::combine(parts, ValueSet::union, Self::Any, Self::ALWAYS)
    }

    /// Merges the tests on each column, and sorts. One `decisive` part stands for the whole.
    fn combine(
        parts: impl Iterator<Item = Self>,
        merge: fn(&[ValueSet]) -> ValueSet,
        node: fn(Vec<Self>) -> Self,
        decisive: Self,
    ) -> Self {
        let mut by_column = BTreeMap::<_, Vec<_>>::new();
        let mut kept = Vec::new();
        for part in parts {
            match part {
                Self::In(column, values) => by_column.entry(column).or_default().push(values),
                _ => kept.push(part),
            }
        }
        kept.extend(by_column.into_iter().map(|(column, sets)| match &sets[..] {
            [only] => Self::In(column, only.clone()),
            _ => Self::among(column, merge(&sets)),
        }));
        kept.sort_unstable();
        kept.dedup();

        match kept.len() {
            _ if kept.contains(&decisive) => decisive,
            1 => kept.remove(0),
            _ => node(kept),
        }
    }

    /// The filters that must all hold for this one to.
    pub(crate) fn into_conjuncts(self) -> Vec<Self> {
        match self {
            Self::All(parts) => parts,
            _ => vec![self],
        }
    }

    /// Tests a row of each table.
    pub(crate) fn holds(&self, rows: &[RowRef<'_>]) -> bool {
        self.evaluate(&|column| rows[column.side].datum(column.place))
    }

    /// Tests a row, when all of the filter's columns are in one table.
    #[inline]
    pub(crate) fn accepts(&self, row: RowRef<'_>) -> bool {
        self.evaluate(&|column| row.datum(column.place))
    }

    fn evaluate<'a>(&self, read: &impl Fn(Column) -> Datum<'a>) -> bool {
        match self {
            Self::In(column, values) => values.contains(&read(*column)),
            Self::Compare(left, comparison, right) => match (read(*left), read(*right)) {
                (Datum::Null, _) | (_, Datum::Null) => false,
                (left, right) => comparison.accepts(left.cmp(&right)),
            },
            Self::All(parts) => parts.iter().all(|part| part.evaluate(read)),
            Self::Any(parts) => parts.iter().any(|part| part.evaluate(read)),
        }
    }

    /// The columns of one table that it reads.
    pub(crate) fn columns(&self, side: usize) -> ColumnSet {
        let bit = |column: &Column| u64::from(column.side == side) << column.place;
        ColumnSet(match self {
            Self::In(column, _) => bit(column),
            Self::Compare(left, _, right) => bit(left) | bit(right),
            Self::All(parts) | Self::Any(parts) => {
                (parts.iter()).fold(0, |bits, part| bits | part.columns(side).0)
            }
        })
    }

    pub(crate) fn reads(&self, side: usize) -> bool {
        !self.columns(side).is_empty()
    }

    pub(crate) fn comparisons(&self) -> usize {
        match self {
            Self::In(..) | Self::Compare(..) => 1,
            Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::comparisons).sum(),
        }
    }

    /// The column and the number, if all that it asks is that they be equal.
    pub(crate) fn as_point(&self) -> Option<(u16, u128)> {
        let Self::In(column, values) = self else {
            return None;
        };
        match *values.only_value()? {
            Datum::Number(number) => Some((column.place, number)),
            _ => None,
        }
    }

    /// The two columns, in the order of their tables, if this is an equality that joins them.
    pub(crate) fn as_link(&self) -> Option<[Column; 2]> {
        match *self {
            Self::Compare(left, Comparison::Equal, right) if left.side != right.side => {
                Some([left, right])
            }
            _ => None,
        }
    }
}
