//! A [`Clock`] that the client's task keeps up, and that knows what time it is.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reprise_types::{Moment, Timestamp};
use tokio::time::Instant;

use crate::Clock;

/// The round trip and the world's clock. Clones share them, so a callback can keep one.
#[derive(Clone, Debug)]
pub struct LiveClock {
    pub(super) started: Instant,
    clock: Arc<Mutex<Clock>>,
}

impl LiveClock {
    pub(super) fn start() -> Self {
        let (started, clock) = (Instant::now(), Arc::default());
        Self { started, clock }
    }

    /// See [`Clock::round_trip`].
    pub fn round_trip(&self) -> Option<Duration> {
        self.lock().round_trip()
    }

    /// See [`Clock::now`].
    pub fn now(&self) -> Option<Timestamp> {
        self.lock().now(self.moment())
    }

    /// See [`Clock::render_time`].
    pub fn render_time(&self, delay: Duration) -> Option<Timestamp> {
        self.lock().render_time(self.moment(), delay)
    }

    /// See [`Clock::updated_at`]. In a callback, it is the time of the update that brought the change.
    pub fn updated_at(&self) -> Option<Timestamp> {
        self.lock().updated_at()
    }

    pub(super) fn moment(&self) -> Moment {
        Moment(0) + self.started.elapsed()
    }

    pub(super) fn set(&self, clock: Clock) {
        *self.lock() = clock;
    }

    fn lock(&self) -> MutexGuard<'_, Clock> {
        self.clock.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
