//! Archived snapshots, as a [`Folder`] that they can be loaded from without being copied first.
//!
//! Only the live blocks of a pack are archived, in pieces. Pieces may overlap, but no block is ever
//! split between two.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use reprise_snapshot::{Proof, Snapshot};
use reprise_types::Bytes;
use reprise_wal::{File, Folder};

use crate::limits::CACHED_PIECES;
use crate::names::{Period, PieceName, SNAPSHOTS, SnapshotName};
use crate::{Archive, ArchiveError, Result};

/// The pieces that one period has, by pack and in order.
struct Pieces(BTreeMap<String, Vec<PieceName>>);

struct Reader {
    archive: Archive,
    period: Period,
    pieces: Pieces,
    /// The most recently fetched last.
    cache: Mutex<VecDeque<(PieceName, Bytes)>>,
}

struct Packs(Arc<Reader>);

struct Pack(Arc<Reader>, String);

impl Archive {
    /// Every snapshot, the oldest first.
    pub fn snapshots(&self) -> Result<Vec<SnapshotName>> {
        self.list(SNAPSHOTS, "")
    }

    /// Reads a snapshot's manifest, and gives the folder to load it from.
    pub fn open(&self, name: SnapshotName) -> Result<(Arc<dyn Folder>, Snapshot)> {
        let snapshot = self.manifest(name)?;
        let reader = Reader {
            archive: self.clone(),
            period: name.period,
            pieces: self.pieces(name.period)?,
            cache: Mutex::default(),
        };
        Ok((Arc::new(Packs(Arc::new(reader))), snapshot))
    }

    pub(crate) fn manifest(&self, name: SnapshotName) -> Result<Snapshot> {
        Ok(Snapshot::decode(
            &self.path(name),
            self.get(&name)?,
            Proof::Proven,
        )?)
    }

    /// The numbers of the pieces that it lacks of a snapshot.
    pub(crate) fn missing_pieces(
        &self,
        snapshot: &Snapshot,
        name: SnapshotName,
    ) -> Result<Vec<u32>> {
        let present = self.pieces(name.period)?;
        let mut missing = Vec::new();
        for number in 0..snapshot.piece_count() {
            let (pack, bytes) = snapshot.piece_extent(number)?;
            missing.extend((!present.cover(&pack, &bytes)).then_some(number));
        }
        Ok(missing)
    }

    fn pieces(&self, period: Period) -> Result<Pieces> {
        let mut packs = BTreeMap::<_, Vec<_>>::new();
        for piece in self.list::<PieceName>(&period.folder(), "")? {
            packs.entry(piece.pack.clone()).or_default().push(piece);
        }
        Ok(Pieces(packs))
    }
}

impl Pieces {
    /// Whether every one of these bytes is in some piece.
    fn cover(&self, pack: &str, bytes: &Range<u64>) -> bool {
        let reach = |end: u64, piece: &PieceName| match piece.start <= end {
            true => end.max(piece.end),
            false => end,
        };
        self.of(pack).fold(bytes.start, reach) >= bytes.end
    }

    fn of(&self, pack: &str) -> impl Iterator<Item = &PieceName> {
        self.0.get(pack).into_iter().flatten()
    }
}

impl Reader {
    fn read(&self, pack: &str, start: u64, buffer: &mut [u8]) -> Result<()> {
        let end = start.saturating_add(buffer.len() as u64);
        let piece = (self.pieces.of(pack)).find(|it| it.start <= start && end <= it.end);
        let piece = piece.ok_or_else(|| {
            let files = self
                .archive
                .path(format_args!("{}/{pack}_*", self.period.folder()));
            ArchiveError::Incomplete(format!("no file {files} has bytes {start} to {end}"))
        })?;

        let bytes = self.fetch(piece)?;
        let wanted = bytes.get((start - piece.start) as usize..(end - piece.start) as usize);
        let short = || ArchiveError::damaged(&self.archive.path(piece), "it is cut short");
        buffer.copy_from_slice(wanted.ok_or_else(short)?);
        Ok(())
    }

    fn fetch(&self, piece: &PieceName) -> Result<Bytes> {
        let cache = || self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, bytes)) = cache().iter().rev().find(|(name, _)| name == piece) {
            return Ok(bytes.clone());
        }
        let bytes = self.archive.get(piece)?;
        let mut cache = cache();
        if cache.len() == CACHED_PIECES {
            cache.pop_front();
        }
        cache.push_back((piece.clone(), bytes.clone()));
        Ok(bytes)
    }
}

fn refuse<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Folder for Packs {
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Pack(self.0.clone(), name.to_owned())))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.pieces.0.keys().cloned().collect())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
        refuse()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refuse()
    }
}

impl File for Pack {
    /// It is left to a read to find that a piece is missing, since that can say which.
    fn len(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        (self.0.read(&self.1, offset, buffer)).map_err(io::Error::other)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        refuse()
    }
}
