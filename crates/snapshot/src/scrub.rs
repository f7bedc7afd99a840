//! Checking a snapshot's files against their checksums, a small part at a time.

use std::sync::Arc;

use super::{Result, Snapshot, SnapshotError, files};
use reprise_wal::Folder;

impl Snapshot {
    /// How many parts [`scrub`](Self::scrub) reads it in: its pieces, and then its manifest.
    pub fn part_count(&self) -> u32 {
        self.piece_count() + 1
    }

    /// Reads one part from the disk, and fails if it is not what was written.
    pub fn scrub(&self, folder: &dyn Folder, part: u32) -> Result<()> {
        if part < self.piece_count() {
            return self.read_piece(folder, part).map(drop);
        }
        let name = self.name();
        match files::read_manifest(folder, &name)? {
            Some(found) if found == self.encoded => Ok(()),
            Some(_) => Err(SnapshotError::damaged(&name, "it is not what was written")),
            None => Err(SnapshotError::damaged(&name, "it is missing")),
        }
    }

    /// Whether one is a clone of the other. It compares no bytes.
    pub fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.manifest, &other.manifest)
    }
}
