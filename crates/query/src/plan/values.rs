//! Sets of one column's values. Every test of a column against constants comes down to one, so
//! `a IN (1, 2)` and `a = 2 OR a = 1` are the same thing to everything that follows.

use std::sync::Arc;

use super::Datum;
use crate::sql::Comparison;

/// A place between values: just before one, or just after it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Cut {
    pub(crate) datum: Datum<'static>,
    pub(crate) is_after: bool,
}

impl Cut {
    /// Before every value, but after null.
    pub(crate) const FIRST: Self = Self::after(Datum::Null);
    pub(crate) const LAST: Self = Self::before(Datum::Top);

    pub(crate) const fn before(datum: Datum<'static>) -> Self {
        let is_after = false;
        Self { datum, is_after }
    }

    pub(crate) const fn after(datum: Datum<'static>) -> Self {
        let is_after = true;
        Self { datum, is_after }
    }

    pub(crate) fn around(datum: Datum<'static>) -> [Self; 2] {
        [Self::before(datum.clone()), Self::after(datum)]
    }
}

/// Spans of values, each between two cuts. They are in order and do not touch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ValueSet(Arc<[[Cut; 2]]>);

impl ValueSet {
    /// The values in any of the spans.
    pub(crate) fn of(spans: impl IntoIterator<Item = [Cut; 2]>) -> Self {
        let spans = Vec::from_iter(spans);
        Self::joined(spans.iter().filter(|[start, end]| start < end).collect())
    }

