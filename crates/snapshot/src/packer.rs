//! Compressing bytes into blocks, and appending blocks to new packs.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_types::{WorldId, probe};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::block::{Blob, Block, PackId};
use super::error::at;
use super::files::pack_name;
use super::limits::{COMPRESSION_LEVEL, MAX_BLOCK_BYTES, MAX_EXPANSION};
use super::{Label, Result, SnapshotOptions};
use reprise_wal::{File, Folder};

/// Blocks that will die together share a pack, so that packs can mostly be removed whole.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stream {
    Bases,
    Patches,
}

pub(super) struct Packer {
    pub(super) folder: Arc<dyn Folder>,
    pub(super) options: SnapshotOptions,
    /// The size of each pack that this has made.
    pub(super) sizes: BTreeMap<PackId, u64>,
    world: WorldId,
    last_id: PackId,
    /// One for each stream.
    open: [Option<OpenPack>; 2],
    compressor: zstd::bulk::Compressor<'static>,
}

struct OpenPack {
    id: PackId,
    name: String,
    file: Box<dyn File>,
    is_synced: bool,
}

impl Packer {
    pub(super) fn new(
        folder: Arc<dyn Folder>,
        label: Label,
        nonce: u64,
        options: SnapshotOptions,
    ) -> Self {
        Self {
            folder,
            options,
            sizes: BTreeMap::new(),
            world: label.world,
            last_id: PackId(xxh3_64_with_seed(&label.index.0.to_be_bytes(), nonce)),
            open: [None, None],
            compressor: zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"),
        }
    }

    /// How much is compressed at a time.
    pub(super) fn block_bytes(&self) -> usize {
        self.options.step_bytes.clamp(1, MAX_BLOCK_BYTES)
    }

    /// Adds `raw` to the end of `blob`.
    pub(super) fn extend(&mut self, stream: Stream, blob: &mut Blob, raw: &[u8]) -> Result<()> {
        for raw in raw.chunks(self.block_bytes()) {
            let stored = self.compressor.compress(raw);
            let mut stored = stored.expect("any bytes can be compressed");
            pad(&mut stored, raw.len().div_ceil(MAX_EXPANSION));
            blob.push(self.append(stream, &stored, raw.len() as u32)?);
        }
        Ok(())
    }

    /// Stores a block that is already compressed.
    pub(super) fn append(
        &mut self,
        stream: Stream,
        stored: &[u8],
        raw_bytes: u32,
    ) -> Result<Block> {
        let pack = match self.open[stream as usize].take() {
            Some(pack) => pack,
            None => self.create()?,
        };
        let pack = self.open[stream as usize].insert(pack);
        let size = self.sizes.entry(pack.id).or_default();
        let block = Block {
            pack: pack.id,
            offset: *size,
            stored_bytes: stored.len() as u32,
            raw_bytes,
            checksum: xxh3_64(stored),
        };

        pack.file.write_at(*size, stored).map_err(at(&pack.name))?;
        pack.is_synced = false;
        *size = block.end();
        Ok(block)
    }

    /// Ends a stream's pack, unless it is too small to be worth a file.
    pub(super) fn offer_cut(&mut self, stream: Stream) -> Result<()> {
        let enough = self.options.shard_bytes as u64 / 8;
        let full = self.open[stream as usize].take_if(|pack| self.sizes[&pack.id] >= enough);
        full.map_or(Ok(()), |mut pack| pack.sync())
    }

    pub(super) fn sync(&mut self) -> Result<()> {
        self.open.iter_mut().flatten().try_for_each(OpenPack::sync)
    }

    fn create(&mut self) -> Result<OpenPack> {
        loop {
            self.last_id = PackId(self.last_id.0.wrapping_add(1));
            let name = pack_name(self.world, self.last_id);
            // A nonce that comes twice must not cost an earlier snapshot its pack.
            match self.folder.open(&name) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                Err(error) => return Err(at(&name)(error)),
                Ok(_) => continue,
            }
            let file = self.folder.create(&name).map_err(at(&name))?;
            return Ok(OpenPack {
                id: self.last_id,
                name,
                file,
                is_synced: false,
            });
        }
    }
}

impl OpenPack {
    fn sync(&mut self) -> Result<()> {
        if !self.is_synced && !probe::planted("skip-pack-sync") {
            self.file.sync().map_err(at(&self.name))?;
        }
        self.is_synced = true;
        Ok(())
    }
}

/// Brings a block up to `least_bytes` with a frame of the kind that zstd skips.
fn pad(stored: &mut Vec<u8>, least_bytes: usize) {
    const SKIPPABLE_FRAME: u32 = 0x184d_2a50;
    let missing = least_bytes.saturating_sub(stored.len());
    if missing > 0 {
        stored.extend(
            [SKIPPABLE_FRAME, missing as u32]
                .map(u32::to_le_bytes)
                .as_flattened(),
        );
        stored.resize(stored.len() + missing, 0);
    }
}
