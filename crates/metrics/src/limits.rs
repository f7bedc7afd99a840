//! The bounds on how many series one world adds to the metrics.

use std::time::Duration;

/// The reducers and the callers of one world that the metrics name.
pub(crate) const MAX_NAMED_REDUCERS: usize = 16;
pub(crate) const MAX_NAMED_CALLERS: usize = 5;
/// The callers among whom those are sought, and how long each stays after its last costly call.
pub(crate) const MAX_WATCHED_CALLERS: usize = 32;
pub(crate) const CALLER_MEMORY: Duration = Duration::from_mins(5);
/// A repeating timer keeps failing once it has failed so many times in a row.
pub(crate) const FAILURES_TO_ALARM: u64 = 3;
/// How many failing timers of one table are followed. Others take their places as those succeed.
pub(crate) const MAX_FOLLOWED_TIMERS: usize = 8;
