//! Shares out the attempts that a node makes at once, so that calls to a silent service hold up no others.
//!
//! Half of the places go to whoever comes first. Of the other half, a world has one at a time for each service.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use reprise_types::WorldId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

pub(super) struct Turns {
    common: Semaphore,
    reserved: Semaphore,
    /// For each world and service with an attempt that waits or is under way, the right to a reserved place.
    lanes: Mutex<HashMap<(WorldId, String), Weak<Semaphore>>>,
}

/// An attempt's place, until this is dropped.
pub(super) struct Turn<'a> {
    _place: Option<SemaphorePermit<'a>>,
    _lane: Option<OwnedSemaphorePermit>,
}

impl Turns {
    pub(super) fn new(places: usize) -> Self {
        Self {
            common: Semaphore::new(places / 2),
            reserved: Semaphore::new(places / 2),
            lanes: Mutex::default(),
        }
    }

    pub(super) async fn take(&self, world: WorldId, service: String) -> Turn<'_> {
        let reserved = async {
            let _lane = self.lane((world, service)).acquire_owned().await.ok();
            let _place = self.reserved.acquire().await.ok();
            Turn { _place, _lane }
        };
        tokio::select! {
            biased;
            place = self.common.acquire() => Turn { _place: place.ok(), _lane: None },
            turn = reserved => turn,
        }
    }

    fn lane(&self, key: (WorldId, String)) -> Arc<Semaphore> {
        let mut lanes = self.lanes.lock();
        if let Some(lane) = lanes.get(&key).and_then(Weak::upgrade) {
            return lane;
        }
        if lanes.len() == lanes.capacity() {
            lanes.retain(|_, it| it.strong_count() > 0);
            let in_use = lanes.len();
            lanes.reserve(in_use);
        }
        let lane = Arc::new(Semaphore::new(1));
        lanes.insert(key, Arc::downgrade(&lane));
        lane
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn calls_that_hang_leave_a_place_for_another_world_and_another_service() {
        let turns = Turns::new(16);
        let take = |world, service: &str| turns.take(WorldId(world), service.into()).now_or_never();

        let _hanging = Vec::from_iter((0..100).map(|it| take(it % 4, "silent")));

        assert!(take(0, "silent").is_none());
        assert!(
            [take(0, "shop"), take(9, "silent")]
                .iter()
                .all(Option::is_some)
        );
    }
}
