//! An ordered map that keeps its hash and its size current, and that is copied by copying a pointer.

use std::borrow::Borrow;
use std::ops::{Bound, RangeBounds};

use reprise_types::wire;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128;

use crate::limits::MAP_ENTRY_OVERHEAD_BYTES;

#[derive(Clone, Debug)]
pub(crate) struct HashedMap<K: Ord, V> {
    entries: RedBlackTreeMapSync<K, (V, Summary)>,
    total: Summary,
}

/// The hash and the size of one entry, or the sums of those over a map.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Summary {
    hash: u128,
    bytes: u64,
}

impl Summary {
    fn of(key: &impl Serialize, value: &impl Serialize) -> Self {
        let encoded = wire::encode(&(key, value));
        Self {
            hash: xxh3_128(&encoded),
            bytes: MAP_ENTRY_OVERHEAD_BYTES + encoded.len() as u64,
        }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            hash: self.hash.wrapping_add(other.hash),
            bytes: self.bytes.wrapping_add(other.bytes),
        }
    }

    fn minus(self, other: Self) -> Self {
        Self {
            hash: self.hash.wrapping_sub(other.hash),
            bytes: self.bytes.wrapping_sub(other.bytes),
        }
    }
}

impl<K: Ord, V> Default for HashedMap<K, V> {
    fn default() -> Self {
        Self {
            entries: RedBlackTreeMapSync::new_sync(),
            total: Summary::default(),
        }
    }
}

impl<K: Ord + Clone + Serialize, V: Clone + Serialize> HashedMap<K, V> {
    pub(crate) fn hash(&self) -> u128 {
        self.total.hash
    }

    /// About how much memory it takes. Every copy of a world gets the same figure.
    pub(crate) fn bytes(&self) -> u64 {
        self.total.bytes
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

    pub(crate) fn last_key_through(&self, key: K) -> Option<&K> {
        self.entries.range(..=key).next_back().map(|it| it.0)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        let old = self.entries.get(&key).map(|it| it.1).unwrap_or_default();
        let new = Summary::of(&key, &value);
        self.total = self.total.minus(old).plus(new);
        self.entries.insert_mut(key, (value, new));
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        let (value, summary) = self.entries.get(key)?.clone();
        self.total = self.total.minus(summary);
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

    /// Whether a map that loses entries only by [`evict`](Self::evict) is large enough to have lost some.
    pub(crate) fn may_have_evicted(&self, limit: usize) -> bool {
        self.len() >= limit - limit / 16
    }

    /// Whether one entry is still what was hashed.
    pub(crate) fn is_intact(&self, key: &K) -> bool {
        self.entries
            .get(key)
            .is_some_and(|it| Summary::of(key, &it.0) == it.1)
    }

    /// Whether all of them are.
    pub(crate) fn is_sound(&self) -> bool {
        let sum = self
            .entries
            .values()
            .map(|it| it.1)
            .fold(Summary::default(), Summary::plus);
        sum == self.total && self.entries.keys().all(|key| self.is_intact(key))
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
