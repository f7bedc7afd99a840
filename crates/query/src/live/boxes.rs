//! The feeds that are anchored by one range or two, in an R-tree.
//!
//! Boxes are kept in a fixed order, by size and then along a Z-order curve, as in a B-tree. So adding or removing one
//! takes a single descent, which matters as much as searching does: players move their boxes all the time.
//! A single range is a box with no height.

use std::cmp::Ordering;

use super::FeedId;
use super::anchor::Extent;
use crate::limits::BOXES_PER_NODE;

/// Boxes whose anchors have the same key.
pub(super) enum Boxes {
    Leaf(Vec<Entry>),
    /// Each child, which is never empty, with the least box around it.
    Branch(Vec<(Rectangle, Boxes)>),
}

type Entry = (Rectangle, FeedId);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rectangle {
    low: [u64; 2],
    /// How far its last point lies beyond that.
    extent: [u64; 2],
}

impl Rectangle {
    fn between(low: [u64; 2], high: [u64; 2]) -> Self {
        let extent = [high[0] - low[0], high[1] - low[1]];
        Self { low, extent }
    }

    fn around<T>(parts: &[(Self, T)]) -> Self {
        let (mut low, mut high) = ([u64::MAX; 2], [0; 2]);
        for (part, _) in parts {
            for axis in 0..2 {
                low[axis] = low[axis].min(part.low[axis]);
                high[axis] = high[axis].max(part.low[axis] + part.extent[axis]);
            }
        }
        Self::between(low, high)
    }

    #[inline(always)]
    fn holds(&self, [x, y]: [u64; 2]) -> bool {
        (x.wrapping_sub(self.low[0]) <= self.extent[0])
            & (y.wrapping_sub(self.low[1]) <= self.extent[1])
    }

    /// Boxes of very different sizes are kept apart, or one large box would have its whole leaf searched for every point.
    fn size_class(&self) -> u32 {
        (self.extent[0] | self.extent[1]).leading_zeros() / 4
    }

    fn centre(&self, axis: usize) -> u64 {
        self.low[axis] + self.extent[axis] / 2
    }

    /// The highest bit in which their centres differ, and its axis.
    fn parting(&self, other: &Self) -> (u32, usize) {
        let bits = |axis| u64::BITS - (self.centre(axis) ^ other.centre(axis)).leading_zeros();
        (bits(0), 0).max((bits(1), 1))
    }
}

fn compare(left: &Entry, right: &Entry) -> Ordering {
    let (_, axis) = left.0.parting(&right.0);
    let key = |it: &Entry| (it.0.size_class(), it.0.centre(axis));
    key(left).cmp(&key(right)).then_with(|| left.cmp(right))
}

fn entry(feed: FeedId, [first, last]: Extent) -> Entry {
    (Rectangle::between(first, last), feed)
}

/// Those whose boxes hold the point. All are tested before any is visited, so no branch depends on a test.
#[inline(always)]
fn holding<T>(parts: &[(Rectangle, T)], point: [u64; 2]) -> impl Iterator<Item = &T> + Clone {
    let mut hits =
        (parts.iter().rev()).fold(0u64, |hits, it| hits << 1 | u64::from(it.0.holds(point)));
    std::iter::from_fn(move || {
        let (_, part) = parts.get(hits.trailing_zeros() as usize)?;
        hits &= hits - 1;
        Some(part)
    })
}

impl Default for Boxes {
    fn default() -> Self {
        Self::Leaf(Vec::with_capacity(1))
    }
}

impl Boxes {
    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn insert(&mut self, feed: FeedId, extent: Extent) {
        if let Some(later) = self.add(entry(feed, extent)) {
            *self = Self::Branch(vec![std::mem::take(self).bounded(), later.bounded()]);
        }
    }

    pub(super) fn remove(&mut self, feed: FeedId, extent: Extent) {
        self.take(&entry(feed, extent));
        while let Self::Branch(children) = self
            && children.len() <= 1
        {
            *self = children.pop().map(|it| it.1).unwrap_or_default();
        }
    }

    #[inline]
    pub(super) fn find(&self, point: [u64; 2], mut visit: impl FnMut(FeedId)) {
        self.search(point, &mut visit);
    }

    fn search(&self, point: [u64; 2], visit: &mut impl FnMut(FeedId)) {
        match self {
            Self::Leaf(entries) => holding(entries, point).for_each(|&feed| visit(feed)),
            Self::Branch(children) => {
                // They then wait for memory together.
                let children = holding(children, point);
                children.clone().for_each(Self::prefetch);
                children.for_each(|it| it.search(point, visit))
            }
        }
    }

    fn prefetch(&self) {
        match self {
            Self::Leaf(entries) => reprise_store::prefetch(&entries[..]),
            Self::Branch(children) => reprise_store::prefetch(&children[..]),
        }
    }

