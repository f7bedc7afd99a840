//! A condition, bound to columns and put in a normal form.
//!
//! There is no `NOT`: binding pushes it down into the comparisons. So SQL's third truth value can
//! be treated as false, and queries that differ only in spelling are equal.

use std::borrow::Cow;
use std::convert::Infallible;
use std::sync::Arc;

use reprise_types::{Table, Type};
use smallvec::SmallVec;

use super::{Column, ColumnSet, Cut, Datum, Pattern, Subquery, ValueSet};
use crate::limits::{COMPARISONS_PER_PATTERN, PATTERN_PLAN_BYTES};
use crate::sql::Comparison;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Filter {
    /// One of the things that a visibility rule asks. It is only ever a conjunct of a whole filter, and
    /// sorts before the viewer's own conditions, so none of those is tried on a hidden row.
    Rule(Box<Filter>),
    In(Column, ValueSet),
    Compare(Column, Comparison, Column),
    /// With the flag off, `NOT LIKE`.
    Like(Column, Pattern, bool),
    /// A [`Resolver`](super::Resolver) replaces this before any row is tested.
    Subquery(Arc<Subquery>),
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

    /// Marks a filter as a visibility rule.
    pub(crate) fn into_rule(self) -> Self {
        match &self {
            Self::In(_, values) if !values.is_empty() => Self::Rule(Box::new(self)),
            _ => Self::all(vec![Self::Rule(Box::new(self))]),
        }
    }

    pub(crate) fn all(mut parts: Vec<Self>) -> Self {
        let merge = |parts: Vec<Self>| {
            let parts = match parts.iter().any(|it| matches!(it, Self::All(_))) {
                true => parts.into_iter().flat_map(Self::into_conjuncts).collect(),
                false => parts,
            };
            Self::combine(parts, ValueSet::intersection, Self::All, Self::NEVER)
        };
        if parts.iter().all(|part| part.rules().next().is_none()) {
            return merge(parts);
        }
        parts = parts.into_iter().flat_map(Self::into_conjuncts).collect();
        let rules = parts.extract_if(.., |part| matches!(part, Self::Rule(_)));
        let rules = merge(rules.map(|rule| rule.unmarked().clone()).collect());
        if rules == Self::NEVER {
            return Self::NEVER;
        }
        let (rules, mut parts) = (rules.into_conjuncts(), merge(parts).into_conjuncts());
        parts.retain(|part| !rules.contains(part));
        parts.extend(rules.into_iter().map(|rule| Self::Rule(Box::new(rule))));
        merge(parts)
    }

    pub(crate) fn any(parts: Vec<Self>) -> Self {
        let parts = parts.into_iter().flat_map(|part| match part {
            Self::Any(alternatives) => alternatives,
            _ => vec![part],
        });
        Self::combine(parts.collect(), ValueSet::union, Self::Any, Self::ALWAYS)
    }

    /// Merges the tests on each column, and sorts. One `decisive` part stands for the whole.
    fn combine(
        mut kept: Vec<Self>,
        merge: fn(&[ValueSet]) -> ValueSet,
        node: fn(Vec<Self>) -> Self,
        decisive: Self,
    ) -> Self {
        kept.sort_unstable();
        let share_a_column = |left: &Self, right: &Self| matches!((left, right), (Self::In(left, _), Self::In(right, _)) if left == right);
        if kept.windows(2).any(|it| share_a_column(&it[0], &it[1])) {
            let merged = |run: &[Self]| match run {
                [Self::In(column, _), _, ..] => {
                    let sets = run.iter().filter_map(|it| match it {
                        Self::In(_, values) => Some(values.clone()),
                        _ => None,
                    });
                    Self::among(*column, merge(&SmallVec::<[_; 4]>::from_iter(sets)))
                }
                _ => run[0].clone(),
            };
            kept = kept.chunk_by(share_a_column).map(merged).collect();
            kept.sort_unstable();
        }
        kept.dedup();

        match kept.len() {
            _ if kept.contains(&decisive) => decisive,
            1 => kept.remove(0),
            _ => node(kept),
        }
    }

    /// For those of a filter that is in normal form, perhaps with other values.
    pub(super) fn of_conjuncts(parts: Vec<Self>) -> Self {
        <[Self; 1]>::try_from(parts).map_or_else(Self::All, |[only]| only)
    }

    /// The filters that must all hold for this one to.
    pub(crate) fn into_conjuncts(self) -> Vec<Self> {
        match self {
            Self::All(parts) => parts,
            _ => vec![self],
        }
    }

    pub(crate) fn conjuncts(&self) -> &[Self] {
        match self {
            Self::All(parts) => parts,
            _ => std::slice::from_ref(self),
        }
    }

    /// Those of its conjuncts that come from visibility rules.
    pub(crate) fn rules(&self) -> impl Iterator<Item = &Self> {
        (self.conjuncts().iter()).take_while(|part| matches!(part, Self::Rule(_)))
    }

    /// Whether it has both a rule and conditions of the viewer's own.
    pub(crate) fn has_rule_and_more(&self) -> bool {
        (1..self.conjuncts().len()).contains(&self.rules().count())
    }

    /// What a conjunct asks, whoever asks it.
    pub(crate) fn unmarked(&self) -> &Self {
        match self {
            Self::Rule(rule) => rule,
            _ => self,
        }
    }

    /// The same test, with its rules merged into the rest.
    pub(crate) fn merged(&self) -> Cow<'_, Self> {
        let parts = self.conjuncts().iter().map(|part| part.unmarked().clone());
        match self.rules().next() {
            Some(_) => Cow::Owned(Self::all(parts.collect())),
            None => Cow::Borrowed(self),
        }
    }

    /// Puts another filter in place of each of its rules.
    pub(crate) fn replace_rules(&self, replace: impl Fn(&Self) -> Self) -> Self {
        let part = |part: &Self| match part {
            Self::Rule(rule) => replace(rule).into_rule(),
            _ => part.clone(),
        };
        Self::all(self.conjuncts().iter().map(part).collect())
    }

    /// Puts another filter in place of each test.
    pub(crate) fn replace<E>(
        &self,
        replace: &mut impl FnMut(&Self) -> Result<Self, E>,
    ) -> Result<Self, E> {
        let mut each = |parts: &[Self]| -> Result<_, E> {
            parts.iter().map(|part| part.replace(replace)).collect()
        };
        match self {
            Self::All(parts) => each(parts).map(Self::all),
            Self::Any(parts) => each(parts).map(Self::any),
            Self::Rule(rule) => rule.replace(replace).map(Self::into_rule),
            test => replace(test),
        }
    }

    /// The same tests of other columns. Those that subqueries read are left alone.
    pub(crate) fn with_columns<E>(
        &self,
        moved: impl Fn(Column) -> Result<Column, E>,
    ) -> Result<Self, E> {
        self.replace(&mut |test| {
            Ok(match test {
                Self::In(column, values) => Self::In(moved(*column)?, values.clone()),
                Self::Compare(left, comparison, right) => {
                    Self::compare(moved(*left)?, *comparison, moved(*right)?)
                }
                Self::Like(column, pattern, wanted) => {
                    Self::Like(moved(*column)?, pattern.clone(), *wanted)
                }
                Self::Subquery(subquery) => {
                    let mut subquery = Subquery::clone(subquery);
                    if let Some(column) = subquery.subject.column() {
                        subquery.subject = super::Subject::Column(moved(column)?);
                    }
                    Self::Subquery(Arc::new(subquery))
                }
                Self::Rule(_) | Self::All(_) | Self::Any(_) => unreachable!("it is not a test"),
            })
        })
    }

    /// A filter on one table, as it would be if that were the query's first.
    pub(crate) fn on_first_side(&self) -> Self {
        self.on_side(0)
    }

    /// A filter of the kind that it will come to once its subqueries are resolved.
    pub(crate) fn example(&self, does_caller_pass: bool) -> Self {
        let Ok(example) = self.replace(&mut |test| match test {
            Self::Subquery(subquery) => Ok::<_, Infallible>(subquery.example(does_caller_pass)),
            _ => Ok(test.clone()),
        });
        example
    }

    /// The same without its tests that are `NOT IN` a subquery.
    pub(crate) fn without_vetoes(&self) -> Self {
        let Ok(wider) = self.replace(&mut |test| match test {
            Self::Subquery(subquery) if subquery.is_veto() => Ok::<_, Infallible>(Self::ALWAYS),
            _ => Ok(test.clone()),
        });
        wider
    }

    /// The same without the tests that rule out only some listed values, as `<>` and `NOT IN` do.
    pub(crate) fn without_exclusions(&self) -> Self {
        let Ok(wider) = self.replace(&mut |test| match test {
            Self::In(_, values) if values.closed_ends() == 0 && values.complement().is_list() => {
                Ok::<_, Infallible>(Self::ALWAYS)
            }
            _ => Ok(test.clone()),
        });
        wider
    }

    /// Its subqueries, without those inside them.
    pub(crate) fn subqueries(&self) -> Vec<&Subquery> {
        match self {
            Self::Subquery(subquery) => vec![subquery],
            Self::Rule(rule) => rule.subqueries(),
            Self::All(parts) | Self::Any(parts) => {
                parts.iter().flat_map(Self::subqueries).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The same, with its subqueries [hollow](Subquery::hollow). They keep their places, and none is merged with another.
    pub(crate) fn hollow(&self) -> Self {
        let each = |parts: &[Self]| parts.iter().map(Self::hollow).collect();
        match self {
            Self::Subquery(subquery) => Self::Subquery(Arc::new(subquery.hollow())),
            Self::Rule(rule) => Self::Rule(Box::new(rule.hollow())),
            Self::All(parts) => Self::All(each(parts)),
            Self::Any(parts) => Self::Any(each(parts)),
            test => test.clone(),
        }
    }

    /// Starts to bring the values that it tests for into the cache.
    pub(crate) fn prefetch(&self) {
        for conjunct in self.conjuncts() {
            if let Self::In(_, values) = conjunct.unmarked() {
                values.prefetch();
            }
        }
    }

    pub(crate) fn has_subqueries(&self) -> bool {
        match self {
            Self::Subquery(_) => true,
            Self::Rule(rule) => rule.has_subqueries(),
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::has_subqueries),
            _ => false,
        }
    }

    /// Holds for the rows of `table` that pass this filter and fail the other.
    pub(crate) fn except(&self, other: &Self, table: &Table) -> Self {
        let mut parts = self.clone().into_conjuncts();
        let mut others = other.clone().into_conjuncts();
        others.retain(|part| !parts.contains(part));
        parts.push(Self::All(others).failing(table));
        Self::all(parts)
    }

    /// Holds just where this does not, which unlike SQL's `NOT` takes in the nulls.
    pub(crate) fn failing(&self, table: &Table) -> Self {
        let null = |column: &Column| match table.columns[usize::from(column.place)].ty {
            Type::Option(_) => Self::In(*column, ValueSet::of([Cut::around(Datum::Null)])),
            _ => Self::NEVER,
        };
        let each = |parts: &[Self]| parts.iter().map(|part| part.failing(table)).collect();
        match self {
            Self::In(column, values) => {
                let others = Self::among(*column, values.complement());
                match values.contains(&Datum::Null) {
                    true => others,
                    false => Self::any(vec![others, null(column)]),
                }
            }
            Self::Compare(left, comparison, right) => {
                let opposite = Self::Compare(*left, comparison.negated(), *right);
                Self::any(vec![opposite, null(left), null(right)])
            }
            Self::Like(column, pattern, wanted) => {
                let opposite = Self::Like(*column, pattern.clone(), !wanted);
                Self::any(vec![opposite, null(column)])
            }
            Self::Subquery(_) => unreachable!("subqueries are resolved first"),
            Self::Rule(rule) => rule.failing(table),
            Self::All(parts) => Self::any(each(parts)),
            Self::Any(parts) => Self::all(each(parts)),
        }
    }

    /// Takes apart a filter on two tables that are joined by one equality and by nothing else.
    /// Returns the two columns, and what is asked of each table alone.
    pub(crate) fn split_join(self) -> Option<([Column; 2], [Self; 2])> {
        let mut parts = self.into_conjuncts();
        let spans_both = |part: &mut Self| part.reads(0) && part.reads(1);
        let across: Vec<_> = parts.extract_if(.., spans_both).collect();
        let [link] = &across[..] else {
            return None;
        };
        let (second, first) = parts.into_iter().partition(|part| part.reads(1));
        Some((link.as_link()?, [first, second].map(Self::all)))
    }

    /// The columns of one table that it reads.
    pub(crate) fn columns(&self, side: usize) -> ColumnSet {
        let own = |columns: &[Column]| {
            columns
                .iter()
                .filter(|it| it.side == side)
                .map(|it| it.place)
                .collect()
        };
        match self {
            Self::In(column, _) | Self::Like(column, ..) => own(&[*column]),
            Self::Subquery(subquery) => own(subquery.subject.column().as_slice()),
            Self::Compare(left, _, right) => own(&[*left, *right]),
            Self::Rule(rule) => rule.columns(side),
            Self::All(parts) | Self::Any(parts) => parts
                .iter()
                .map(|part| part.columns(side))
                .fold(ColumnSet::default(), ColumnSet::union),
        }
    }

    pub(crate) fn reads(&self, side: usize) -> bool {
        !self.columns(side).is_empty()
    }

    pub(crate) fn comparisons(&self) -> usize {
        match self {
            Self::In(..) | Self::Compare(..) | Self::Subquery(_) => 1,
            Self::Like(..) => COMPARISONS_PER_PATTERN,
            Self::Rule(rule) => rule.comparisons(),
            Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::comparisons).sum(),
        }
    }

    /// The same, but a pattern's 16 take in the test of its range, which the planner has added.
    pub(crate) fn written_comparisons(&self) -> usize {
        match self {
            Self::Rule(rule) => rule.written_comparisons(),
            Self::Any(parts) => parts.iter().map(Self::written_comparisons).sum(),
            Self::All(parts) => {
                let is_range = |part: &&Self| {
                    let Self::In(column, _) = part.unmarked() else {
                        return false;
                    };
                    let mut tests = parts.iter().map(Self::unmarked);
                    tests.any(|it| matches!(it, Self::Like(at, _, true) if at == column))
                };
                let own = parts.iter().filter(|it| !is_range(it));
                own.map(Self::written_comparisons).sum()
            }
            test => test.comparisons(),
        }
    }

    /// The column and the number, if all that it asks is that they be equal.
    pub(crate) fn as_point(&self) -> Option<(u16, u128)> {
        let Self::In(column, values) = self else {
            return None;
        };
        match values.only_value()? {
            Datum::Number(number) => Some((column.place, number)),
            _ => None,
        }
    }

    /// How many patterns it tries. Each may read the whole of a text.
    pub(crate) fn patterns(&self) -> usize {
        match self {
            Self::Like(..) => 1,
            Self::Rule(rule) => rule.patterns(),
            Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::patterns).sum(),
            _ => 0,
        }
    }

    /// Its comparisons and listed values, with those of its subqueries.
    pub(crate) fn size(&self) -> usize {
        match self {
            Self::In(_, values) => values.len(),
            Self::Subquery(subquery) => 1 + subquery.rows.filter.size(),
            Self::Rule(rule) => rule.size(),
            Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::size).sum(),
            Self::Compare(..) | Self::Like(..) => self.comparisons(),
        }
    }

    /// About the memory that it takes, if it shares none.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::In(_, values) => values.len() * size_of::<[Cut; 2]>() + values.text_bytes(),
                Self::Subquery(subquery) => size_of::<Subquery>() + subquery.rows.filter.bytes(),
                Self::Rule(rule) => rule.bytes(),
                Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::bytes).sum(),
                Self::Like(..) => PATTERN_PLAN_BYTES,
                Self::Compare(..) => 0,
            }
    }

    /// Its comparisons times its size, and the same for each of its subqueries.
    pub(crate) fn intricacy(&self) -> usize {
        let inner = self.has_subqueries().then(|| self.subqueries());
        let inner = inner.into_iter().flatten();
        let inner = inner.map(|it| it.rows.filter.intricacy());
        self.comparisons() * self.size() + inner.sum::<usize>()
    }

    /// Two columns, each with its least and its greatest number, if that is all that it asks. A single range is
    /// given twice. A greatest number of `u64::MAX` stands for no bound.
    pub(crate) fn as_box(&self) -> Option<([u16; 2], [[u64; 2]; 2])> {
        let side = |test: &Self| {
            let Self::In(column, values) = test else {
                return None;
            };
            Some((column.place, values.as_range()?))
        };
        let (one, other) = match self.conjuncts() {
            [only] => (side(only)?, side(only)?),
            [one, other] => (side(one)?, side(other)?),
            _ => return None,
        };
        Some(([one.0, other.0], [one.1, other.1]))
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
