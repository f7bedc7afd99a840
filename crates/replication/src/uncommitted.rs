//! How much a primary has proposed that is not yet committed.
//!
//! The `raft` crate has such a count, but lowers it only as it gives out committed entries, which a
//! [cruising](crate::express) group seldom asks for.

use std::collections::VecDeque;

use reprise_types::LogIndex;

#[derive(Default)]
pub(crate) struct Uncommitted {
    /// The index and size of each entry, in order.
    entries: VecDeque<(LogIndex, usize)>,
    bytes: usize,
}

impl Uncommitted {
    /// Whether an entry of this size keeps within `limit`. An empty entry always does, and so does the only one.
    pub(crate) fn has_room_for(&self, bytes: usize, limit: usize) -> bool {
        bytes == 0 || self.bytes == 0 || self.bytes + bytes <= limit
    }

    pub(crate) fn add(&mut self, index: LogIndex, bytes: usize) {
        self.entries.push_back((index, bytes));
        self.bytes += bytes;
    }

    pub(crate) fn on_commit(&mut self, commit: LogIndex) {
        while let Some((_, bytes)) = self.entries.pop_front_if(|it| it.0 <= commit) {
            self.bytes -= bytes;
        }
    }

    pub(crate) fn free_buffer(&mut self) {
        self.entries.shrink_to_fit();
    }
}
