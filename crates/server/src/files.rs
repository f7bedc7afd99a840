//! Shares out the files that the process may open, so that nothing takes those which the log needs.

use reprise_os::process::file_limit;

use crate::limits::{FILES_KEPT_DIVISOR, FILES_PER_ATTEMPT, MAX_ATTEMPTS, MAX_FILES_TO_SHRED};

#[derive(Clone, Copy)]
pub(crate) struct FileShares {
    /// The connections of clients, and those that are opened for their requests.
    pub(crate) clients: usize,
    /// The HTTP calls that may be under way for worlds, and also the connections that they may leave idle.
    pub(crate) attempts: usize,
    /// The removed files that may wait to be freed. They are a small part of the share that is kept for the disk.
    pub(crate) shredded: usize,
}

impl FileShares {
    pub(crate) fn of_process() -> Self {
        let files = file_limit();
        let kept = files / FILES_KEPT_DIVISOR;
        let attempts = (kept / FILES_PER_ATTEMPT).clamp(2, MAX_ATTEMPTS);
        Self {
            clients: (files - kept).saturating_sub(attempts * FILES_PER_ATTEMPT),
            attempts,
            shredded: (kept / FILES_KEPT_DIVISOR).min(MAX_FILES_TO_SHRED),
        }
    }
}
