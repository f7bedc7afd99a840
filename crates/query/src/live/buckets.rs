//! An index of feeds by their anchors. Finding those for a row takes one lookup for each shape in
//! use, however many feeds there are.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::FeedId;
use super::anchor::{Anchor, Anchors, Shape};
use super::boxes::Boxes;
use crate::limits::MAX_COMBINED_SHAPES;
use crate::plan::RowRef;

/// Sorted, so that thousands can leave one together.
type Bucket = SmallVec<[FeedId; 4]>;

/// Feeds that want some of one table's rows.
pub(super) struct Buckets {
    /// Each with the number of anchors that have it.
    shapes: Vec<(Shape, usize)>,
    exact: HashMap<u64, Bucket, FixedState>,
    boxes: HashMap<u64, Boxes, FixedState>,
    unanchored: Vec<FeedId>,
}

impl Buckets {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            shapes: Vec::new(),
            exact: HashMap::with_hasher(hasher.clone()),
            boxes: HashMap::with_hasher(hasher),
            unanchored: Vec::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.shapes.is_empty() && self.unanchored.is_empty()
    }

    /// Whether these anchors would leave few enough shapes for every row to be looked up under.
    pub(super) fn has_room_for(&self, anchors: &Anchors) -> bool {
        let new = anchors
            .list
            .chunk_by(|left, right| left.shape == right.shape);
        let new = new
            .map(|run| run[0].shape)
            .filter(|&shape| self.place_of(shape).is_none());
        let shapes = self.shapes.iter().map(|(shape, _)| *shape).chain(new);
        shapes.filter(|shape| shape.is_combined()).count() <= MAX_COMBINED_SHAPES
    }

    /// A feed without anchors is a candidate for every row.
    pub(super) fn insert(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        let Some(anchors) = anchors else {
            return self.unanchored.push(feed);
        };
        self.add_all(feed, &anchors.list);
    }

    pub(super) fn add_all<'a>(
        &mut self,
        feed: FeedId,
        anchors: impl IntoIterator<Item = &'a Anchor>,
    ) {
        for anchor in anchors {
            match self.place_of(anchor.shape) {
                Some(place) => self.shapes[place].1 += 1,
                None => self.shapes.push((anchor.shape, 1)),
            }
            match anchor.shape.ranged {
                None => add(self.exact.entry(anchor.first.hash).or_default(), feed),
                Some(_) => self
                    .boxes
                    .entry(anchor.first.hash)
                    .or_default()
                    .insert(feed, anchor),
            }
        }
    }

    /// Undoes an `insert` with the same arguments.
    pub(super) fn remove(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        let Some(anchors) = anchors else {
            return self.unanchored.retain(|&other| other != feed);
        };
        self.remove_all(feed, &anchors.list);
    }

    pub(super) fn remove_all<'a>(
        &mut self,
        feed: FeedId,
        anchors: impl IntoIterator<Item = &'a Anchor>,
    ) {
        let is_emptied = |bucket: &mut Bucket| {
            bucket.remove(bucket.binary_search(&feed).expect("it was inserted"));
            bucket.is_empty()
        };
        for anchor in anchors {
            let place = self.place_of(anchor.shape).expect("it was inserted");
            self.shapes[place].1 -= 1;

            if anchor.shape.ranged.is_some() {
                let boxes = self.boxes.get_mut(&anchor.first.hash);
                let boxes = boxes.expect("it was inserted");
                boxes.remove(feed, anchor);
                if boxes.is_empty() {
                    self.boxes.remove(&anchor.first.hash);
                }
            } else if self
                .exact
                .get_mut(&anchor.first.hash)
                .is_some_and(is_emptied)
            {
                self.exact.remove(&anchor.first.hash);
            }
        }
        self.shapes.retain(|&(_, anchors)| anchors > 0);
    }

    /// Every feed that might want `row`. Some may come more than once.
    #[inline]
    pub(super) fn candidates(&self, row: RowRef<'_>, mut visit: impl FnMut(FeedId)) {
        let mut visit_all = |feeds: &[FeedId]| feeds.iter().copied().for_each(&mut visit);
        for (shape, _) in &self.shapes {
            let mark = shape.mark(row);
            if shape.ranged.is_some() {
                if let Some(boxes) = self.boxes.get(&mark.hash) {
                    boxes.find(mark, |feed| visit_all(&[feed]));
                }
            } else if let Some(bucket) = self.exact.get(&mark.hash) {
                visit_all(bucket);
            }
        }
        visit_all(&self.unanchored);
    }

    /// What a row is looked up by, under the first shape that has no range.
    #[inline]
    pub(super) fn first_exact_hash(&self, row: RowRef<'_>) -> Option<u64> {
        let (shape, _) = self.shapes.iter().find(|it| it.0.ranged.is_none())?;
        Some(shape.mark(row).hash)
    }

    #[inline]
    pub(super) fn first_under(&self, hash: u64) -> Option<FeedId> {
        self.exact.get(&hash)?.first().copied()
    }

    fn place_of(&self, shape: Shape) -> Option<usize> {
        self.shapes.iter().position(|(other, _)| *other == shape)
    }
}

fn add(bucket: &mut Bucket, feed: FeedId) {
    bucket.insert(bucket.partition_point(|&other| other < feed), feed);
}
