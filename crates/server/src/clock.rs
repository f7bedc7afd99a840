//! The process's clocks, as the actors see them.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use reprise_node::Now;
use reprise_types::{Moment, Timestamp};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn steady() -> Moment {
    Moment(0) + START.elapsed()
}

pub(crate) fn now() -> Now {
    Now {
        steady: steady(),
        wall: Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    }
}

pub(crate) fn earliest<const N: usize>(deadlines: [Option<Moment>; N]) -> Option<Moment> {
    deadlines.into_iter().flatten().min()
}
