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

/// The archives of worlds that were lost at one moment end within so many intervals of each other, even after a failover.
pub(crate) const USUAL_LAG_INTERVALS: u32 = 6;
pub(crate) const LEAST_USUAL_LAG: Duration = Duration::from_secs(30);
/// How far apart a restore takes the nodes' clocks to be, where it must go by them.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_secs(30);
/// How many restores in a row may be read from the lives that they made, for want of a directory that has them.
pub(crate) const MAX_UNRECORDED_FOREBEARS: usize = 1024;
/// The objections that a refusal spells out. It names every world that is needed all the same.
pub(crate) const SHOWN_REASONS: usize = 10;
/// The segments of one log that are fetched side by side. Most are of a few seconds, and none is much over 8 MiB.
pub(crate) const PREFETCHED_SEGMENTS: usize = 8;
/// How often a restore asks a file system for a file before it gives up.
pub(crate) const READ_TRIES: u32 = 3;
/// What a state that is kept for a restore counts for, beside its rows.
pub(crate) const KEPT_STATE_BYTES: u64 = 16 << 20;
