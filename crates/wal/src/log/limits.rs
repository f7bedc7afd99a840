//! The log's bounds.

/// A segment takes no more frames once it is this long, unless the options say otherwise.
pub(super) const SEGMENT_BYTES: u64 = 64 << 20;
/// The padding that is written ahead of the frames, unless the options say otherwise...
pub(super) const PADDING_BYTES: u64 = 128 << 10;
/// ...if it would hold this many frames like the last...
pub(super) const LEAST_FRAMES_PER_PADDING: u64 = 8;
/// ...and one part in this many of the segment has been written.
pub(super) const UNPADDED_DIVISOR: u64 = 32;
/// Segment files are created this many at a time, to share one sync of the folder.
pub(super) const SEGMENTS_PER_FOLDER_SYNC: u64 = 16;
/// Old entries are carried forward only to free this many times their size.
pub(super) const CARRY_GAIN: u64 = 4;
/// A frame carries this fraction of a segment, or as much as its own records if they are more.
pub(super) const CARRY_PIECES: u64 = 256;
/// The entries that one frame looks through for some to carry.
pub(super) const CARRY_SEARCH_ENTRIES: usize = 4096;
/// Copies of damaged segments that are kept.
pub(super) const EVIDENCE_FILES: usize = 4;
/// The logs that a mark remembers besides the present one.
pub(super) const DISPLACED_LOGS: usize = 4;
/// One frame in so many has a long recap.
pub(super) const LONG_RECAP_EVERY: u64 = 32;
/// The frames that a long recap covers. It sees past 96 lost frames, and a 4 KiB sector holds fewer.
pub(super) const LONG_RECAP_FRAMES: u64 = 128;
/// One step of a scrub reads this much, or one frame if that is more.
pub(super) const SCRUB_STEP_BYTES: u64 = 256 << 10;
