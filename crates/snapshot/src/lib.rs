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
//! - [`Snapshot::record_proof`] notes that a majority of the copies has borne one out.
//! - [`Snapshot::scrub`] looks for damage in one that is lying idle.
//! - [`list`], [`Snapshot::open`] and [`remove_unused`] look after the folder.

pub mod aside;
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
mod repair;
mod scrub;
mod transfer;
mod writer;

use std::sync::Arc;

use reprise_store::Checkpoint;
use reprise_types::membership::{Configuration, EntryId};
use reprise_types::{Bytes, Epoch, LogIndex, Position, Revision, WorldId};
use reprise_world::{Checksums, Hashes};
use serde::{Deserialize, Serialize};

pub use self::error::SnapshotError;
pub use self::files::{file_prefix, list, list_of, remove_unused, worlds_with_files};
pub(crate) use self::files::{is_manifest, stem};
pub use self::limits::SnapshotOptions;
pub use self::load::{Check, Load, ShardJob, ShardRead};
use self::manifest::Manifest;
use self::transfer::Piece;
pub use self::transfer::{Need, Receiver};
pub use self::writer::{Step, Writer};
use reprise_wal::Folder;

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
    /// The last that the log had up to that entry, or the default if it had none.
    pub configuration: Configuration,
}

impl From<Label> for EntryId {
    fn from(Label { index, epoch, .. }: Label) -> Self {
        Self { epoch, index }
    }
}

/// Whether a snapshot is known to be of the right state. The name of its manifest records this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// It is one copy's word.
    Unproven,
    /// A majority of the copies had its hashes at its own position.
    Proven,
}

/// A snapshot's manifest, which holds no rows and is cheap to clone.
#[derive(Clone)]
pub struct Snapshot {
    manifest: Arc<Manifest>,
    encoded: Bytes,
    pieces: Arc<[Piece]>,
    proof: Proof,
    /// Where the living world's stores were when they matched this snapshot, if they ever did.
    moments: Option<[Checkpoint; 2]>,
    /// What it must confirm when it is read back, if this process wrote it.
    checksums: Option<Box<Checksums>>,
}

impl Snapshot {
    /// Reads the manifest of one of the snapshots that [`list`] found.
    pub fn open(folder: &dyn Folder, world: WorldId, index: LogIndex) -> Result<Self> {
        let name = |proof| files::manifest_name(world, index, proof);
        for proof in [Proof::Proven, Proof::Unproven] {
            if let Some(encoded) = files::read_manifest(folder, &name(proof))? {
                let snapshot = Self::decode(&name(proof), encoded, proof)?;
                return match snapshot.name() == name(proof) {
                    true => Ok(snapshot),
                    false => Err(SnapshotError::damaged(
                        &name(proof),
                        "it has the wrong name",
                    )),
                };
            }
        }
        let name = name(Proof::Unproven);
        Err(SnapshotError::damaged(&name, "it is missing"))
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

    /// Whether it is known to be right.
    pub fn proof(&self) -> Proof {
        self.proof
    }

    /// Durably notes that it is [`Proof::Proven`]. After a failure, do it again.
    ///
    /// The manifest is written anew, since by now another may have taken its name.
    pub fn record_proof(&self, folder: &dyn Folder) -> Result<Self> {
        let with = |proof| Self {
            proof,
            ..self.clone()
        };
        let proven = with(Proof::Proven);
        files::publish(folder, &proven)?;
        files::withdraw(folder, &with(Proof::Unproven))?;
        Ok(proven)
    }

    /// The world's, which a binary must be able to run before it reads any further.
    pub fn revision(&self) -> Revision {
        self.manifest.revision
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

    /// About what its rows and indexes weigh in memory. Rows that have changed since their shard was last written
    /// whole are taken to be like the others.
    pub fn loaded_bytes(&self) -> u64 {
        let [game, _receipts] = &self.manifest.stores;
        game.tables.iter().map(|it| it.loaded_bytes()).sum()
    }

    fn new(manifest: Manifest, encoded: Bytes, proof: Proof) -> Self {
        Self {
            pieces: transfer::pieces(&manifest).into(),
            manifest: Arc::new(manifest),
            encoded,
            proof,
            moments: None,
            checksums: None,
        }
    }

    /// Reads a manifest that was kept somewhere else. `name` is for errors.
    pub fn decode(name: &str, encoded: Bytes, proof: Proof) -> Result<Self> {
        Ok(Self::new(Manifest::decode(name, &encoded)?, encoded, proof))
    }

    pub(crate) fn pack_names(&self) -> impl Iterator<Item = String> {
        let packs = self.manifest.packs.keys();
        packs.map(|&pack| files::pack_name(self.label().world, pack))
    }

    pub(crate) fn name(&self) -> String {
        let Label { world, index, .. } = self.label();
        files::manifest_name(world, index, self.proof)
    }

    /// For a fault that checksums did not catch, and so cannot be pinned on one pack.
    fn inconsistent(&self, problem: impl ToString) -> SnapshotError {
        SnapshotError::damaged(&self.name(), problem)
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
