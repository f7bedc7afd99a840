//! The places for HTTP connections. An idle connection keeps its place only while no one else needs it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::limits::{EVICTION_WAIT, LEAST_IDLE_TIME};

pub(crate) struct Places {
    free: Arc<Semaphore>,
    /// What ends each idle connection, by when it became idle and by its number.
    idle: Mutex<BTreeMap<(Instant, u64), CancellationToken>>,
    taken: AtomicU64,
    /// Whether a new connection is waiting, and no other has been idle for long.
    is_crowded: AtomicBool,
}

/// One connection's.
pub(super) struct Place {
    places: Arc<Places>,
    number: u64,
    idle_since: Mutex<Option<Instant>>,
    /// Cancelled once the connection is to end, as soon as it has sent what it owes.
    pub(super) ending: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    pub(super) fn new(count: usize) -> Arc<Self> {
        Arc::new(Self {
            free: Arc::new(Semaphore::new(count)),
            idle: Mutex::default(),
            taken: AtomicU64::new(0),
            is_crowded: AtomicBool::new(false),
        })
    }

    /// Waits for a place, and makes room if there is none. Only one task may be doing so.
    pub(super) async fn take(self: &Arc<Self>) -> Place {
        let mut waiting = pin!(self.free.clone().acquire_owned());
        let permit = loop {
            if self.free.available_permits() == 0 {
                self.is_crowded.store(!self.close_idlest(), Relaxed);
            }
            if let Ok(permit) = timeout(EVICTION_WAIT, &mut waiting).await {
                break permit.expect("it is never closed");
            }
        };
        self.is_crowded.store(false, Relaxed);
        Place {
            places: self.clone(),
            number: self.taken.fetch_add(1, Relaxed),
            idle_since: Mutex::new(None),
            ending: CancellationToken::new(),
            _permit: permit,
        }
    }

    /// Ends the connection that has been idle longest, and says whether there was one. One that has only just
    /// been used is spared, since its next request may be on the way.
    pub(crate) fn close_idlest(&self) -> bool {
        let mut idle = self.idle.lock();
        let idlest = idle.first_entry();
        let idlest = idlest.filter(|it| it.key().0.elapsed() >= LEAST_IDLE_TIME);
        idlest.map(|it| it.remove().cancel()).is_some()
    }
}

impl Place {
    /// A connection is idle from its start, or from an answer, until the next request's headers have all come.
    pub(super) fn set_idle(&self, is_idle: bool) {
        let now = is_idle.then(Instant::now);
        let before = std::mem::replace(&mut *self.idle_since.lock(), now);
        let mut idle = self.places.idle.lock();
        if let Some(since) = before {
            idle.remove(&(since, self.number));
        }
        idle.extend(now.map(|since| ((since, self.number), self.ending.clone())));
    }

    /// Whether the connection should end with the answer that it is about to send.
    pub(super) fn is_wanted(&self) -> bool {
        self.places.is_crowded.load(Relaxed)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.set_idle(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_newcomer_takes_the_place_of_the_idlest_connection_and_of_no_busy_one() {
        let places = Places::new(3);
        let [busy, idlest, idle] = [
            places.take().await,
            places.take().await,
            places.take().await,
        ];
        for place in [&busy, &idlest, &idle] {
            place.set_idle(true);
        }
        busy.set_idle(false);
        let leave = async move {
            idlest.ending.cancelled().await;
            drop(idlest);
        };

        tokio::join!(places.take(), leave);

        assert!(!busy.ending.is_cancelled() && !busy.is_wanted());
    }

    #[tokio::test]
    async fn while_all_are_busy_the_next_to_answer_gives_way() {
        let places = Places::new(1);
        let busy = places.take().await;
        let answer = async move {
            while !busy.is_wanted() {
                tokio::task::yield_now().await;
            }
            assert!(!busy.ending.is_cancelled());
        };

        let (newcomer, ()) = tokio::join!(places.take(), answer);

        assert!(!newcomer.is_wanted());
    }
}
