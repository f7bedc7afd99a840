//! A queue that holds each key once, and passes over none for ever.

use std::collections::BTreeMap;
use std::ops::Bound;

/// Keys leave in their own order, going round. So one that is taken out and put back keeps its place.
pub(crate) struct RoundRobin<Key, Value> {
    items: BTreeMap<Key, Value>,
    last: Option<Key>,
}

impl<Key, Value> Default for RoundRobin<Key, Value> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            last: None,
        }
    }
}

impl<Key: Copy + Ord, Value> RoundRobin<Key, Value> {
    pub(crate) fn insert(&mut self, key: Key, value: Value) {
        self.items.insert(key, value);
    }

    pub(crate) fn remove(&mut self, key: Key) -> Option<Value> {
        self.items.remove(&key)
    }

    pub(crate) fn contains(&self, key: Key) -> bool {
        self.items.contains_key(&key)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(crate) fn pop(&mut self) -> Option<(Key, Value)> {
        let after = self.last.map_or(Bound::Unbounded, Bound::Excluded);
        let mut items = self.items.range((after, Bound::Unbounded));
        let (&key, _) = items.next().or_else(|| self.items.first_key_value())?;
        self.last = Some(key);
        self.items.remove_entry(&key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_returns_at_once_waits_for_the_others() {
        let mut queue = RoundRobin::default();
        [3, 1, 2].into_iter().for_each(|it| queue.insert(it, ()));

        let order = [(); 5].map(|()| {
            queue.insert(1, ());
            queue.pop().unwrap().0
        });

        assert_eq!(order, [1, 2, 3, 1, 1]);
    }
}
