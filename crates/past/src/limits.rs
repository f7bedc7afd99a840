//! The bounds on what a replay remembers and spends.

use std::time::Duration;

/// The rounds of hash checks whose attestations may still be to come.
pub(crate) const OPEN_ROUNDS: usize = 16;

/// Reading this many rows takes about as long as replaying a transaction. A condition that reads more
/// is tested after only some of them, so that testing never takes most of the time.
pub(crate) const ROWS_PER_TRANSACTION: usize = 256;
/// The most transactions between two tests of a condition, which are all kept in memory.
pub(crate) const MAX_UNTESTED: usize = 1 << 16;
/// The rows that are shown of a condition's answer, and of each table that differs.
pub(crate) const EXAMPLE_ROWS: usize = 5;

/// How much log is searched for the next comparison of hashes, of which there are four a second.
pub(crate) const MAX_LOOK_AHEAD_BYTES: usize = 256 << 20;
/// The last segments of an archive that are searched for the steps of a restore.
pub(crate) const RECENT_SEGMENTS: usize = 32;

/// How many of the messages that crossed after a point are listed.
pub(crate) const MAX_CROSSINGS: usize = 100_000;
/// A message whose JSON would be longer than this is listed without its value.
pub(crate) const MAX_CROSSING_TEXT_BYTES: usize = 4 << 10;

/// How far a world's time may be ahead before an age is refused. A store's dates are in whole seconds.
pub(crate) const MAX_CLOCK_LEAD: Duration = Duration::from_secs(3);
