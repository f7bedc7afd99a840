//! An ordered map that keeps its hash current, and that is copied by copying a pointer.

use std::borrow::Borrow;
use std::ops::{Bound, RangeBounds};

use reprise_types::wire;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Debug)]
pub(crate) struct HashedMap<K: Ord, V> {
    /// Each value has the hash of its entry beside it.
    entries: RedBlackTreeMapSync<K, (V, u128)>,
    hash: u128,
}

impl<K: Ord, V> Default for HashedMap<K, V> {
    fn default() -> Self {
        Self {
            entries: RedBlackTreeMapSync::new_sync(),
            hash: 0,
        }
    }
}

fn hash_of(key: &impl Serialize, value: &impl Serialize) -> u128 {
    xxh3_128(&wire::encode(&(key, value)))
}

impl<K: Ord + Clone + Serialize, V: Clone + Serialize> HashedMap<K, V> {
    pub(crate) fn hash(&self) -> u128 {
        self.hash
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.size()
    }

    pub(crate) fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.entries.get(key).map(|it| &it.0)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, it)| (key, &it.0))
    }

    pub(crate) fn range<R: RangeBounds<K>>(
        &self,
        range: R,
    ) -> impl Iterator<Item = &V> + use<'_, K, V, R> {
        self.entries.range(range).map(|(_, it)| &it.0)
    }

    pub(crate) fn keys_after(&self, key: K) -> impl Iterator<Item = &K> {
        let later = (Bound::Excluded(key), Bound::Unbounded);
        self.entries.range(later).map(|it| it.0)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        let (old, new) = (
            self.entries.get(&key).map_or(0, |it| it.1),
            hash_of(&key, &value),
        );
        self.hash = self.hash.wrapping_sub(old).wrapping_add(new);
        self.entries.insert_mut(key, (value, new));
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        let (value, hash) = self.entries.get(key)?.clone();
        self.hash = self.hash.wrapping_sub(hash);
        self.entries.remove_mut(key);
        Some(value)
    }

    pub(crate) fn set(&mut self, key: K, value: Option<V>) {
        match value {
            Some(value) => self.insert(key, value),
            None => _ = self.remove(&key),
        }
    }

    /// If it has over `limit` entries, removes the oldest sixteenth, and returns the age of the last of those.
    pub(crate) fn evict<A: Ord>(&mut self, limit: usize, age: impl Fn(&V) -> A) -> Option<A> {
        if self.len() <= limit {
            return None;
        }
        let mut aged = Vec::from_iter(self.iter().map(|(key, value)| (age(value), key.clone())));
        aged.select_nth_unstable(limit / 16);
        aged.truncate(limit / 16 + 1);
        aged.iter().for_each(|(_, key)| _ = self.remove(key));
        aged.pop().map(|it| it.0)
    }

    /// Whether one entry is still what was hashed.
    pub(crate) fn is_intact(&self, key: &K) -> bool {
        self.entries
            .get(key)
            .is_some_and(|it| hash_of(key, &it.0) == it.1)
    }

    /// Whether all of them are.
    pub(crate) fn is_sound(&self) -> bool {
        let sum = self
            .entries
            .values()
            .map(|it| it.1)
            .fold(0, u128::wrapping_add);
        sum == self.hash && self.entries.keys().all(|key| self.is_intact(key))
    }
}

impl<K: Ord + Clone + Serialize, V: Clone + Serialize> Serialize for HashedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, K, V> Deserialize<'de> for HashedMap<K, V>
where
    K: Ord + Clone + Serialize + Deserialize<'de>,
    V: Clone + Serialize + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (key, value) in Vec::deserialize(deserializer)? {
            map.insert(key, value);
        }
        Ok(map)
    }
}
