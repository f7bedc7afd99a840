//! Snapshots: a whole world at one log entry, written while play goes on.
//!
//! Each index is cut by key into *shards*. A shard is a *base* of entries and then one *patch* for
//! each later snapshot that found it changed, until the patches are worth folding into a new base.
//! These layers lie as compressed *blocks* in *packs*, files that never change and that snapshots
//! share. A *manifest* names every block and its checksum. It is written last, and renaming it into
//! place is what makes a snapshot exist.
//!
//! Everything here blocks on the disk and nothing starts a thread. Work comes in small pieces that
//! are `Send`, for the caller to pace or to run side by side:
//!
//! - [`Writer`] writes a snapshot, a step at a time.
//! - [`Check`] reads one back and recomputes its hashes; [`Load`] also keeps the rows.
//! - [`Snapshot::read_piece`] and [`Receiver`] carry one to a peer.
//! - [`list`], [`Snapshot::open`] and [`remove_unused`] look after the folder.

mod block;
mod error;
mod files;
mod index_writer;
mod layer;
mod limits;
mod load;
mod manifest;
mod packer;
mod policy;
mod transfer;
mod writer;

use std::sync::Arc;

use reprise_store::Checkpoint;
use reprise_types::{Bytes, Epoch, LogIndex, Position, WorldId};
use reprise_world::Hashes;
use serde::{Deserialize, Serialize};

pub use self::error::SnapshotError;
pub use self::files::{list, remove_unused};
pub use self::limits::SnapshotOptions;
pub use self::load::{Check, Load, ShardJob, ShardRead};
use self::manifest::Manifest;
use self::transfer::Piece;
pub use self::transfer::{Need, Receiver};
pub use self::writer::{Step, Writer};
use crate::Folder;

type Result<T, E = SnapshotError> = std::result::Result<T, E>;

/// Which world a snapshot is of, and the last log entry that it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The world.
    pub world: WorldId,
    /// The entry's place in the log.
    pub index: LogIndex,
    /// The entry's epoch.
    pub epoch: Epoch,
}

/// A snapshot's manifest, which holds no rows and is cheap to clone.
#[derive(Clone)]
pub struct Snapshot {
    manifest: Arc<Manifest>,
    encoded: Bytes,
    pieces: Arc<[Piece]>,
    /// Where the living world's stores were when they matched this snapshot, if they ever did.
    moments: Option<[Checkpoint; 2]>,
}

impl Snapshot {
    /// Reads the manifest of one of the snapshots that [`list`] found.
    pub fn open(folder: &dyn Folder, world: WorldId, index: LogIndex) -> Result<Self> {
        let name = files::manifest_name(world, index);
        let snapshot = Self::decode(&name, files::read_manifest(folder, &name)?)?;
        let label = snapshot.label();
        match (label.world, label.index) == (world, index) {
            true => Ok(snapshot),
            false => Err(SnapshotError::damaged(&name, "it has the wrong name")),
        }
    }

    /// Reads the manifest of a world's newest snapshot, if it has any.
    pub fn newest(folder: &dyn Folder, world: WorldId) -> Result<Option<Self>> {
        let index = list(folder)?.get(&world).and_then(|it| it.last().copied());
        (index.map(|index| Self::open(folder, world, index))).transpose()
    }

    /// What it is a snapshot of.
    pub fn label(&self) -> Label {
        self.manifest.label
    }

    /// Where the world stood.
    pub fn position(&self) -> Position {
        self.manifest.position
    }

    /// The hashes that the living world had. [`Check`] tells whether the files bear them out.
    pub fn hashes(&self) -> Hashes {
        self.manifest.hashes
    }

    /// The manifest as it is on disk, and as a [`Receiver`] wants it.
    pub fn manifest(&self) -> &Bytes {
        &self.encoded
    }

    /// The size of its files, including what only older snapshots needed of them.
    pub fn disk_bytes(&self) -> u64 {
        self.encoded.len() as u64 + self.manifest.packs.values().sum::<u64>()
    }

    fn new(manifest: Manifest, encoded: Bytes) -> Self {
        Self {
            pieces: transfer::pieces(&manifest).into(),
            manifest: Arc::new(manifest),
            encoded,
            moments: None,
        }
    }

    fn decode(name: &str, encoded: Bytes) -> Result<Self> {
        Ok(Self::new(Manifest::decode(name, &encoded)?, encoded))
    }

    /// For a fault that checksums did not catch, and so cannot be pinned on one pack.
    fn inconsistent(&self, problem: impl ToString) -> SnapshotError {
        let Label { world, index, .. } = self.label();
        SnapshotError::damaged(&files::manifest_name(world, index), problem)
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("Snapshot")
            .field(&self.label())
            .finish()
    }
}
