//! Carrying a snapshot to a peer: first its manifest, then numbered pieces that the manifest's
//! checksums vouch for.
//!
//! Pieces land in packs of the same names, at the same offsets, and dead blocks are left out. So
//! the disk itself records how far a transfer has come, and whatever a newer snapshot shares with
//! one that was partly received need not come again.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use reprise_types::{Bytes, probe};

use super::block::{Block, BlockReader, PackId};
use super::error::at;
use super::files::{self, pack_name};
use super::limits::{MAX_PIECE_BYTES, RECEIVER_SYNC_BYTES};
use super::manifest::Manifest;
use super::repair::Neighbours;
use super::{Proof, Result, Snapshot, SnapshotError};
use reprise_wal::sectors::{self, SECTOR_BYTES};
use reprise_wal::{File, Folder};

/// Blocks that lie end to end in one pack.
pub(super) type Piece = Vec<Block>;

pub(super) fn pieces(manifest: &Manifest) -> Vec<Piece> {
    let mut pieces: Vec<Piece> = Vec::new();
    for &block in manifest.blocks().collect::<BTreeSet<_>>() {
        let continues = |piece: &&mut Piece| {
            let (first, last) = (piece[0], piece[piece.len() - 1]);
            (last.pack, last.end()) == (block.pack, block.offset)
                && block.end() - first.offset <= MAX_PIECE_BYTES as u64
        };
        match pieces.last_mut().filter(continues) {
            Some(piece) => piece.push(block),
            None => pieces.push(vec![block]),
        }
    }
    pieces
}

impl Snapshot {
    /// How many pieces it has. They are numbered from 0, and each is at most 1 MiB.
    pub fn piece_count(&self) -> u32 {
        self.pieces.len() as u32
    }

    /// Where a piece lies: the name of its pack's file, and which bytes of that.
    pub fn piece_extent(&self, number: u32) -> Result<(String, Range<u64>)> {
        let piece = self.piece(number)?;
        let (first, last) = (piece[0], piece[piece.len() - 1]);
        Ok((
            pack_name(self.label().world, first.pack),
            first.offset..last.end(),
        ))
    }

    /// Reads and checks a piece for a peer's [`Receiver`].
    pub fn read_piece(&self, folder: &dyn Folder, number: u32) -> Result<Vec<u8>> {
        let mut reader = BlockReader::new(folder, self.label().world);
        let mut bytes = Vec::new();
        for block in self.piece(number)? {
            bytes.extend_from_slice(reader.stored(block)?);
        }
        Ok(bytes)
    }

    fn piece(&self, number: u32) -> Result<&Piece> {
        let piece = self.pieces.get(number as usize);
        piece.ok_or_else(|| self.inconsistent(format_args!("it has no piece {number}")))
    }
}

/// A snapshot that is coming from a peer. After a failure of the disk, start another: it will find
/// what this one stored.
pub struct Receiver {
    folder: Arc<dyn Folder>,
    snapshot: Snapshot,
    /// The first piece that has not been looked for on disk.
    next: u32,
    missing: BTreeSet<u32>,
    /// The pack that was last written, and how much of that is not synced.
    open: Option<(PackId, Box<dyn File>)>,
    unsynced_bytes: usize,
    has_failed: bool,
    /// `None` until something is to be written.
    neighbours: Option<Neighbours>,
}

/// What a [`Receiver`] found when it looked for a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// This piece must be fetched.
    Fetch(u32),
    /// The piece was already here.
    Found,
    /// Every piece has been looked for.
    Nothing,
}

impl Receiver {
    /// Starts, or resumes, given the peer's [`Snapshot::manifest`] and [`Snapshot::proof`]. It
    /// touches no file.
    pub fn new(folder: Arc<dyn Folder>, manifest: Bytes, proof: Proof) -> Result<Self> {
        let snapshot = Snapshot::decode("a peer's manifest", manifest, proof)?;
        Ok(Self {
            folder,
            missing: (0..snapshot.piece_count()).collect(),
            snapshot,
            next: 0,
            open: None,
            unsynced_bytes: 0,
            has_failed: false,
            neighbours: None,
        })
    }

