//! Why a recording could not be read. Only the cause says whether to try again, to go on without it, or to give up.

use std::fmt;
use std::sync::Arc;

use reprise_archive::ArchiveError;
use reprise_snapshot::SnapshotError;

use crate::poison::Poison;

/// An error that several callers are given, and whose cause each can still ask for.
#[derive(Clone, Debug)]
pub(crate) struct SharedError(Arc<anyhow::Error>);

impl From<anyhow::Error> for SharedError {
    fn from(error: anyhow::Error) -> Self {
        Self(Arc::new(error))
    }
}

impl fmt::Display for SharedError {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:#}", self.0)
    }
}

impl std::error::Error for SharedError {}

/// The cause of that type, however often the error has been shared or given a context.
pub fn cause_of<T: std::error::Error + Send + Sync + 'static>(error: &anyhow::Error) -> Option<&T> {
    (error.downcast_ref()).or_else(|| cause_of(&error.downcast_ref::<SharedError>()?.0))
}

/// Whether the store or the disk failed to answer. That says nothing of the recording, which another try may read.
pub fn may_pass(error: &anyhow::Error) -> bool {
    cause_of(error).is_some_and(ArchiveError::may_pass)
        || cause_of::<SnapshotError>(error).is_some_and(ArchiveError::may_snapshot_pass)
}

/// Whether the recording was read, and one of its inputs trips a fault in this program.
pub fn is_poison(error: &anyhow::Error) -> bool {
    cause_of::<Poison>(error).is_some()
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    #[test]
    fn a_shared_error_keeps_its_cause_and_its_words() {
        let failed = |error: io::Error| ArchiveError::Io {
            file: "log".into(),
            error,
        };
        let in_snapshot = |cause: ArchiveError| SnapshotError::Io {
            file: "pack".into(),
            error: io::Error::other(cause),
        };
        let share =
            |error: anyhow::Error| anyhow::Error::from(SharedError::from(error.context("a")));
        let (silent, gap) = (
            || failed(io::ErrorKind::TimedOut.into()),
            || ArchiveError::Incomplete("a gap".into()),
        );

        assert!(may_pass(&share(share(silent().into()))));
        assert!(may_pass(&share(in_snapshot(silent()).into())));
        assert!(!may_pass(&share(in_snapshot(gap()).into())));
        assert!(!may_pass(&share(gap().into())));
        assert_eq!(
            format!("{:#}", share(share(gap().into()))),
            "a: a: the archive is incomplete: a gap"
        );
    }
}
