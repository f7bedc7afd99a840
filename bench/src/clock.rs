//! The one clock that every thread reads, so that one player's times can be set against another's.

use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Instant;

use reprise_types::Moment;
use serde::{Deserialize, Serialize};

/// The stretch of a run that is measured.
pub(crate) type Window = Range<Moment>;

/// How a [`Moment`] is sent to another process.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Moment")]
pub(crate) struct SentMoment(i64);

static OFFSET_MICROS: AtomicI64 = AtomicI64::new(0);

pub(crate) fn now() -> Moment {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment(OFFSET_MICROS.load(Relaxed)) + START.elapsed()
}

/// Moves the clock, to agree with another process's. No player may be playing.
pub(crate) fn shift(micros: i64) {
    OFFSET_MICROS.fetch_add(micros, Relaxed);
}

pub(crate) fn seconds(window: &Window) -> f64 {
    window.end.since(window.start).as_secs_f64()
}
