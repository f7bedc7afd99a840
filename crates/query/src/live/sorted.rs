//! Sorted lists of feeds. In a crowd each change has lists of hundreds, so all of this takes linear time.

use smallvec::{SmallVec, smallvec};

use super::FeedId;

/// A list that is shorter than this, or sparser than one id in this many, is sorted by comparison.
const LEAST_DENSE: usize = 48;
const MOST_SPARSE: usize = 512;

/// Most have one or two, which are then found without another cache miss.
#[derive(Clone, Default)]
pub(super) struct FeedSet(SmallVec<[FeedId; 4]>);

impl FeedSet {
    pub(super) fn of(feed: FeedId) -> Self {
        Self(smallvec![feed])
    }

    pub(super) fn insert(&mut self, feed: FeedId) {
        if let Err(place) = self.0.binary_search(&feed) {
            self.0.insert(place, feed);
        }
    }

    /// Says whether it was there.
    pub(super) fn remove(&mut self, feed: &FeedId) -> bool {
        (self.0.binary_search(feed).map(|place| self.0.remove(place))).is_ok()
    }

    pub(super) fn contains(&self, feed: &FeedId) -> bool {
        self.0.binary_search(feed).is_ok()
    }
}

impl std::ops::Deref for FeedSet {
    type Target = [FeedId];

    fn deref(&self) -> &[FeedId] {
        &self.0
    }
}

/// Sorts the end of a list, from the place `start`, and drops its repeats.
pub(super) fn sort_from(feeds: &mut Vec<FeedId>, start: usize) {
    let part = &mut feeds[start..];
    if part.is_sorted_by(|left, right| left < right) {
        return;
    }
    let highest = part.iter().map(|it| it.0).max().unwrap_or(0) as usize;
    if part.len() < LEAST_DENSE || highest > part.len() * MOST_SPARSE {
        part.sort_unstable();
        let mut previous = None;
        let is_repeat = |feed: &mut FeedId| previous.replace(*feed) == Some(*feed);
        return feeds.extract_if(start.., is_repeat).for_each(drop);
    }

    let mut bits: SmallVec<[u64; 256]> = smallvec![0; highest / 64 + 1];
    let (bits, mut end) = (&mut bits[..], 0);
    part.iter()
        .for_each(|it| bits[it.place() / 64] |= 1 << (it.0 % 64));
    for (first, mut word) in (0..).step_by(64).zip(bits.iter().copied()) {
        while word != 0 {
            part[end] = FeedId(first + word.trailing_zeros());
            (end, word) = (end + 1, word & (word - 1));
        }
    }
    feeds.truncate(start + end);
}

/// Those of `feeds` that are among `others` or, unless `is_shared`, those that are not. Both are sorted.
pub(super) fn select<'a, T: Ord>(
    feeds: &'a [T],
    mut others: &'a [T],
    is_shared: bool,
) -> impl Iterator<Item = &'a T> {
    feeds.iter().filter(move |&feed| {
        while let [other, rest @ ..] = others
            && other < feed
        {
            others = rest;
        }
        (others.first() == Some(feed)) == is_shared
    })
}

/// The feeds of two sorted lists, each with whether it is in the first and whether in the second.
pub(super) fn union<'a>(
    one: &'a [FeedId],
    other: &'a [FeedId],
) -> impl Iterator<Item = (FeedId, [bool; 2])> {
    let mut lists = [one, other].map(|it| it.iter().copied().peekable());
    std::iter::from_fn(move || {
        let feed = lists.iter_mut().filter_map(|it| it.peek().copied()).min()?;
        Some((
            feed,
            lists.each_mut().map(|it| it.next_if_eq(&feed).is_some()),
        ))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn short_long_dense_and_sparse_lists_are_all_sorted_alike() {
        for (count, spread) in [(0, 1), (9, 7), (900, 701), (900, 10_000_019)] {
            let drawn = (0..count).map(|it: u32| FeedId(it.wrapping_mul(2_654_435_761) % spread));
            let mut feeds = Vec::from_iter([FeedId(5)].into_iter().chain(drawn.clone()));
            sort_from(&mut feeds, 1);
            assert_eq!(feeds[0], FeedId(5));
            assert_eq!(feeds[1..], Vec::from_iter(BTreeSet::from_iter(drawn)));
        }
    }
}
