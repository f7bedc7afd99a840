//! What can go wrong with a snapshot. Every error names a file.

use std::io;

/// Why a snapshot could not be written, read or received.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// A file is missing, or is not what was written.
    #[error("{file} is damaged: {problem}")]
    Damaged {
        /// Its name.
        file: String,
        /// What is wrong with it.
        problem: String,
    },
    /// A file has a bad sector. It needs replacing, but may yet be read again, so it should not be removed first.
    #[error("{file} is damaged: the sector at byte {start} cannot be read")]
    Unreadable {
        /// Its name.
        file: String,
        /// Where the sector begins.
        start: u64,
    },
    /// A manifest was written by a later release.
    #[error("{file} is in format {version}, which this program does not read")]
    OtherFormat {
        /// Its name.
        file: String,
        /// Its format.
        version: u32,
    },
    /// The disk failed, or is full.
    #[error("{file}: {error}")]
    Io {
        /// The file that was in use.
        file: String,
        /// What the disk said.
        error: io::Error,
    },
}

impl SnapshotError {
    /// Whether the same work may succeed once there is room.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::StorageFull)
    }

    /// Whether a file has to be replaced.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Unreadable { .. })
    }

    pub(super) fn damaged(file: &str, problem: impl ToString) -> Self {
        Self::Damaged {
            file: file.into(),
            problem: problem.to_string(),
        }
    }
}

/// Blames a failure on a file.
pub(super) fn at(file: &str) -> impl Fn(io::Error) -> SnapshotError {
    move |error| match error.kind() {
        io::ErrorKind::NotFound => SnapshotError::damaged(file, "it is missing"),
        _ => SnapshotError::Io {
            file: file.into(),
            error,
        },
    }
}
