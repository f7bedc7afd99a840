//! Sets of one column's values. Every test of a column against constants comes down to one, so
//! `a IN (1, 2)` and `a = 2 OR a = 1` are the same thing to everything that follows.

use std::borrow::Cow;
use std::sync::Arc;

use smallvec::SmallVec;

use super::{Datum, Numbers};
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
pub(crate) struct ValueSet(Form);

/// A set has the first of these that it can. Keys are mostly lists of numbers, which as spans would take six times the room.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Form {
    Among(Numbers),
    /// There is at least one, and null is left out too.
    AllBut(Numbers),
    Spans(Arc<[[Cut; 2]]>),
}

type Spans = SmallVec<[[Cut; 2]; 2]>;
type Buffer = SmallVec<[u128; 16]>;

/// The number that lies between two cuts, if that is all that does.
fn number_between(start: &Cut, end: &Cut) -> Option<u128> {
    match start.datum {
        Datum::Number(number) if start.datum == end.datum => Some(number),
        _ => None,
    }
}

impl ValueSet {
    /// The values in any of the spans.
    pub(crate) fn of(spans: impl IntoIterator<Item = [Cut; 2]>) -> Self {
        let spans = Spans::from_iter(spans.into_iter().filter(|[start, end]| start < end));
        match spans.len() {
            0 | 1 => Self::apart(spans),
            _ => Self::joined(spans.iter().collect()),
        }
    }

    /// For spans that are in order and do not touch.
    fn apart(spans: Spans) -> Self {
        let points = spans.iter().map(|[start, end]| number_between(start, end));
        if let Some(numbers) = points.collect::<Option<Buffer>>() {
            return Self::among(&numbers);
        }
        let is_open = matches!(&spans[..], [[first, _], .., [_, last]] if *first == Cut::FIRST && *last == Cut::LAST);
        let gaps = (spans.windows(2)).map(|pair| number_between(&pair[0][1], &pair[1][0]));
        match is_open.then(|| gaps.collect::<Option<Buffer>>()).flatten() {
            Some(numbers) => Self(Form::AllBut(Numbers::sorted(&numbers))),
            None => Self(Form::Spans(spans[..].into())),
        }
    }

    /// For numbers that are in order, with no repeats.
    pub(crate) fn among(numbers: &[u128]) -> Self {
        Self(Form::Among(Numbers::sorted(numbers)))
    }

