//! The bounds that more than one actor relies on, and those of the metrics. Those that are worth changing are in `Tuning`.

use std::time::Duration;

/// No retry waits longer than this, however many have gone before.
pub const MAX_RETRY_WAIT: Duration = Duration::from_secs(2);

/// The bytes of arguments in a call for which a nearly full queue may still have room.
pub const SMALL_CALL_BYTES: usize = 2 << 10;

/// Once may be the machine's fault. Twice at one place is the input's.
pub(crate) const ABORTS_BEFORE_QUARANTINE: usize = 2;

/// The reducers and the callers of one world that the metrics name.
pub(crate) const MAX_NAMED_REDUCERS: usize = 16;
pub(crate) const MAX_NAMED_CALLERS: usize = 5;
/// The callers among whom those are sought, and how long each stays after its last costly call.
pub(crate) const MAX_WATCHED_CALLERS: usize = 32;
pub(crate) const CALLER_MEMORY: Duration = Duration::from_mins(5);
