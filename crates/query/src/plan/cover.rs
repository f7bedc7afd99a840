//! What a table's rule means for planning, beside the tests that it adds.

use std::convert::Infallible;
use std::sync::Arc;

use reprise_types::{Table, Type};

use super::{Column, ColumnSet, Filter, without_option};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Cover {
    /// A quick test, on the first side, that only visible rows pass, and those that an exception hides.
    /// The store keeps a copy of each index for them.
    pub(crate) predicate: Option<Arc<Filter>>,
    /// The columns in which the rule hides a few values from each player, as `owner <> :caller` does.
    pub(crate) exceptions: ColumnSet,
    /// The others that it tests against what a subquery finds.
    pub(crate) found: ColumnSet,
}

impl Cover {
    /// Whether this conjunct of a rule is an exception.
    pub(crate) fn is_exception(&self, part: &Filter) -> bool {
        matches!(part.unmarked(), Filter::In(column, _) if self.exceptions.contains(column.place))
    }

    /// The index predicate, if all the rows that pass it pass this rule.
    pub(crate) fn predicate_for(&self, rule: &Filter) -> Option<&Arc<Filter>> {
        (self.predicate.as_ref()).filter(|_| !rule.rules().any(|it| self.is_exception(it)))
    }

    pub(crate) fn columns(&self) -> impl Iterator<Item = u16> {
        let partial = self.predicate.iter().flat_map(|it| it.columns(0).places());
        (partial.chain(self.exceptions.places())).chain(self.found.places())
    }

    /// The same once its columns have moved, unless one has gone.
    pub(crate) fn with_places(&self, moved: impl Fn(u16) -> Option<u16>) -> Option<Self> {
        let column = |it: Column| {
            moved(it.place)
                .map(|place| Column { place, ..it })
                .ok_or(())
        };
        let predicate = self.predicate.as_ref().map(|it| it.with_columns(column));
        Some(Self {
            predicate: predicate.transpose().ok()?.map(Arc::new),
            exceptions: self
                .exceptions
                .places()
                .map(&moved)
                .collect::<Option<_>>()?,
            found: self.found.places().map(&moved).collect::<Option<_>>()?,
        })
    }
}

impl Filter {
    /// The columns by which it finds one player's rows: identities, and those that it tests against a subquery.
    pub(super) fn personal_columns(&self, side: usize, table: &Table) -> ColumnSet {
        let is_identity =
            |&place: &u16| *without_option(&table.columns[usize::from(place)].ty) == Type::Identity;
        let identities = self.columns(side).places().filter(is_identity);
        let subqueries = self.subqueries().into_iter();
        let looked_up = subqueries.filter_map(|it| Some(it.subject.column()?.place));
        identities.chain(looked_up).collect()
    }

    /// A filter on the first side, as it would be on another.
    pub(crate) fn on_side(&self, side: usize) -> Self {
        let Ok(filter) = self.with_columns(|it| Ok::<_, Infallible>(Column { side, ..it }));
        filter
    }

    /// Its rules, and the viewer's own conditions.
    pub(crate) fn split_rules(&self) -> [Self; 2] {
        let (rules, own) = self.conjuncts().split_at(self.rules().count());
        [rules, own].map(|it| Self::all(it.to_vec()))
    }
}
