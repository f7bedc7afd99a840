//! How the log fails.

use std::io;

use super::format::{OLDEST_VERSION, VERSION};
use crate::Owner;

/// Why a folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is another cluster's, or another node's.
    #[error("the data folder belongs to node {} of cluster {}", .0.node, .0.cluster)]
    Foreign(Owner),
    /// It has files of two logs that cannot both be this node's.
    #[error(
        "{0} is of another cluster or node than the rest of the log, and nothing has been changed. \
         Give the node a folder that has the files of only one"
    )]
    Mixed(String),
    /// A later release wrote it.
    #[error("the log is in format {0}, and this build reads none beyond format {VERSION}")]
    LaterFormat(u64),
    /// A release from before voters were lives wrote it. Nothing in it has been changed.
    #[error(
        "the log is in format {0}, and this build reads none before format {OLDEST_VERSION}. Keep this folder, \
         start a new cluster with empty ones, and restore each world into it from its archive, by \
         running `reprise restore` from the release that wrote this folder. See \"Data folders from before format 4\" in docs/operate/backups.md"
    )]
    EarlierFormat(u64),
    /// A file passes its checksums and still makes no sense.
    #[error("{0} holds records that this build does not understand")]
    Unreadable(String),
    /// The disk failed.
    #[error("the data folder cannot be read or written: {0}")]
    Io(#[from] io::Error),
}

/// Why records are not durable.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// There is no room. Nothing is lost, and the call may be made again.
    #[error("the disk is full")]
    Full,
    /// What the disk holds is unknown, and the node must stop. Every later call fails too.
    #[error("the log cannot be written: {0}")]
    Failed(io::Error),
}

impl LogError {
    /// For a write or a creation, which may be retried if it only lacked room. A sync never may.
    pub(super) fn from_write(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Failed(error),
        }
    }
}
