//! The sizes that shape an archive.

/// A segment takes no more entries once it has this many bytes of them.
pub(crate) const SEGMENT_BYTES: usize = 8 << 20;
/// The most that a segment can hold before compression, with the largest entry as its last.
pub(crate) const MAX_SEGMENT_BYTES: usize = 64 << 20;
pub(crate) const COMPRESSION_LEVEL: i32 = 1;

/// The periods that a retention is cut into. Each holds one whole copy of the world.
pub(crate) const PERIODS_PER_RETENTION: u32 = 4;
/// The pieces of a snapshot, of 1 MiB at most, that a reader keeps. Shards' patches share them.
pub(crate) const CACHED_PIECES: usize = 256;
/// The entries that a copy compares with its own. Fewer might all be empty, and alike in two histories.
pub(crate) const COMPARED_ENTRIES: u64 = 4;
/// The earlier lives of its name that a new one looks at. A match's key may be used again without end.
pub(crate) const MAX_NAMESAKES: usize = 64;

/// The earlier lulls of one world that a heartbeat repeats.
pub(crate) const MAX_REPEATED_LULLS: usize = 8;

/// A search for a deleted world's name lists the lives of this many names, and then lets other spools be sent.
pub(crate) const NAMES_PER_SEARCH_STEP: usize = 8;