    /// The values given, but for null, which equals nothing.
    pub(crate) fn list<'a>(values: impl IntoIterator<Item = Datum<'a>>) -> Self {
        let (mut numbers, mut others) = (Vec::new(), Vec::new());
        for value in values {
            match value {
                Datum::Null => {}
                Datum::Number(number) => numbers.push(number),
                other => others.push(other.into_owned()),
            }
        }
        if others.is_empty() {
            return Self(Form::Among(Numbers::of(numbers)));
        }
        let all = numbers.into_iter().map(Datum::Number).chain(others);
        Self::of(all.map(Cut::around))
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
        let spans = Vec::from_iter(sets.iter().map(Self::spans));
        Self::joined(spans.iter().flat_map(|it| it.iter()).collect())
    }

    /// Of no sets, it is empty.
    pub(crate) fn intersection(sets: &[Self]) -> Self {
        let common = sets.iter().cloned().reduce(|it, next| it.overlap(&next));
        common.unwrap_or_else(|| Self::of([]))
    }

    /// A planner may do this for each of a query's conditions, with a long list and a set of a few spans.
    /// So it searches the longer, and copies whole runs of it.
    pub(crate) fn overlap(&self, other: &Self) -> Self {
        let (few, many) = match self.len() <= other.len() {
            true => (self, other),
            false => (other, self),
        };
        for (list, test) in [(few, many), (many, few)] {
            if let Some(numbers) = list.numbers() {
                return Self::keeping(numbers, |it| test.contains(&Datum::Number(it)));
            }
        }
        let (few, many, mut spans) = (few.spans(), many.spans(), Spans::new());
        for [start, end] in few.iter() {
            let rest = &many[many.partition_point(|[_, theirs]| theirs <= start)..];
            let run = &rest[..rest.partition_point(|[theirs, _]| theirs < end)];
            let Some(([first, _], [_, last])) = run.first().zip(run.last()) else {
                continue;
            };
            let place = spans.len();
            spans.extend(run.iter().cloned());
            spans[place][0] = first.max(start).clone();
            spans[place + run.len() - 1][1] = last.min(end).clone();
        }
        Self::apart(spans)
    }

    fn keeping(numbers: &Numbers, is_kept: impl Fn(u128) -> bool) -> Self {
        let kept = Buffer::from_iter(numbers.iter().copied().filter(|&it| is_kept(it)));
        match kept.len() == numbers.len() {
            true => Self(Form::Among(numbers.clone())),
            false => Self::among(&kept),
        }
    }

    /// Its values that the other does not have.
    pub(crate) fn minus(&self, other: &Self) -> Self {
        match (&self.0, &other.0) {
            (Form::Among(own), Form::Among(others)) | (Form::AllBut(others), Form::AllBut(own)) => {
                return Self::among(&Buffer::from_iter(own.lacking_in(others)));
            }
            (Form::Among(own), _) => {
                return Self::keeping(own, |it| !other.contains(&Datum::Number(it)));
            }
            _ => {}
        }
        let (mut spans, own, others) = (Spans::new(), self.spans(), other.spans());
        let mut others = &others[..];
        for [start, end] in own.iter() {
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
        Self::apart(spans)
    }

    fn joined(mut spans: Vec<&[Cut; 2]>) -> Self {
        // Those of each set are in order already, and this sort merges such runs.
        spans.sort_by_key(|[start, _]| start);
        let mut joined = Spans::new();
        for span @ [start, end] in spans {
            match joined.last_mut() {
                Some([_, last]) if end <= last => {}
                Some([_, last]) if start <= last => *last = end.clone(),
                _ => joined.push(span.clone()),
            }
        }
        Self::apart(joined)
    }

    /// The values, other than null, that are not in this set.
    pub(crate) fn complement(&self) -> Self {
        match &self.0 {
            Form::Among(numbers) if !numbers.is_empty() => Self(Form::AllBut(numbers.clone())),
            Form::AllBut(numbers) => Self(Form::Among(numbers.clone())),
            _ => Self::of(gaps(&self.spans())),
        }
    }

    #[inline]
    pub(crate) fn contains(&self, datum: &Datum<'_>) -> bool {
        match (&self.0, datum) {
            (Form::Among(numbers), Datum::Number(number)) => numbers.contains(*number),
            (Form::AllBut(numbers), Datum::Number(number)) => !numbers.contains(*number),
            (Form::Among(_), _) => false,
            (Form::AllBut(_), _) => matches!(datum, Datum::Bytes(_)),
            (Form::Spans(spans), _) => {
                let is_passed = |cut: &Cut| (&cut.datum, cut.is_after) < (datum, true);
                let place = spans.partition_point(|[_, end]| is_passed(end));
                spans.get(place).is_some_and(|[start, _]| is_passed(start))
            }
        }
    }

    /// Whether the other has all of its values.
    pub(crate) fn is_within(&self, other: &Self) -> bool {
        match (self.numbers(), other.numbers()) {
            _ if self == other => true,
            (Some(own), _) => own.iter().all(|&it| other.contains(&Datum::Number(it))),
            (None, Some(_)) => false,
            (None, None) => {
                let others = other.spans();
                self.spans().iter().all(|[start, end]| {
                    let place = others.partition_point(|[_, theirs]| theirs < end);
                    (others.get(place)).is_some_and(|[theirs, _]| theirs <= start)
                })
            }
        }
    }

    /// For a list of numbers, these are made afresh.
    pub(crate) fn spans(&self) -> Cow<'_, [[Cut; 2]]> {
        let points = |numbers: &Numbers| {
            Vec::from_iter(numbers.iter().map(|&it| Cut::around(Datum::Number(it))))
        };
        match &self.0 {
            Form::Among(numbers) => points(numbers).into(),
            Form::AllBut(numbers) => gaps(&points(numbers)).collect(),
            Form::Spans(spans) => Cow::Borrowed(spans),
        }
    }

    /// Its span, if it has just one, and that is not a single number.
    pub(crate) fn only_range(&self) -> Option<&[Cut; 2]> {
        match &self.0 {
            Form::Spans(spans) if spans.len() == 1 => spans.first(),
            _ => None,
        }
    }

    /// Its least and its greatest number, if it is one span of those. A greatest of `u64::MAX` stands for no bound.
    pub(crate) fn as_range(&self) -> Option<[u64; 2]> {
        let number = |cut: &Cut| match cut.datum {
            Datum::Number(number) => u64::try_from(number).ok().filter(|&it| it < u64::MAX),
            _ => None,
        };
        let least = |start: &Cut| Some(number(start)? + u64::from(start.is_after));
        let most = |end: &Cut| number(end)?.checked_sub((!end.is_after).into());
        Some(match &(self.len() == 1).then(|| self.spans())?[0] {
            [start, end] if *start == Cut::FIRST => [0, most(end)?],
            [start, end] if *end == Cut::LAST => [least(start)?, u64::MAX],
            [start, end] => [least(start)?, most(end)?],
        })
    }

    /// Its values, if it is a list of numbers.
    #[inline]
    pub(crate) fn numbers(&self) -> Option<&Numbers> {
        match &self.0 {
            Form::Among(numbers) => Some(numbers),
            _ => None,
        }
    }

    /// Its spans, unless it has a form of its own.
    fn written(&self) -> &[[Cut; 2]] {
        match &self.0 {
            Form::Spans(spans) => spans,
            _ => &[],
        }
    }

    /// How many spans it has.
    pub(crate) fn len(&self) -> usize {
        match &self.0 {
            Form::Among(numbers) => numbers.len(),
            Form::AllBut(numbers) => numbers.len() + 1,
            Form::Spans(spans) => spans.len(),
        }
    }

    /// The length of all the texts that it holds.
    pub(crate) fn text_bytes(&self) -> usize {
        let cuts = self.written().iter().flatten();
        cuts.map(|cut| cut.datum.text_bytes()).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether each span is a single value.
    pub(crate) fn is_list(&self) -> bool {
        !matches!(self.0, Form::AllBut(_))
            && (self.written().iter()).all(|[start, end]| start.datum == end.datum)
    }

    /// The values of a set that [is a list](Self::is_list).
    pub(crate) fn listed(&self) -> impl Iterator<Item = Datum<'_>> {
        let numbers = self.numbers().map_or(&[][..], |it| it).iter();
        let others = (self.written().iter()).map(|[start, _]| start.datum.borrowed());
        numbers.map(|&it| Datum::Number(it)).chain(others)
    }

    pub(crate) fn only_value(&self) -> Option<Datum<'_>> {
        (self.listed().next()).filter(|_| self.len() == 1 && self.is_list())
    }

    /// A guess at how many values it has.
    pub(crate) fn width(&self) -> u64 {
        let width = |[start, end]: &[Cut; 2]| end.datum.rank().saturating_sub(start.datum.rank());
        match self.0 {
            Form::AllBut(_) => u64::MAX,
            _ => (self.written().iter().map(width)).fold(0, u64::saturating_add),
        }
    }

    /// How many of its two outer ends stop somewhere. With none, it rules out next to nothing.
    pub(crate) fn closed_ends(&self) -> u32 {
        match &self.0 {
            Form::Among(numbers) => 2 * u32::from(!numbers.is_empty()),
            Form::AllBut(_) => 0,
            Form::Spans(spans) => {
                let has_floor = spans[0][0].datum != Datum::Null;
                u32::from(has_floor) + u32::from(spans[spans.len() - 1][1] != Cut::LAST)
            }
        }
    }

    /// Starts to bring its values into the cache.
    pub(crate) fn prefetch(&self) {
        match &self.0 {
            Form::Among(numbers) | Form::AllBut(numbers) => numbers.prefetch(),
            Form::Spans(spans) => reprise_store::prefetch(&spans[..]),
        }
    }
}