    /// Returns its later part, if it has had to split.
    fn add(&mut self, entry: Entry) -> Option<Self> {
        let place = self.place_of(&entry);
        match self {
            Self::Leaf(entries) => entries.insert(place, entry),
            Self::Branch(children) => {
                let later = children[place].1.add(entry);
                children[place].0 = children[place].1.bounds();
                later
                    .into_iter()
                    .for_each(|it| children.insert(place + 1, it.bounded()));
            }
        }
        (self.len() > BOXES_PER_NODE).then(|| self.split())
    }

    fn take(&mut self, entry: &Entry) {
        let place = self.place_of(entry);
        let children = match self {
            Self::Leaf(entries) => {
                return assert!(entries.remove(place) == *entry, "it was inserted");
            }
            Self::Branch(children) => children,
        };
        children[place].1.take(entry);
        if children[place].1.is_empty() {
            children.remove(place);
            return;
        }
        let left = children[place].1.len();
        if children
            .get(place + 1)
            .is_some_and(|it| left + it.1.len() <= BOXES_PER_NODE / 2)
        {
            match (children.remove(place + 1).1, &mut children[place].1) {
                (Self::Leaf(later), Self::Leaf(own)) => own.extend(later),
                (Self::Branch(later), Self::Branch(own)) => own.extend(later),
                _ => unreachable!("all leaves are at one depth"),
            }
        }
        children[place].0 = children[place].1.bounds();
    }

    /// It is cut where the curve leaps furthest, so that both parts are compact.
    fn split(&mut self) -> Self {
        let leap = |&place: &usize| {
            let [left, right] = [place - 1, place].map(|it| self.last_of(it).0);
            (
                left.size_class() != right.size_class(),
                left.parting(&right),
            )
        };
        let middle = self.len() / 4..=self.len() * 3 / 4;
        let place = middle.max_by_key(leap).expect("it is full");
        match self {
            Self::Leaf(entries) => Self::Leaf(entries.split_off(place)),
            Self::Branch(children) => Self::Branch(children.split_off(place)),
        }
    }

    /// That of the entry in a leaf, or of the child that it belongs in.
    fn place_of(&self, entry: &Entry) -> usize {
        match self {
            Self::Leaf(entries) => entries.partition_point(|it| compare(it, entry).is_lt()),
            Self::Branch(children) => {
                // Each comparison reads the end of a child.
                for (_, child) in children {
                    if let Self::Leaf(entries) = child {
                        entries.last().into_iter().for_each(reprise_store::prefetch);
                    }
                }
                let is_before =
                    |(_, it): &(_, Self)| compare(it.last_of(it.len() - 1), entry).is_lt();
                children[..children.len() - 1].partition_point(is_before)
            }
        }
    }

    /// The entry at this place, or the last one under it.
    fn last_of(&self, place: usize) -> &Entry {
        match self {
            Self::Leaf(entries) => &entries[place],
            Self::Branch(children) => children[place].1.last_of(children[place].1.len() - 1),
        }
    }

    fn len(&self) -> usize {
        match self {
            Self::Leaf(entries) => entries.len(),
            Self::Branch(children) => children.len(),
        }
    }

    fn bounds(&self) -> Rectangle {
        match self {
            Self::Leaf(entries) => Rectangle::around(entries),
            Self::Branch(children) => Rectangle::around(children),
        }
    }

    fn bounded(self) -> (Rectangle, Self) {
        (self.bounds(), self)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_finds_what_a_list_would_as_thousands_of_boxes_come_and_go() {
        let (mut dice, mut boxes, mut list) = (
            ChaCha8Rng::seed_from_u64(1),
            Boxes::default(),
            Vec::<(FeedId, Extent)>::new(),
        );
        for step in 0..12_000 {
            let point = [(); 2].map(|()| dice.random_range(0..60));
            if list.is_empty() || dice.random_bool(if step < 5000 { 0.8 } else { 0.2 }) {
                let far = point.map(|it: u64| {
                    it.saturating_add([0, 3, 40, u64::MAX][dice.random_range(0..4)])
                });
                let anchor = [point, far];
                list.push((FeedId(step % 3), anchor));
                boxes.insert(FeedId(step % 3), anchor);
            } else {
                let (feed, anchor) = list.swap_remove(dice.random_range(0..list.len()));
                boxes.remove(feed, anchor);
            }
            assert_eq!(boxes.is_empty(), list.is_empty());

            if step % 20 == 0 {
                let (mut found, mut expected) = ([0; 3], [0; 3]);
                boxes.find(point, |feed| found[feed.place()] += 1);
                for (feed, [first, last]) in &list {
                    let holds = (0..2).all(|it| (first[it]..=last[it]).contains(&point[it]));
                    expected[feed.place()] += usize::from(holds);
                }
                assert_eq!(found, expected);
            }
        }
    }
}
