//! Finding the feeds that a row may concern, in a way that no flipped bit can mislead.
//!
//! A flip in a tree or a hash table hides the feeds below it, and leaves no evidence once another feed has
//! come or gone there. So no later check will do. There are two matchers, and every row asks both.

use foldhash::fast::FixedState;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::FeedId;
use super::anchor::Anchors;
use super::audit::check;
use super::matcher::Matcher;
use crate::plan::RowRef;

/// It is used as a [`Matcher`] is, and panics if its two disagree.
pub(super) struct Finder {
    pub(super) twins: [Matcher; 2],
    /// So that the audit can tell it from a new one that has taken its place.
    members: FxHashSet<FeedId>,
}

impl Finder {
    pub(super) fn new(hasher: &FixedState) -> Self {
        Self {
            twins: [(); 2].map(|()| Matcher::new(hasher.clone())),
            members: FxHashSet::default(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.members.len()
    }

    pub(super) fn has(&self, feed: FeedId) -> bool {
        self.members.contains(&feed)
    }

    /// Whether no row would find anything.
    pub(super) fn is_empty(&self) -> bool {
        self.twins.iter().all(Matcher::is_empty)
    }

    pub(super) fn has_room_for(&self, anchors: &Anchors) -> bool {
        self.twins[0].has_room_for(anchors)
    }

    pub(super) fn gate_payers(&self) -> impl Iterator<Item = (FeedId, usize)> {
        self.twins[0].gate_payers()
    }

    pub(super) fn insert(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        self.members.insert(feed);
        (self.twins.iter_mut()).for_each(|it| it.insert(feed, anchors));
    }

    pub(super) fn remove(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        self.members.remove(&feed);
        (self.twins.iter_mut()).for_each(|it| it.remove(feed, anchors));
    }

    pub(super) fn replace(&mut self, feed: FeedId, old: Option<&Anchors>, new: Option<&Anchors>) {
        (self.twins.iter_mut()).for_each(|it| it.replace(feed, old, new));
    }

    /// Finding a row's feed misses the cache five times, one after another. So many rows are first looked up in a loop
    /// that does nothing else, where they wait for memory together. `prefetch` is shown a feed that each may find.
    pub(super) fn warm<'a>(
        &self,
        rows: impl Iterator<Item = RowRef<'a>>,
        prefetch: impl Fn(FeedId),
    ) {
        let [Some(first), Some(second)] = self.twins.each_ref().map(|it| it.direct.first_exact())
        else {
            return;
        };
        let keys = SmallVec::<[_; 64]>::from_iter(rows.map(|it| first.key_of(it)));
        for key in keys {
            let found = [first, second].map(|it| it.first_under(key));
            found.into_iter().flatten().for_each(&prefetch);
        }
    }

    #[inline]
    pub(super) fn candidates(&self, row: RowRef<'_>, mut visit: impl FnMut(FeedId)) {
        // A feed that is missed or mistaken changes the sum, whatever the order.
        let weight = |feed: FeedId| 1 << 32 | u64::from(feed.0);
        let mut balance = 0u64;
        self.twins[0].candidates(row, |feed| {
            balance = balance.wrapping_add(weight(feed));
            visit(feed);
        });
        self.twins[1].candidates(row, |feed| balance = balance.wrapping_sub(weight(feed)));
        check(balance == 0, "index");
    }
}