    /// What is coming. Keep it from [`remove_unused`](super::remove_unused).
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// Looks on disk for the next piece. Several may be fetched at once.
    pub fn next_need(&mut self) -> Result<Need> {
        let Some(&number) = self.missing.range(self.next..).next() else {
            return Ok(Need::Nothing);
        };
        self.next = number + 1;
        match self.snapshot.read_piece(&*self.folder, number) {
            // It may be left from a sync that failed, and then only writing it again will do.
            Ok(bytes) => {
                probe::reached("snapshot: a transfer found a piece on disk");
                self.accept(number, &bytes).map(|()| Need::Found)
            }
            Err(error) if error.is_damage() => Ok(Need::Fetch(number)),
            Err(error) => Err(error),
        }
    }

    /// The pieces that were to be fetched and have not come.
    pub fn outstanding(&self) -> impl Iterator<Item = u32> {
        self.missing.range(..self.next).copied()
    }

    /// Checks and stores a piece. They may come in any order, and more than once. A damaged one is
    /// an error, after which the transfer can go on.
    pub fn accept(&mut self, number: u32, bytes: &[u8]) -> Result<()> {
        let piece = self.snapshot.piece(number)?;
        let (first, mut rest) = (piece[0], bytes);
        let name = pack_name(self.snapshot.label().world, first.pack);
        let is_intact = piece.iter().all(|block| {
            let stored = rest.split_off(..block.stored_bytes as usize);
            stored.is_some_and(|stored| block.matches(stored))
        });
        if !is_intact || !rest.is_empty() {
            let problem = format!("piece {number} arrived with the wrong checksum");
            return Err(SnapshotError::damaged(&name, problem));
        }

        if self.missing.contains(&number) {
            let neighbours = match &mut self.neighbours {
                Some(neighbours) => neighbours,
                none => none.insert(Neighbours::of(&*self.folder, &self.snapshot)?),
            };
            neighbours.withdraw_damaged(&*self.folder, piece)?;

            let stored = (self.leave_bad_sectors(&name, first, bytes.len() as u64))
                .and_then(|()| self.store(&name, first, bytes));
            self.has_failed |= stored.is_err();
            stored.map_err(at(&name))?;
            self.missing.remove(&number);
        }
        Ok(())
    }

    /// Whether every piece is here.
    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Makes a complete snapshot durable, and one of those that [`list`](super::list) finds.
    pub fn finish(mut self) -> Result<Snapshot> {
        assert!(self.is_complete(), "pieces are missing");
        let synced = match self.has_failed {
            true => Err(io::Error::other("an earlier write failed")),
            false => self.sync(),
        };
        synced.map_err(at(&self.snapshot.name()))?;
        files::publish(&*self.folder, &self.snapshot)?;
        Ok(self.snapshot)
    }

    /// If a piece would land on a bad sector, its pack is replaced by a copy of all that can be read.
    /// Any piece that the copy lacks a part of is wanted again.
    fn leave_bad_sectors(&mut self, name: &str, first: Block, length: u64) -> io::Result<()> {
        let folder = self.folder.clone();
        let worn = match folder.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        if sectors::bad_among(&*folder, &*worn, first.offset, length)?.is_empty() {
            return Ok(());
        }
        self.sync()?;
        self.open = None;
        let draft = format!("{name}.draft");
        let bad = sectors::copy(&*folder, &*worn, &*folder.create(&draft)?)?;
        folder.rename(&draft, name)?;
        folder.sync()?;

        let is_lost = |block: &Block| {
            let overlaps = |&at: &u64| at < block.end() && block.offset < at + SECTOR_BYTES;
            block.pack == first.pack && bad.iter().any(overlaps)
        };
        for (number, piece) in (0..).zip(self.snapshot.pieces.iter()) {
            if piece.iter().any(is_lost) && self.missing.insert(number) {
                self.next = self.next.min(number);
            }
        }
        Ok(())
    }

    fn store(&mut self, name: &str, first: Block, bytes: &[u8]) -> io::Result<()> {
        let is_open = self
            .open
            .as_ref()
            .is_some_and(|(pack, _)| *pack == first.pack);
        if !is_open || self.unsynced_bytes >= RECEIVER_SYNC_BYTES {
            self.sync()?;
        }
        let file = match self.open.take() {
            Some((_, file)) if is_open => file,
            _ => self.folder.open(name).or_else(|error| match error.kind() {
                io::ErrorKind::NotFound => self.folder.create(name),
                _ => Err(error),
            })?,
        };
        let (_, file) = self.open.insert((first.pack, file));
        self.unsynced_bytes += bytes.len();
        file.write_at(first.offset, bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.open.as_ref().map_or(Ok(()), |(_, file)| file.sync())
    }
}
