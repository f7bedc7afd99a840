//! What can go wrong with an archive. Every error names a file.

use std::io;

use reprise_snapshot::SnapshotError;

/// Why an archive could not be written or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ArchiveError {
    /// A file is not what was written.
    #[error("{file} is damaged: {problem}")]
    Damaged { file: String, problem: String },
    /// A file is sound, but belongs to another world or another place in this one.
    #[error("{file} does not belong here: it was written as {home}")]
    Foreign { file: String, home: String },
    /// A file was written by a later release.
    #[error("{file} is in format {version}, which is newer than this program")]
    Newer { file: String, version: u32 },
    /// A file was written by a release whose formats this one does not read.
    #[error(
        "{file} is in format {version}, which this program no longer reads; run `reprise restore` \
         with the release that wrote it"
    )]
    Older { file: String, version: u32 },
    /// Something is missing.
    #[error("the archive is incomplete: {0}")]
    Incomplete(String),
    /// The bucket failed, or cannot be reached.
    #[error("{file}: {error}")]
    Io { file: String, error: io::Error },
    /// A snapshot cannot be read.
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
}

impl ArchiveError {
    /// Whether the store failed to answer, which says nothing of what it has.
    pub fn may_pass(&self) -> bool {
        match self {
            Self::Io { .. } => true,
            Self::Snapshot(error) => Self::may_snapshot_pass(error),
            _ => false,
        }
    }

    /// The same for the reading of a snapshot, whose files may be an archive's.
    pub fn may_snapshot_pass(error: &SnapshotError) -> bool {
        let SnapshotError::Io { error, .. } = error else {
            return false;
        };
        (error.get_ref().and_then(|it| it.downcast_ref())).is_none_or(Self::may_pass)
    }

    pub(crate) fn damaged(file: &str, problem: impl ToString) -> Self {
        Self::Damaged {
            file: file.into(),
            problem: problem.to_string(),
        }
    }

    /// For a file that counts as missing unless it is sound.
    pub(crate) fn or_default_if_damaged<T: Default>(self) -> Result<T, Self> {
        match self {
            Self::Damaged { .. } | Self::Foreign { .. } => Ok(T::default()),
            error => Err(error),
        }
    }
}

/// Blames a failure on a file.
pub(crate) fn at(file: &str) -> impl Fn(io::Error) -> ArchiveError {
    move |error| ArchiveError::Io {
        file: file.into(),
        error,
    }
}
