//! Counts the clients of some kind in each world, across all of a node's gateways.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_types::WorldId;

/// A count for each world that has any such client.
#[derive(Clone, Default)]
pub struct Census(Arc<Mutex<BTreeMap<WorldId, usize>>>);

/// A client is counted until this is dropped.
pub struct Counted(Census, WorldId);

impl Census {
    /// Counts one more.
    pub fn add(&self, world: WorldId) -> Counted {
        *self.counts().entry(world).or_default() += 1;
        Counted(self.clone(), world)
    }

    /// How many a world has now.
    pub fn count(&self, world: WorldId) -> usize {
        self.counts().get(&world).copied().unwrap_or(0)
    }

    fn counts(&self) -> MutexGuard<'_, BTreeMap<WorldId, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut counts = self.0.counts();
        if let Some(count) = counts.remove(&self.1).filter(|&it| it > 1) {
            counts.insert(self.1, count - 1);
        }
    }
}
