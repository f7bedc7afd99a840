//! Keeping what a world has gone on without, where no node will use it or remove it.
//!
//! What is set aside stays in the data folder, as files whose names share a [`prefix`]. Without that
//! prefix they are a data folder of their own, with a log and the snapshots of one world.

use std::io;
use std::sync::Arc;

use reprise_types::membership::EntryId;
use reprise_types::{Epoch, LogIndex, WorldId};

use crate::{Label, Snapshot, SnapshotError};
use reprise_wal::{
    File, Folder, Log, LogOptions, Owner, Record, RecordBody, Run, WorldLog, sectors,
};

/// About how much is written at once.
const PIECE_BYTES: usize = 1 << 20;

/// Names a history by its last entry, so that a second attempt finds the files of the first.
pub fn prefix(world: WorldId, last: EntryId) -> String {
    format!("aside-{world}-{}-{}-", last.epoch, last.index)
}

/// Where one history is kept.
#[derive(Clone)]
pub struct Aside {
    /// The node's data folder.
    pub folder: Arc<dyn Folder>,
    /// Whose that is.
    pub owner: Owner,
    /// Which world.
    pub world: WorldId,
    /// The history's last entry.
    pub last: EntryId,
}

impl Aside {
    /// Keeps a copy's log, and takes all of its snapshots. Nothing else may be at work on those.
    pub fn take_copy(&self, log: WorldLog) -> io::Result<()> {
        self.take_log(log)?;
        let mut names = self.folder.list()?;
        names.retain(|it| it.starts_with(&crate::file_prefix(self.world)));
        // No manifest may outlive its packs.
        let (manifests, packs): (Vec<_>, _) = names.iter().partition(|it| crate::is_manifest(it));
        for names in [manifests, packs] {
            (names.iter()).try_for_each(|name| self.folder.rename(name, &self.name(name)))?;
            self.folder.sync()?;
        }
        Ok(())
    }

    /// Takes one snapshot. Its packs are copied, since others may share them.
    pub fn take_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let label = snapshot.label();
        self.take_log(WorldLog {
            base: (label.index, label.epoch),
            commit: label.index,
            configuration: label.configuration,
            ..WorldLog::default()
        })?;
        self.take_files(snapshot.pack_names(), [snapshot.name()])
    }

    /// Takes each of the world's snapshots that may be of use, as a history of its own. Returns the prefixes.
    pub fn take_strays(mut self, is_needless: impl Fn(Label) -> bool) -> io::Result<Vec<String>> {
        let mut listed = crate::list(&*self.folder).map_err(io::Error::other)?;
        let mut kept = Vec::new();
        for index in listed.remove(&self.world).unwrap_or_default() {
            match Snapshot::open(&*self.folder, self.world, index) {
                Ok(snapshot) if is_needless(snapshot.label()) => continue,
                Ok(snapshot) => {
                    self.last = snapshot.label().into();
                    self.take_snapshot(&snapshot)?;
                }
                Err(SnapshotError::Damaged { .. }) => continue,
                Err(SnapshotError::Unreadable { .. }) => {
                    let epoch = Epoch::default();
                    self.last = EntryId { epoch, index };
                    self.take_unreadable()?;
                }
                Err(error) => return Err(io::Error::other(error)),
            }
            kept.push(prefix(self.world, self.last));
        }
        Ok(kept)
    }

    /// Its manifest may yet be read again, and may name any of the packs.
    fn take_unreadable(&self) -> io::Result<()> {
        let mut names = self.folder.list()?;
        names.retain(|it| it.starts_with(&crate::file_prefix(self.world)));
        let (mut manifests, packs): (Vec<_>, _) =
            names.into_iter().partition(|it| crate::is_manifest(it));
        manifests.retain(|it| it.starts_with(&crate::stem(self.world, self.last.index)));
        self.take_files(packs, manifests)
    }

    fn take_files(
        &self,
        packs: impl IntoIterator<Item = String>,
        manifests: impl IntoIterator<Item = String>,
    ) -> io::Result<()> {
        for pack in packs {
            match self.folder.open(&pack) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                from => _ = sectors::copy(self, &*from?, &*self.create(&pack)?)?,
            }
        }
        self.folder.sync()?;
        for manifest in manifests {
            self.folder.rename(&manifest, &self.name(&manifest))?;
        }
        self.folder.sync()
    }

    /// Keeps a log alone. What comes before each hole in it is kept as a history of its own.
    pub fn take_log(&self, mut kept: WorldLog) -> io::Result<()> {
        for Run { base, entries } in std::mem::take(&mut kept.earlier) {
            let Some(epoch) = entries.last().map(|it| it.epoch) else {
                continue;
            };
            let index = LogIndex(base.0.0 + entries.len() as u64);
            let mut place = self.clone();
            place.last = EntryId { epoch, index };
            place.take_log(WorldLog {
                base,
                entries,
                commit: index,
                nonce: kept.nonce,
                configuration: kept.configuration,
                ..WorldLog::default()
            })?;
        }

        // An attempt that was cut short may have left part of one.
        for name in self.list()?.iter().filter(|it| it.starts_with("log-")) {
            self.remove(name)?;
        }
        let opened = Log::open(Arc::new(self.clone()), None, self.owner, LogOptions::new(1));
        let (mut log, _) = opened.map_err(io::Error::other)?;
        let mut write = |bodies: Vec<RecordBody>| {
            let world = self.world;
            log.append(Vec::from_iter(
                bodies.into_iter().map(|body| Record { world, body }),
            ));
            log.sync().map_err(io::Error::other)
        };

        let (index, epoch) = kept.base;
        let mut head = vec![
            RecordBody::Create { floor: kept.floor },
            RecordBody::Configuration(Box::new(kept.configuration)),
            RecordBody::Reset { index, epoch },
        ];
        head.extend(kept.nonce.map(RecordBody::Nonce));
        write(head)?;

        let (mut rest, mut first) = (&kept.entries[..], LogIndex(index.0 + 1));
        while !rest.is_empty() {
            let mut bytes = 0;
            let is_full = rest.iter().position(|it| {
                bytes += it.data.len() + 1;
                bytes >= PIECE_BYTES
            });
            let (piece, later) = rest.split_at(is_full.map_or(rest.len(), |last| last + 1));
            let entries = piece.to_vec();
            write(vec![RecordBody::Entries { first, entries }])?;
            (rest, first) = (later, LogIndex(first.0 + piece.len() as u64));
        }
        write(vec![RecordBody::Commit(kept.commit)])
    }

    fn name(&self, name: &str) -> String {
        prefix(self.world, self.last) + name
    }
}

impl Folder for Aside {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.folder.create(&self.name(name))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.folder.open(&self.name(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let (names, prefix) = (self.folder.list()?, self.name(""));
        let ours = names.iter().filter_map(|it| it.strip_prefix(&prefix));
        Ok(ours.map(str::to_owned).collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.folder.rename(&self.name(from), &self.name(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.folder.remove(&self.name(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.sync()
    }
}