/// What lies before, between and after some spans. Some may be empty.
fn gaps(spans: &[[Cut; 2]]) -> impl Iterator<Item = [Cut; 2]> {
    let ends = spans.iter().map(|[_, end]| end.clone());
    let starts = spans.iter().map(|[start, _]| start.clone());
    let gaps = [Cut::FIRST]
        .into_iter()
        .chain(ends)
        .zip(starts.chain([Cut::LAST]));
    gaps.map(<[Cut; 2]>::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stretches between eight cuts, by the bits of `which`. The cuts lie around three numbers, and at both ends.
    fn set(which: u32) -> ValueSet {
        let cut = |it: u32| match it {
            0 => Cut::FIRST,
            7 => Cut::LAST,
            _ => Cut {
                datum: Datum::Number(it.div_ceil(2).into()),
                is_after: it.is_multiple_of(2),
            },
        };
        let has = |it: u32| which << 1 >> it & 1 == 1;
        let edges = Vec::from_iter((0..8).filter(|&it| has(it) != has(it + 1)));
        let spans = Spans::from_iter(edges.chunks(2).map(|it| [cut(it[0]), cut(it[1])]));
        let set = ValueSet::apart(spans.clone());
        assert_eq!((&set.spans()[..], set.len()), (&spans[..], spans.len()));
        set
    }

    #[test]
    fn every_union_and_intersection_of_small_sets_is_exact_and_has_one_spelling() {
        for (left, right) in (0..128).flat_map(|left| (0..128).map(move |right| (left, right))) {
            let sets = [set(left), set(right)];
            assert_eq!(ValueSet::union(&sets), set(left | right));
            assert_eq!(ValueSet::intersection(&sets), set(left & right));
            assert_eq!(sets[0].minus(&sets[1]), set(left & !right));
            assert_eq!(sets[0].is_within(&sets[1]), left & !right == 0);
            let spans = sets.iter().flat_map(|it| it.spans().into_owned()).rev();
            assert_eq!(ValueSet::of(spans), set(left | right));
        }
    }

    #[test]
    fn every_form_of_a_small_set_has_the_values_of_its_spans() {
        for which in 0..128 {
            assert_eq!(set(which).complement(), set(127 - which));
            assert!(!set(which).contains(&Datum::Null));
            for (number, bit) in [(0, 0), (1, 1), (2, 3), (3, 5), (4, 6)] {
                let has = set(which).contains(&Datum::Number(number));
                assert_eq!(has, which >> bit & 1 == 1);
            }
        }
    }
}
