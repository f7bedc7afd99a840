//! A world's archive: its snapshots and its committed log, in a folder or an object store.
//!
//! A file is named for what it holds, and never changes its meaning. So any copy may write any of
//! them at any time, twice if it likes, and no lock or lease is needed: a primary that has been
//! deposed without knowing it can only add what is true. That holds within one history, so a world
//! whose log has gone back goes on in a new [`Timeline`]. `crates/archive/README.md` has the layout.
//!
//! Everything here blocks on the [`Bucket`], and nothing reads a clock. Ages are in the world's time.

mod bucket;
mod dispatch;
mod ended_matches;
mod ends;
mod envelope;
mod error;
mod facts;
mod heartbeat;
mod lending;
mod limits;
mod log;
mod name_search;
mod names;
mod packs;
mod retention;
mod spool;
mod survey;
mod upload;

use std::collections::BTreeSet;
use std::sync::Arc;

use reprise_types::FoundingId;

pub use bucket::{Bucket, MemoryBucket};
pub use dispatch::{Destination, Dispatch};
pub use ended_matches::ListName;
pub use error::ArchiveError;
pub use facts::{Birth, Deletion, Facts};
pub use heartbeat::{Heartbeat, HeartbeatCache, Heartbeats, Lull};
pub use lending::Origin;
pub use log::{Coverage, Stretch};
pub use name_search::NameSearch;
pub use names::{SegmentName, SnapshotName, Timeline};
pub use retention::Policy;
pub use spool::{Sent, Spool, Spooled};
pub use survey::{Survey, Tail};
pub use upload::Upload;

use self::error::at;
use self::names::Name;

type Result<T, E = ArchiveError> = std::result::Result<T, E>;

/// The part of a bucket that belongs to one life of one world.
#[derive(Clone)]
pub struct Archive {
    bucket: Arc<dyn Bucket>,
    world: String,
    life: Timeline,
    /// Files under another name or life would be another world's, so a flipped bit must not go unnoticed.
    twin: (String, Timeline),
    heartbeats: HeartbeatCache,
}

impl Archive {
    /// Stands for a world's name in the archive of a cluster's directory. No world can have this name.
    pub const DIRECTORY: &str = ".directory";

    /// Touches no file.
    pub fn new(bucket: Arc<dyn Bucket>, world: &str, life: Timeline) -> Self {
        Self {
            bucket,
            world: world.to_owned(),
            life,
            twin: (world.to_owned(), life),
            heartbeats: HeartbeatCache::default(),
        }
    }

    /// The first life of a cluster's directory, whose nonce is the cluster's founding. Touches no file.
    pub fn directory(bucket: Arc<dyn Bucket>, cluster: FoundingId) -> Self {
        Self::new(bucket, Self::DIRECTORY, Timeline::first(cluster.0))
    }

    /// Every life of the directory of every cluster that has written to a bucket, in the order of [`Timeline`].
    pub fn directories(bucket: &Arc<dyn Bucket>) -> Result<Vec<Self>> {
        Self::lives(bucket, Self::DIRECTORY)
    }

    /// Whether this is the archive of a cluster's directory, and not of a game's world.
    pub fn is_directory(&self) -> bool {
        self.place().0 == Self::DIRECTORY
    }

    /// The names of the games' worlds in a bucket, in order. The directory is none of them, and nor is a folder that no
    /// world could be named for, such as `lost+found`.
    pub fn worlds(bucket: &dyn Bucket) -> Result<Vec<String>> {
        let mut worlds = bucket.folders("").map_err(at("the archive"))?;
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
        worlds.retain(|name| name.chars().all(is_plain));
        worlds.sort();
        Ok(worlds)
    }

    /// The archive of each world that has had this name, in the order of their lives.
    pub fn lives(bucket: &Arc<dyn Bucket>, world: &str) -> Result<Vec<Self>> {
        let folders = bucket.folders(world).map_err(at(world))?;
        let lives = BTreeSet::from_iter(folders.iter().filter_map(|folder| folder.parse().ok()));
        let open = |life| Self::new(bucket.clone(), world, life);
        Ok(lives.into_iter().map(open).collect())
    }

    /// The lives in which the same world has gone on since this one, in order.
    pub fn sequels(&self) -> Result<Vec<Self>> {
        let mut lives = Self::lives(&self.bucket, &self.world)?;
        lives.retain(|it| it.life.nonce == self.life.nonce && it.life > self.life);
        Ok(lives)
    }

    /// Those in which it had lived before this one, in order.
    pub fn prequels(&self) -> Result<Vec<Self>> {
        if self.life == Timeline::first(self.life.nonce) {
            return Ok(Vec::new());
        }
        let mut lives = Self::lives(&self.bucket, &self.world)?;
        lives.retain(|it| it.life.nonce == self.life.nonce && it.life < self.life);
        Ok(lives)
    }

    /// Another life of the same name. Touches no file.
    pub fn in_life(&self, life: Timeline) -> Self {
        Self::new(self.bucket.clone(), self.place().0, life)
    }

    /// Which world of that name it is.
    pub fn life(&self) -> Timeline {
        self.place().1
    }

    fn place(&self) -> (&str, Timeline) {
        assert!(
            (&self.world, self.life) == (&self.twin.0, self.twin.1),
            "this machine's memory is corrupted: an archive's name differs from its twin"
        );
        (&self.world, self.life)
    }

    /// Where something of this archive's is in the bucket.
    pub fn path(&self, inner: impl std::fmt::Display) -> String {
        let (world, life) = self.place();
        format!("{world}/{life}/{inner}")
    }

    /// The files of one kind whose names sort after `after`, in order. Others' files are left alone.
    fn list<N: Name>(&self, folder: &str, after: &str) -> Result<Vec<N>> {
        let path = self.path(folder);
        let files = self.bucket.files(&path, after).map_err(at(&path))?;
        let mut names: Vec<_> = files.iter().filter_map(|it| N::parse(folder, it)).collect();
        names.sort();
        Ok(names)
    }

    fn put(&self, name: &impl Name, body: &[u8]) -> Result<()> {
        let path = self.path(name);
        let sealed = envelope::seal(&path, body);
        self.bucket.put(&path, sealed).map_err(at(&path))
    }

    fn get(&self, name: &impl Name) -> Result<reprise_types::Bytes> {
        let path = self.path(name);
        envelope::open(&path, &self.bucket.get(&path).map_err(at(&path))?)
    }

    fn remove<N: Name>(&self, names: impl Iterator<Item = N>) -> Result<()> {
        let paths: Vec<_> = names.map(|name| self.path(name)).collect();
        match paths.first() {
            Some(first) => self.bucket.remove(&paths).map_err(at(first)),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn archive() -> Archive {
        Archive::new(Arc::new(MemoryBucket::default()), "w", Timeline::first(7))
    }

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_flipped_bit_does_not_give_a_world_a_second_life() {
        let mut archive = archive();
        archive.life.nonce ^= 1;
        archive.path("log");
    }

    #[test]
    #[should_panic = "memory is corrupted"]
    fn a_flipped_bit_does_not_give_a_world_another_name() {
        let mut archive = archive();
        archive.world = "v".to_owned();
        archive.in_life(Timeline::first(8));
    }
}
