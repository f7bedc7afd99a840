//! The feeds that are anchored by two ranges, in an R-tree.

use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{ParentNode, RStarInsertionStrategy, RTree, RTreeNode, RTreeParams};

use super::FeedId;
use super::anchor::{Anchor, Mark};

type Entry = GeomWithData<Rectangle<[f64; 2]>, FeedId>;

/// In a crowd a point is in hundreds of boxes, and wide nodes find those in a few straight runs.
struct WideNodes;

impl RTreeParams for WideNodes {
    const MIN_SIZE: usize = 8;
    const MAX_SIZE: usize = 24;
    const REINSERTION_COUNT: usize = 2;
    type DefaultInsertionStrategy = RStarInsertionStrategy;
}

/// Boxes whose anchors have the same hash.
pub(super) struct Boxes {
    /// Where distances are measured from. The ranks of small signed numbers are near 2^63, where
    /// an `f64` could not tell them apart.
    origin: Mark,
    tree: RTree<Entry, WideNodes>,
}

impl Boxes {
    pub(super) fn around(origin: Mark) -> Self {
        let tree = RTree::new_with_params();
        Self { origin, tree }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tree.size() == 0
    }

    pub(super) fn insert(&mut self, feed: FeedId, anchor: &Anchor) {
        self.tree.insert(self.entry(feed, anchor));
    }

    pub(super) fn remove(&mut self, feed: FeedId, anchor: &Anchor) {
        let removed = self.tree.remove(&self.entry(feed, anchor));
        assert!(removed.is_some(), "it was inserted");
    }

    #[inline]
    pub(super) fn find(&self, mark: Mark, mut visit: impl FnMut(FeedId)) {
        find_under(self.tree.root(), self.point(mark), &mut visit);
    }

    fn entry(&self, feed: FeedId, anchor: &Anchor) -> Entry {
        let corners = [anchor.first, anchor.last].map(|mark| self.point(mark));
        Entry::new(Rectangle::from_corners(corners[0], corners[1]), feed)
    }

    /// Rounding never reverses an order, so a mark that is in an anchor is in its rectangle.
    fn point(&self, mark: Mark) -> [f64; 2] {
        let distance = |rank: u64, origin: u64| (i128::from(rank) - i128::from(origin)) as f64;
        [
            distance(mark.rank, self.origin.rank),
            distance(mark.cross, self.origin.cross),
        ]
    }
}

/// The tree's own search makes several calls for each box, and those were most of a crowd's matching.
fn find_under(parent: &ParentNode<Entry>, [x, y]: [f64; 2], visit: &mut impl FnMut(FeedId)) {
    let holds = |low: [f64; 2], high: [f64; 2]| {
        (low[0] <= x) & (x <= high[0]) & (low[1] <= y) & (y <= high[1])
    };
    for node in parent.children() {
        match node {
            RTreeNode::Leaf(it) if holds(it.geom().lower(), it.geom().upper()) => visit(it.data),
            RTreeNode::Parent(it) if holds(it.envelope().lower(), it.envelope().upper()) => {
                find_under(it, [x, y], visit)
            }
            _ => {}
        }
    }
}