    /// The values given, but for null, which equals nothing.
    pub(crate) fn list<'a>(values: impl IntoIterator<Item = Datum<'a>>) -> Self {
        let values = values.into_iter().filter(|datum| *datum != Datum::Null);
        Self::of(values.map(|datum| Cut::around(datum.into_owned())))
    }

    /// The same for values that are in order, with no repeats and no null.
    pub(crate) fn sorted_list<'a>(values: impl Iterator<Item = &'a Datum<'a>>) -> Self {
        Self(
            values
                .map(|it| Cut::around(it.clone().into_owned()))
                .collect(),
        )
    }

    /// The values that compare so with the constant between two cuts.
    pub(crate) fn that_compare(comparison: Comparison, [before, after]: [Cut; 2]) -> Self {
        match comparison {
            Comparison::Equal => Self::of([[before, after]]),
            Comparison::NotEqual => Self::of([[Cut::FIRST, before], [after, Cut::LAST]]),
            Comparison::Less => Self::of([[Cut::FIRST, before]]),
            Comparison::AtMost => Self::of([[Cut::FIRST, after]]),
            Comparison::Greater => Self::of([[after, Cut::LAST]]),
            Comparison::AtLeast => Self::of([[before, Cut::LAST]]),
        }
    }

    pub(crate) fn union(sets: &[Self]) -> Self {
        Self::joined(sets.iter().flat_map(Self::spans).collect())
    }

    /// Of no sets, it is empty.
    pub(crate) fn intersection(sets: &[Self]) -> Self {
        let common = sets.iter().cloned().reduce(|it, next| it.overlap(&next));
        common.unwrap_or_else(|| Self::of([]))
    }

    /// A planner may do this for each of a query's conditions, with a long list and a set of a few spans.
    /// So it searches the longer, and copies whole runs of it.
    fn overlap(&self, other: &Self) -> Self {
        let (few, many) = match self.0.len() <= other.0.len() {
            true => (&self.0, &other.0),
            false => (&other.0, &self.0),
        };
        let mut spans = Vec::new();
        for [start, end] in few.iter() {
            let rest = &many[many.partition_point(|[_, theirs]| theirs <= start)..];
            let run = &rest[..rest.partition_point(|[theirs, _]| theirs < end)];
            let Some(([first, _], [_, last])) = run.first().zip(run.last()) else {
                continue;
            };
            let place = spans.len();
            spans.extend_from_slice(run);
            spans[place][0] = first.max(start).clone();
            spans[place + run.len() - 1][1] = last.min(end).clone();
        }
        Self(spans.into())
    }

    /// Its values that the other does not have.
    pub(crate) fn minus(&self, other: &Self) -> Self {
        let (mut spans, mut others) = (Vec::new(), other.spans());
        for [start, end] in self.spans() {
            let mut start = start;
            while let [[from, to], rest @ ..] = others
                && from < end
            {
                if start < from {
                    spans.push([start.clone(), from.clone()]);
                }
                start = start.max(to);
                if to > end {
                    break;
                }
                others = rest;
            }
            if start < end {
                spans.push([start.clone(), end.clone()]);
            }
        }
        Self(spans.into())
    }

    fn joined(mut spans: Vec<&[Cut; 2]>) -> Self {
        // Those of each set are in order already, and this sort merges such runs.
        spans.sort_by_key(|[start, _]| start);
        let mut joined: Vec<[Cut; 2]> = Vec::new();
        for span @ [start, end] in spans {
            match joined.last_mut() {
                Some([_, last]) if end <= last => {}
                Some([_, last]) if start <= last => *last = end.clone(),
                _ => joined.push(span.clone()),
            }
        }
        Self(joined.into())
    }

    /// The values, other than null, that are not in this set.
    pub(crate) fn complement(&self) -> Self {
        let starts = [Cut::FIRST]
            .into_iter()
            .chain(self.0.iter().map(|[_, end]| end.clone()));
        let ends = self
            .0
            .iter()
            .map(|[start, _]| start.clone())
            .chain([Cut::LAST]);
        Self::of(starts.zip(ends).map(<[Cut; 2]>::from))
    }

    #[inline]
    pub(crate) fn contains(&self, datum: &Datum<'_>) -> bool {
        let is_passed = |cut: &Cut| (&cut.datum, cut.is_after) < (datum, true);
        let place = self.0.partition_point(|[_, end]| is_passed(end));
        self.0.get(place).is_some_and(|[start, _]| is_passed(start))
    }

    /// Whether the other has all of its values.
    pub(crate) fn is_within(&self, other: &Self) -> bool {
        self.0.iter().all(|[start, end]| {
            let place = other.0.partition_point(|[_, theirs]| theirs < end);
            (other.0.get(place)).is_some_and(|[theirs, _]| theirs <= start)
        })
    }

    pub(crate) fn spans(&self) -> &[[Cut; 2]] {
        &self.0
    }

    /// The length of all the texts that it holds.
    pub(crate) fn text_bytes(&self) -> usize {
        let cuts = self.0.iter().flatten();
        cuts.map(|cut| cut.datum.text_bytes()).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether each span is a single value.
    pub(crate) fn is_list(&self) -> bool {
        self.0.iter().all(|[start, end]| start.datum == end.datum)
    }

    /// The values of a set that [is a list](Self::is_list).
    pub(crate) fn listed(&self) -> impl Iterator<Item = &Datum<'static>> {
        self.0.iter().map(|[start, _]| &start.datum)
    }

    pub(crate) fn only_value(&self) -> Option<&Datum<'static>> {
        self.listed()
            .next()
            .filter(|_| self.0.len() == 1 && self.is_list())
    }

    /// A guess at how many values it has.
    pub(crate) fn width(&self) -> u64 {
        let width = |[start, end]: &[Cut; 2]| end.datum.rank().saturating_sub(start.datum.rank());
        self.0.iter().map(width).fold(0, u64::saturating_add)
    }

    /// How many of its two outer ends stop somewhere. With none, it rules out next to nothing.
    pub(crate) fn closed_ends(&self) -> u32 {
        let has_floor = self
            .0
            .first()
            .is_some_and(|[start, _]| start.datum != Datum::Null);
        let has_ceiling = self.0.last().is_some_and(|[_, end]| *end != Cut::LAST);
        u32::from(has_floor) + u32::from(has_ceiling)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stretches between eight cuts, by the bits of `which`.
    fn set(which: u32) -> ValueSet {
        let cut = |it: u32| Cut {
            datum: Datum::Number((it / 2).into()),
            is_after: it % 2 == 1,
        };
        let has = |it: u32| which << 1 >> it & 1 == 1;
        let edges = Vec::from_iter((0..8).filter(|&it| has(it) != has(it + 1)));
        ValueSet(edges.chunks(2).map(|it| [cut(it[0]), cut(it[1])]).collect())
    }

    #[test]
    fn every_union_and_intersection_of_small_sets_is_exact_and_has_one_spelling() {
        for (left, right) in (0..128).flat_map(|left| (0..128).map(move |right| (left, right))) {
            let sets = [set(left), set(right)];
            assert_eq!(ValueSet::union(&sets), set(left | right));
            assert_eq!(ValueSet::intersection(&sets), set(left & right));
            let spans = sets.iter().flat_map(ValueSet::spans).rev().cloned();
            assert_eq!(ValueSet::of(spans), set(left | right));
        }
    }
}
