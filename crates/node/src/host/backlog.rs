//! How much log a node is keeping only because the archive does not have it yet.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The sum of the copies' shares.
pub(crate) type Backlog = Arc<AtomicU64>;

/// One copy's part of it, which goes when the copy does.
#[derive(Default)]
pub(crate) struct Share {
    bytes: u64,
    of: Option<Backlog>,
}

impl Share {
    /// Returns the node's new total.
    pub(crate) fn set(&mut self, bytes: u64, of: &Backlog) -> u64 {
        if bytes != self.bytes {
            let growth = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
            self.of
                .get_or_insert_with(|| of.clone())
                .fetch_add(growth, Ordering::Relaxed);
        }
        of.load(Ordering::Relaxed)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        (self.of.iter()).for_each(|total| _ = total.fetch_sub(self.bytes, Ordering::Relaxed));
    }
}
