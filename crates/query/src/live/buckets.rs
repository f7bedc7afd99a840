//! An index of feeds by their anchors. Finding those for a row takes one lookup for each shape in
//! use, however many feeds there are.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::FeedId;
use super::anchor::{Anchors, Group, Shape};
use super::boxes::Boxes;
use crate::limits::MAX_COMBINED_SHAPES;
use crate::plan::RowRef;

/// Sorted, so that thousands can leave one together.
type Bucket = SmallVec<[FeedId; 4]>;

/// Feeds that want some of one table's rows.
pub(super) struct Buckets {
    /// None is empty.
    shapes: Vec<OfShape>,
    unanchored: Vec<FeedId>,
    hasher: FixedState,
}

/// The anchors that have one shape, by their keys. They are boxes if it has a range.
pub(super) struct OfShape {
    shape: Shape,
    exact: HashMap<Key, Bucket, FixedState>,
    boxes: HashMap<Key, Boxes, FixedState>,
}

/// A `u128` would pad each entry to its alignment.
type Key = (u64, u64);

fn halves(key: u128) -> Key {
    (key as u64, (key >> u64::BITS) as u64)
}

impl Buckets {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            shapes: Vec::new(),
            unanchored: Vec::new(),
            hasher,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.shapes.is_empty() && self.unanchored.is_empty()
    }

    /// Whether these anchors would leave few enough shapes for every row to be looked up under.
    pub(super) fn has_room_for(&self, anchors: &Anchors) -> bool {
        let new = (anchors.groups).chunk_by(|left, right| left.shape == right.shape);
        let new = new
            .map(|run| run[0].shape)
            .filter(|&shape| self.place_of(shape).is_none());
        let shapes = self.shapes.iter().map(|it| it.shape).chain(new);
        shapes.filter(|shape| shape.is_combined()).count() <= MAX_COMBINED_SHAPES
    }

    /// A feed without anchors is a candidate for every row.
    pub(super) fn insert(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        match anchors {
            Some(anchors) => self.replace(feed, &[], &anchors.groups),
            None => self.unanchored.push(feed),
        }
    }

    /// Undoes an `insert` with the same arguments.
    pub(super) fn remove(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        match anchors {
            Some(anchors) => self.replace(feed, &anchors.groups, &[]),
            None => self.unanchored.retain(|&other| other != feed),
        }
    }

    /// Where a group has the extents of the one whose place it takes, only the keys that differ are moved.
    pub(super) fn replace(&mut self, feed: FeedId, old: &[Group], new: &[Group]) {
        fn differing<'a>(own: &'a Group, other: Option<&'a Group>) -> impl Iterator<Item = Key> {
            let other = other.filter(|it| it.is_alike(own));
            (own.keys.lacking_in(other.map_or(&[], |it| &it.keys))).map(halves)
        }
        for (place, group) in new.iter().enumerate() {
            let anchors = self.of_shape(group.shape);
            differing(group, old.get(place)).for_each(|key| anchors.add(feed, key, group));
        }
        for (place, group) in old.iter().enumerate() {
            let anchors = self.of_shape(group.shape);
            differing(group, new.get(place)).for_each(|key| anchors.take(feed, key, group));
        }
        (self.shapes).retain(|it| !it.exact.is_empty() || !it.boxes.is_empty());
    }

    /// Every feed that might want `row`. Some may come more than once.
    #[inline]
    pub(super) fn candidates(&self, row: RowRef<'_>, mut visit: impl FnMut(FeedId)) {
        let mut visit_all = |feeds: &[FeedId]| feeds.iter().copied().for_each(&mut visit);
        for anchors in &self.shapes {
            let mark = anchors.shape.mark(row);
            if anchors.shape.ranged.is_some() {
                if let Some(boxes) = anchors.boxes.get(&halves(mark.key)) {
                    boxes.find(mark.point, |feed| visit_all(&[feed]));
                }
            } else if let Some(bucket) = anchors.exact.get(&halves(mark.key)) {
                visit_all(bucket);
            }
        }
        visit_all(&self.unanchored);
    }

    /// The anchors of the first shape that has no range.
    #[inline]
    pub(super) fn first_exact(&self) -> Option<&OfShape> {
        self.shapes.iter().find(|it| it.shape.ranged.is_none())
    }

    fn place_of(&self, shape: Shape) -> Option<usize> {
        self.shapes.iter().position(|it| it.shape == shape)
    }

    fn of_shape(&mut self, shape: Shape) -> &mut OfShape {
        let place = self.place_of(shape).unwrap_or_else(|| {
            self.shapes.push(OfShape {
                shape,
                exact: HashMap::with_hasher(self.hasher.clone()),
                boxes: HashMap::with_hasher(self.hasher.clone()),
            });
            self.shapes.len() - 1
        });
        &mut self.shapes[place]
    }
}

impl OfShape {
    #[inline]
    pub(super) fn key_of(&self, row: RowRef<'_>) -> u128 {
        self.shape.mark(row).key
    }

    #[inline]
    pub(super) fn first_under(&self, key: u128) -> Option<FeedId> {
        self.exact.get(&halves(key))?.first().copied()
    }

    fn add(&mut self, feed: FeedId, key: Key, group: &Group) {
        if self.shape.ranged.is_none() {
            let bucket = self.exact.entry(key).or_default();
            return bucket.insert(bucket.partition_point(|&other| other < feed), feed);
        }
        let boxes = self.boxes.entry(key).or_default();
        (group.extents.iter()).for_each(|&extent| boxes.insert(feed, extent));
    }

    fn take(&mut self, feed: FeedId, key: Key, group: &Group) {
        if self.shape.ranged.is_none() {
            let bucket = self.exact.get_mut(&key).expect("it was inserted");
            bucket.remove(bucket.binary_search(&feed).expect("it was inserted"));
            if bucket.is_empty() {
                self.exact.remove(&key);
            }
            return;
        }
        let boxes = self.boxes.get_mut(&key).expect("it was inserted");
        (group.extents.iter()).for_each(|&extent| boxes.remove(feed, extent));
        if boxes.is_empty() {
            self.boxes.remove(&key);
        }
    }
}
