//! What a table's rule means for planning, beside the tests that it adds.

use std::convert::Infallible;
use std::sync::Arc;

use reprise_types::{Table, Type};

use super::{Column, ColumnSet, Filter, without_option};
use crate::limits::{MAX_EXTRA_INDEX_COLUMNS, MAX_PERSONAL_COLUMNS};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Cover {
    /// A quick test, on the first side, that only visible rows pass, and those that an exception hides.
    /// The store keeps a copy of each index for them.
    pub(crate) sieve: Option<Arc<Filter>>,
    /// Whether the sieve takes longer on a longer row.
    pub(crate) is_slow: bool,
    /// The columns in which the rule hides a few values from each player, as `owner <> :caller` does.
    pub(crate) exceptions: ColumnSet,
    /// The others that it tests against what a subquery finds.
    pub(crate) found: ColumnSet,
    /// All in which it tests for something that differs between players.
    pub(crate) personal: ColumnSet,
    /// One of those, if it shows only its lowest values, as `level <= (SELECT …)` does.
    pub(crate) level: Option<u16>,
}

impl Cover {
    /// Whether this conjunct of a rule is an exception.
    pub(crate) fn is_exception(&self, part: &Filter) -> bool {
        matches!(part.unmarked(), Filter::In(column, _) if self.exceptions.contains(column.place))
    }

    /// The sieve, if all the rows that pass it pass this rule.
    pub(crate) fn sieve_for(&self, rule: &Filter) -> Option<&Arc<Filter>> {
        (self.sieve.as_ref()).filter(|_| !rule.rules().any(|it| self.is_exception(it)))
    }

    /// The columns of the indexes that the rule needs, and the table lacks: one that starts with each personal
    /// column, and each of the table's own with a level in front. No text is in any, since it may be too long.
    pub(crate) fn extra_indexes(&self, table: &Table) -> Vec<Vec<u16>> {
        let is_short = |&place: &u16| {
            let ty = without_option(&table.columns[usize::from(place)].ty);
            ty.is_indexable() && !matches!(ty, Type::String | Type::Bytes)
        };
        let by_level = self.level.into_iter().flat_map(|level| {
            table.indexes.iter().map(move |index| {
                let others = index.columns.iter().copied().filter(|&it| it != level);
                let columns = [level].into_iter().chain(others).take_while(is_short);
                Vec::from_iter(columns.take(MAX_EXTRA_INDEX_COLUMNS))
            })
        });
        let personal = self.personal.places().filter(is_short);
        let mut extra: Vec<Vec<u16>> = Vec::new();
        for wanted in by_level.chain(personal.take(MAX_PERSONAL_COLUMNS).map(|it| vec![it])) {
            let mut known = table.indexes.iter().map(|it| &it.columns).chain(&extra);
            if !table.indexes.is_empty() && !known.any(|it| it.starts_with(&wanted)) {
                extra.push(wanted);
            }
        }
        extra
    }

    pub(crate) fn columns(&self) -> impl Iterator<Item = u16> {
        let sieved = self.sieve.iter().flat_map(|it| it.columns(0).places());
        sieved.chain(self.personal.places())
    }

    /// The same once its columns have moved, unless one has gone.
    pub(crate) fn with_places(&self, moved: impl Fn(u16) -> Option<u16>) -> Option<Self> {
        let column = |it: Column| {
            moved(it.place)
                .map(|place| Column { place, ..it })
                .ok_or(())
        };
        let sieve = self.sieve.as_ref().map(|it| it.with_columns(column));
        Some(Self {
            sieve: sieve.transpose().ok()?.map(Arc::new),
            exceptions: self
                .exceptions
                .places()
                .map(&moved)
                .collect::<Option<_>>()?,
            found: self.found.places().map(&moved).collect::<Option<_>>()?,
            personal: self.personal.places().map(&moved).collect::<Option<_>>()?,
            level: self.level.and_then(&moved),
            is_slow: self.is_slow,
        })
    }
}

impl Filter {
    /// A filter on the first side, as it would be on another.
    pub(crate) fn on_side(&self, side: usize) -> Self {
        let Ok(filter) = self.with_columns(|it| Ok::<_, Infallible>(Column { side, ..it }));
        filter
    }

    /// For a rule: a column on which it puts a subquery's ceiling, and which it tests in no other way.
    pub(super) fn level(&self) -> Option<u16> {
        let is_tested_once = |place| {
            let tests = self.conjuncts().iter();
            tests.filter(|it| it.columns(0).contains(place)).count() == 1
        };
        self.conjuncts().iter().find_map(|part| match part {
            Self::Subquery(it) => Some(it.capped_column()?.place).filter(|&it| is_tested_once(it)),
            _ => None,
        })
    }

    /// One that has the same rows among those that fail a sieve, and none that a rule shows only for passing it.
    pub(crate) fn beyond(&self, sieve: &Self, side: usize) -> Self {
        let shown = match sieve.on_side(side) {
            Self::Any(parts) => parts,
            only => vec![only],
        };
        self.replace_rules(|rule| match rule {
            Self::Any(parts) => {
                Self::any((parts.iter().filter(|it| !shown.contains(it)).cloned()).collect())
            }
            _ => rule.clone(),
        })
    }

    /// Its rules, and the viewer's own conditions.
    pub(crate) fn split_rules(&self) -> [Self; 2] {
        let (rules, own) = self.conjuncts().split_at(self.rules().count());
        [rules, own].map(|it| Self::all(it.to_vec()))
    }
}
