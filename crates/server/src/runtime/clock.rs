//! The process's clocks, as the actors see them.

use std::sync::LazyLock;
use std::time::SystemTime;

use reprise_node::Now;
use reprise_types::{Moment, Timestamp};

static START_US: LazyLock<i64> = LazyLock::new(steady_us);

pub(crate) fn steady() -> Moment {
    let start_us = start_us();
    Moment(steady_us() - start_us)
}

/// What the machine's steady clock read when this process's read zero.
pub(crate) fn start_us() -> i64 {
    *START_US
}

fn steady_us() -> i64 {
    reprise_os::clock::steady().as_micros() as i64
}

pub(crate) fn now() -> Now {
    let calendar = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now {
        steady: steady(),
        wall: Timestamp(calendar.0 + skew_us()),
    }
}

/// For tests on real processes: the calendar is wrong by as many seconds as the file that
/// `REPRISE_SKEW_FILE` names has bytes, ahead or, if `.behind` is added to its name, behind. A length
/// is cheap to read and changes at once. A release build has none of this.
fn skew_us() -> i64 {
    static FILE: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("REPRISE_SKEW_FILE").ok());
    if !cfg!(debug_assertions) {
        return 0;
    }
    let length = |path: &str| std::fs::metadata(path).map_or(0, |it| it.len().cast_signed());
    let seconds = |file: &String| length(file) - length(&format!("{file}.behind"));
    FILE.as_ref().map_or(0, seconds) * 1_000_000
}

pub(crate) fn earliest<const N: usize>(deadlines: [Option<Moment>; N]) -> Option<Moment> {
    deadlines.into_iter().flatten().min()
}
