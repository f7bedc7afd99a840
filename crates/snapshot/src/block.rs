//! Blocks, and reading them. No byte of a pack is used before its checksum has been checked.

use std::cell::RefCell;
use std::io;

use reprise_types::WorldId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::Decompressor;

use super::error::at;
use super::files::{self, pack_name};
use super::limits::MAX_RESERVED_BYTES;
use super::{Result, SnapshotError};
use reprise_wal::{File, Folder};

/// Drawn at random, so that a pack keeps its name on whatever node it is copied to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PackId(pub(super) u64);

/// Where one zstd frame is, with any padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Block {
    pub(super) pack: PackId,
    pub(super) offset: u64,
    pub(super) stored_bytes: u32,
    pub(super) raw_bytes: u32,
    /// Of the stored bytes.
    pub(super) checksum: u64,
}

/// Any amount of bytes, as the blocks that hold them end to end.
pub(super) type Blob = Vec<Block>;

impl Block {
    pub(super) fn end(&self) -> u64 {
        self.offset.saturating_add(self.stored_bytes.into())
    }

    pub(super) fn matches(&self, stored: &[u8]) -> bool {
        xxh3_64(stored) == self.checksum
    }
}

pub(super) fn stored_bytes(blob: &Blob) -> u64 {
    blob.iter().map(|block| u64::from(block.stored_bytes)).sum()
}

pub(super) fn raw_bytes(blob: &Blob) -> usize {
    blob.iter().map(|block| block.raw_bytes as usize).sum()
}

/// Reads a world's blocks, keeping the last pack open.
pub(super) struct BlockReader<'a> {
    folder: &'a dyn Folder,
    world: WorldId,
    open: Option<(PackId, Box<dyn File>)>,
    stored: Vec<u8>,
}

impl<'a> BlockReader<'a> {
    pub(super) fn new(folder: &'a dyn Folder, world: WorldId) -> Self {
        Self {
            folder,
            world,
            open: None,
            stored: Vec::new(),
        }
    }

    /// A block as it is on disk.
    pub(super) fn stored(&mut self, block: &Block) -> Result<&[u8]> {
        let name = pack_name(self.world, block.pack);
        let file = match self.open.take() {
            Some((pack, file)) if pack == block.pack => file,
            _ => self.folder.open(&name).map_err(at(&name))?,
        };
        let (_, file) = self.open.insert((block.pack, file));
        if file.len().map_err(at(&name))? < block.end() {
            return Err(SnapshotError::damaged(&name, "it is cut short"));
        }

        self.stored.resize(block.stored_bytes as usize, 0);
        files::read(self.folder, &name, &**file, block.offset, &mut self.stored)?;
        if !block.matches(&self.stored) {
            let problem = format!("the block at byte {} fails its checksum", block.offset);
            return Err(SnapshotError::damaged(&name, problem));
        }
        Ok(&self.stored)
    }

    /// A blob as it was before compression.
    pub(super) fn raw(&mut self, blob: &Blob) -> Result<Vec<u8>> {
        let mut raw = Vec::with_capacity(raw_bytes(blob).min(MAX_RESERVED_BYTES));
        for block in blob {
            let (start, size) = (raw.len(), block.raw_bytes as usize);
            raw.resize(start + size, 0);
            let written = decompress(self.stored(block)?, &mut raw[start..]);
            if written.ok() != Some(size) {
                let name = pack_name(self.world, block.pack);
                return Err(SnapshotError::damaged(
                    &name,
                    "a block cannot be decompressed",
                ));
            }
        }
        Ok(raw)
    }
}

/// Each thread keeps its context: making one asks the processor what it can do, which on a virtual
/// machine takes longer than decompressing a small block.
fn decompress(stored: &[u8], raw: &mut [u8]) -> io::Result<usize> {
    thread_local! {
        static CONTEXT: RefCell<Decompressor<'static>> = RefCell::default();
    }
    CONTEXT.with_borrow_mut(|context| context.decompress_to_buffer(stored, raw))
}
