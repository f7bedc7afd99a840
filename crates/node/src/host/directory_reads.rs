//! How lately this node's copy of the directory is known to have been current.
//!
//! A copy that lacks a world may only be behind, however long it has lacked it. A [read](crate::commit::reads) by way
//! of the directory's primary proves otherwise, and one such read serves all of the node's worlds.

use reprise_types::{Moment, Position};

use super::context::Context;

#[derive(Default)]
pub(crate) struct DirectoryReads {
    /// Whether some world is waiting for a read that may not have begun.
    pub is_wanted: bool,
    /// When the last read began, and the era and position that it led to, until a majority's hashes have borne that out.
    pub unconfirmed: Option<(Moment, (u64, Position))>,
    /// The agreed directory has all that was committed before this.
    current_at: Option<Moment>,
}

impl Context<'_> {
    /// Whether the agreed directory has all that was committed before `moment`. If not, the copy gets another turn soon.
    pub(crate) fn knows_directory_at(&mut self, moment: Moment) -> bool {
        let (reads, agreed) = (&mut self.host.directory_reads, &self.host.agreed_directory);
        if let Some((began, _)) = reads.unconfirmed.take_if(|it| it.1 <= agreed.stamp()) {
            reads.current_at = Some(began);
        }
        let is_known = reads.current_at >= Some(moment);
        if !is_known {
            reads.is_wanted |= reads.unconfirmed.is_none();
            self.wake_after(self.tuning().peer_retry);
        }
        is_known
    }
}
