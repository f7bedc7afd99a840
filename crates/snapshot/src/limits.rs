//! The sizes and ratios that shape snapshots.

/// The most that a block holds before compression. It is part of the format.
pub(super) const MAX_BLOCK_BYTES: usize = 512 << 10;
/// The most that a block takes on disk: noise grows a little when it is compressed.
pub(super) const MAX_STORED_BYTES: usize = MAX_BLOCK_BYTES + (8 << 10);
/// A block grows no more than this when it is decompressed, so a small forgery cannot fill the
/// memory. It is part of the format.
pub(super) const MAX_EXPANSION: usize = 64;
/// The memory that is set aside on a manifest's word, before the blocks have been seen.
pub(super) const MAX_RESERVED_BYTES: usize = 64 << 20;
/// A piece of a transfer, which is some whole blocks.
pub(super) const MAX_PIECE_BYTES: usize = 1 << 20;
/// A manifest. That of a 20 GB world takes a few megabytes at most.
pub(super) const MAX_MANIFEST_BYTES: u64 = 256 << 20;
/// A shard's layers, and so the depth to which reading one recurses. It is part of the format.
pub(super) const MAX_LAYERS: usize = 200;

pub(super) const COMPRESSION_LEVEL: i32 = 1;
/// What passing over unchanged entries counts for, as bytes of a step.
pub(super) const SKIP_COST_BYTES: usize = 512;
/// What a receiver writes between syncs.
pub(super) const RECEIVER_SYNC_BYTES: usize = 4 << 20;

/// A shard is due for rewriting when its patches come to this fraction of its base...
pub(super) const PATCH_DIVISOR: u64 = 5;
/// ...or when it has this many.
pub(super) const MANY_PATCHES: u64 = 64;
/// A snapshot may rewrite this multiple of the last one's patches, which is enough to keep up...
pub(super) const REWRITE_MULTIPLE: u64 = PATCH_DIVISOR + 1;
/// ...within these fractions of the world. Until it is done, what it rewrites is on disk twice.
pub(super) const LEAST_REWRITE_DIVISOR: u64 = 32;
pub(super) const MOST_REWRITE_DIVISOR: u64 = 6;
/// Packs are emptied until their dead blocks are under this fraction of the live ones.
pub(super) const DEAD_DIVISOR: u64 = 10;

/// Sizes that tests and the simulator make small. Any reader can read what any of them write.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotOptions {
    /// About how much a step compresses, writes and syncs.
    pub step_bytes: usize,
    /// The size of a shard before compression: the unit of rewriting, and of parallel loading.
    /// Each job that reads one holds it whole.
    pub shard_bytes: usize,
}

impl Default for SnapshotOptions {
    fn default() -> Self {
        Self {
            step_bytes: 4 << 20,
            shard_bytes: 8 << 20,
        }
    }
}
