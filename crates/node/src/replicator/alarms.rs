//! At most one moment for each of many keys, earliest first.

use std::collections::BTreeSet;
use std::hash::Hash;

use reprise_types::Moment;
use rustc_hash::FxHashMap;

pub(crate) struct Alarms<Key> {
    by_key: FxHashMap<Key, Moment>,
    by_moment: BTreeSet<(Moment, Key)>,
}

impl<Key> Default for Alarms<Key> {
    fn default() -> Self {
        Self {
            by_key: FxHashMap::default(),
            by_moment: BTreeSet::new(),
        }
    }
}

impl<Key: Copy + Ord + Hash> Alarms<Key> {
    /// Replaces the key's alarm, or cancels it.
    pub(crate) fn set(&mut self, key: Key, moment: Option<Moment>) {
        if self.by_key.get(&key) == moment.as_ref() {
            return;
        }
        if let Some(old) = self.by_key.remove(&key) {
            self.by_moment.remove(&(old, key));
        }
        if let Some(moment) = moment {
            self.by_key.insert(key, moment);
            self.by_moment.insert((moment, key));
        }
    }

    /// Brings the key's alarm forward to this moment, or sets one.
    pub(crate) fn set_by(&mut self, key: Key, moment: Moment) {
        if self.by_key.get(&key).is_none_or(|&it| it > moment) {
            self.set(key, Some(moment));
        }
    }

    pub(crate) fn next(&self) -> Option<Moment> {
        self.by_moment.first().map(|&(moment, _)| moment)
    }

    pub(crate) fn take_due(&mut self, now: Moment) -> Option<Key> {
        let &(_, key) = self
            .by_moment
            .first()
            .filter(|(moment, _)| *moment <= now)?;
        self.set(key, None);
        Some(key)
    }
}
