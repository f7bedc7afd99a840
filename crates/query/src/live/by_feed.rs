//! Something that some feeds have, kept where their ids say. So it takes one cache miss, which can be started early.

use std::ops::Index;

use super::FeedId;

pub(super) struct ByFeed<T> {
    slots: Vec<Option<T>>,
    len: usize,
}

impl<T> Default for ByFeed<T> {
    fn default() -> Self {
        let (slots, len) = (Vec::new(), 0);
        Self { slots, len }
    }
}

impl<T> ByFeed<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn get(&self, id: &FeedId) -> Option<&T> {
        self.slots.get(id.place())?.as_ref()
    }

    pub(super) fn get_mut(&mut self, id: &FeedId) -> Option<&mut T> {
        self.slots.get_mut(id.place())?.as_mut()
    }

    pub(super) fn get_or_insert_with(&mut self, id: FeedId, make: impl FnOnce() -> T) -> &mut T {
        if self.slots.len() <= id.place() {
            self.slots.resize_with(id.place() + 1, || None);
        }
        self.len += usize::from(self.slots[id.place()].is_none());
        self.slots[id.place()].get_or_insert_with(make)
    }

    pub(super) fn remove(&mut self, id: &FeedId) -> Option<T> {
        let removed = self.slots.get_mut(id.place())?.take()?;
        self.len -= 1;
        Some(removed)
    }

    /// In order.
    pub(super) fn ids(&self) -> impl Iterator<Item = FeedId> {
        let slots = (0..).map(FeedId).zip(&self.slots);
        slots.filter_map(|(id, slot)| slot.as_ref().map(|_| id))
    }

    pub(super) fn prefetch(&self, id: FeedId) {
        (self.slots.get(id.place()).into_iter()).for_each(reprise_store::prefetch);
    }
}

impl<T> Index<&FeedId> for ByFeed<T> {
    type Output = T;

    fn index(&self, id: &FeedId) -> &T {
        self.get(id).expect("the feed has one")
    }
}
