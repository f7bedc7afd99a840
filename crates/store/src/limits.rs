//! The sizes of tree nodes, which trade speed against memory and never decide an outcome; and two
//! prices, which do.

/// Converting a row costs a nominal microsecond for each tree that it goes into, and one more for
/// this many bytes. It decides where a slice of a migration ends.
pub(crate) const CONVERTED_BYTES_PER_US: usize = 256;
/// What an entry weighs beside its own bytes, for its place in a leaf. It counts towards a quota.
pub(crate) const ENTRY_WEIGHT: usize = 4;

/// The most that a leaf of several entries allocates. A larger entry has a leaf to itself.
pub(crate) const LEAF_BYTES: usize = 8192;
/// Entries in a leaf, so that small rows make small leaves, which are cheap to copy.
pub(crate) const LEAF_ENTRIES: usize = 64;
/// A leaf is not copied just to give back less than this.
pub(crate) const LEAST_TRIM_BYTES: usize = 512;
/// An entry this large is worth passing others along for, before a leaf grows to take it...
pub(crate) const SPILLED_BYTES: usize = 112;
/// ...to a leaf that is at most this far away.
pub(crate) const SPILL_REACH: usize = 2;
/// Children of a branch. Copying a branch touches the reference count of each.
pub(crate) const BRANCH_CHILDREN: usize = 32;
/// Branches on the way to a leaf. Only those on a tree's right edge are under a quarter full, so
/// no memory could hold a deeper tree.
pub(crate) const MAX_DEPTH: usize = 11;

/// The most rows that a scan of a secondary index looks up side by side.
pub(crate) const SCAN_BATCH_ROWS: usize = 16;

/// The paths that a store remembers: enough for a transaction's own reads and the hottest keys.
pub(crate) const HINTS: usize = 256;

/// What a processor fetches from memory at once.
pub(crate) const CACHE_LINE_BYTES: usize = 64;
/// The lookups that a [`Trail`](crate::Trail) remembers.
pub(crate) const TRAIL_STOPS: usize = 19;
/// The [`Lookups`](crate::Lookups) that are fetched side by side.
pub(crate) const PREFETCHED_STOPS: usize = 64;
/// The most that is fetched of one place: a whole leaf of a usual index.
pub(crate) const MAX_PREFETCH_BYTES: usize = 2047;
/// The tables whose trees are fetched at the start of an entry.
pub(crate) const WARMED_TABLES: usize = 32;
/// About how many rows a call writes.
pub const USUAL_CHANGES: usize = 3;
/// A list of changes keeps its room only if that is for no more than this many.
const KEPT_CHANGES: usize = 1 << 11;

/// Frees the spare room of a list of changes that has been unusually long. Otherwise each world would keep what its
/// largest import took.
#[inline]
pub fn free_unusual_room<T>(list: &mut Vec<T>) {
    if list.capacity() > KEPT_CHANGES {
        list.shrink_to_fit();
    }
}
