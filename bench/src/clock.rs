//! The one clock that every thread reads, so that one player's times can be set against another's.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Instant;

use reprise_types::Moment;

/// The stretch of a run that is measured.
pub(crate) type Window = Range<Moment>;

pub(crate) fn now() -> Moment {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment(0) + START.elapsed()
}

pub(crate) fn seconds(window: &Window) -> f64 {
    window.end.since(window.start).as_secs_f64()
}
