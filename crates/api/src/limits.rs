//! The bounds on requests that stand alone.

use std::time::Duration;

use reprise_limits::{Overdraft, PoolLimits, Share};

/// A gateway's unanswered HTTP requests and queries.
pub(crate) const MAX_PENDING_REQUESTS: usize = 1 << 13;
/// The memory of their plans, types and packed rows, of which a share may take more while it holds less than is free...
pub(crate) const LARGE_REQUESTS: PoolLimits = PoolLimits {
    overdraft: Overdraft::Anyone,
    ..PoolLimits::new(128 << 20, Share::PartOfFree(1))
};
/// ...for those that take more than this.
pub(crate) const SMALL_REQUEST_BYTES: usize = 16 << 10;
/// How long a publish may take, compiling included.
pub(crate) fn publish_timeout(module_bytes: usize) -> Duration {
    Duration::from_secs(60) + reprise_types::limits::time_to_compile(module_bytes)
}
/// The rows of one import, once they are packed. It is the largest input that is logged.
pub(crate) const MAX_IMPORT_BYTES: usize = 20 << 20;
/// A keyed request of more than this is sent to the log only once its key is known to have no receipt.
pub(crate) const INQUIRY_BYTES: usize = 64 << 10;
/// A type that takes no more than this to describe, and has no text or list, has only small values.
pub(crate) const SMALL_TYPE_BYTES: usize = 4 << 10;
/// An import's parts may weigh one part in this many of a node's memory. Writing them takes up to eight times
/// their weight, so that is the quarter which worlds are not given.
pub(crate) const MEMORY_PER_STAGED_BYTE: u64 = 32;
/// The memory of the inputs that one issued token's HTTP requests wait on...
pub(crate) const TOKEN_INPUTS: PoolLimits = PoolLimits::new(usize::MAX, Share::Fixed(64 << 20));
/// ...not counting those that take no more than this.
pub(crate) const SMALL_INPUT_BYTES: usize = 8 << 10;
