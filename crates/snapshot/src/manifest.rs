//! The manifest: all that a snapshot is, apart from the bytes in its packs.

use std::collections::BTreeMap;

use reprise_types::{Bytes, Digest, Malformed, Position, Revision, Schema, Table, wire};
use reprise_world::Hashes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::block::{Blob, Block, PackId};
use super::limits::{MAX_BLOCK_BYTES, MAX_EXPANSION, MAX_LAYERS, MAX_STORED_BYTES};
use super::{Label, Result, SnapshotError};

const MAGIC: &[u8; 8] = b"RPRSSNAP";
pub(super) const VERSION: u32 = 5;
/// The manifest of this format is like the present one, but its header has no version or sections.
pub(super) const UNTAGGED_VERSION: u32 = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    /// The snapshot's format, which the envelope holds.
    #[serde(skip)]
    pub(super) version: u32,
    pub(super) revision: Revision,
    pub(super) label: Label,
    pub(super) position: Position,
    pub(super) hashes: Hashes,
    /// The world's clock, rules and sessions.
    pub(super) header: Blob,
    pub(super) module: Blob,
    pub(super) module_hash: Digest,
    /// The game's tables, and the receipts.
    pub(super) stores: [StoreRecord; 2],
    /// The size of every pack that has a block of this snapshot.
    pub(super) packs: BTreeMap<PackId, u64>,
    /// How much this snapshot wrote as patches.
    pub(super) patch_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoreRecord {
    pub(super) schema: Schema,
    pub(super) tables: Vec<TableRecord>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct TableRecord {
    pub(super) rows: u64,
    pub(super) counter: u64,
    /// What the living table said.
    pub(super) hash: Digest,
    /// Each index's shards, in order.
    pub(super) indexes: Vec<Vec<Shard>>,
}

/// A run of an index's entries. It is never empty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Shard {
    pub(super) first_key: Vec<u8>,
    pub(super) last_key: Vec<u8>,
    pub(super) base_entries: u64,
    /// The base, then the patches from the oldest on.
    pub(super) layers: Vec<Blob>,
}

impl TableRecord {
    pub(super) fn loaded_bytes(&self) -> u64 {
        let raw_bytes = |blob: &Blob| blob.iter().map(|it| u64::from(it.raw_bytes)).sum::<u64>();
        let of_index = |shards: &Vec<Shard>| {
            let all: u64 = shards.iter().flat_map(|it| &it.layers).map(raw_bytes).sum();
            let bases: u64 = shards
                .iter()
                .flat_map(|it| it.layers.first())
                .map(raw_bytes)
                .sum();
            let entries: u128 = shards.iter().map(|it| u128::from(it.base_entries)).sum();
            let scaled = (u128::from(bases) * u128::from(self.rows)).checked_div(entries);
            scaled.map_or(all, |it| it.min(all.into()) as u64)
        };
        self.indexes.iter().map(of_index).sum()
    }
}

impl Manifest {
    pub(super) fn encode(&self) -> Bytes {
        let mut bytes = [&MAGIC[..], &self.version.to_be_bytes()].concat();
        wire::write(&mut bytes, self);
        bytes.extend(xxh3_128(&bytes).to_be_bytes());
        bytes.into()
    }

    pub(super) fn decode(name: &str, bytes: &[u8]) -> Result<Self> {
        let damaged = |problem| SnapshotError::damaged(name, problem);
        let (version, body) = unwrap(bytes).map_err(damaged)?;
        if !(UNTAGGED_VERSION..=VERSION).contains(&version) {
            let file = name.into();
            return Err(SnapshotError::OtherFormat { file, version });
        }
        let manifest = Self {
            version,
            ..wire::decode(body).map_err(damaged)?
        };
        match manifest.is_sound() {
            true => Ok(manifest),
            false => Err(damaged(Malformed("it contradicts itself"))),
        }
    }

    pub(super) fn blocks(&self) -> impl Iterator<Item = &Block> {
        let tables = self.stores.iter().flat_map(|store| &store.tables);
        let shards = tables.flat_map(|table| table.indexes.iter().flatten());
        let layers = shards.flat_map(|shard| &shard.layers);
        layers.chain([&self.header, &self.module]).flatten()
    }

    pub(super) fn blocks_mut(&mut self) -> impl Iterator<Item = &mut Block> {
        let tables = self.stores.iter_mut().flat_map(|store| &mut store.tables);
        let shards = tables.flat_map(|table| table.indexes.iter_mut().flatten());
        let layers = shards.flat_map(|shard| &mut shard.layers);
        layers.chain([&mut self.header, &mut self.module]).flatten()
    }

    /// How much of each pack this snapshot uses.
    pub(super) fn live_bytes(&self) -> BTreeMap<PackId, u64> {
        let mut live = BTreeMap::new();
        for block in self.blocks() {
            *live.entry(block.pack).or_default() += u64::from(block.stored_bytes);
        }
        live
    }

    /// Checks what readers take for granted.
    fn is_sound(&self) -> bool {
        let is_sound = |block: &Block| {
            block.raw_bytes as usize <= MAX_BLOCK_BYTES
                && block.stored_bytes as usize <= MAX_STORED_BYTES
                && block.raw_bytes as usize <= block.stored_bytes as usize * MAX_EXPANSION
                && (self.packs.get(&block.pack)).is_some_and(|&size| block.end() <= size)
        };
        self.blocks().all(is_sound)
            && self.uses_each_byte_once()
            && self.stores.iter().all(StoreRecord::is_sound)
    }

    fn uses_each_byte_once(&self) -> bool {
        let mut blocks: Vec<_> = self.blocks().collect();
        blocks.sort_unstable();
        blocks.is_sorted_by(|one, next| (one.pack, one.end()) <= (next.pack, next.offset))
    }
}

impl StoreRecord {
    fn is_sound(&self) -> bool {
        let has_layers = |shard: &Shard| (1..=MAX_LAYERS).contains(&shard.layers.len());
        let fits = |(record, table): (&TableRecord, &Table)| {
            record.indexes.len() == table.indexes.len()
                && record.indexes.iter().flatten().all(has_layers)
        };
        self.schema.check().is_ok()
            && self.tables.len() == self.schema.tables.len()
            && self.tables.iter().zip(&self.schema.tables).all(fits)
    }
}

/// Every version has this envelope, so a newer manifest can be told from a damaged one.
fn unwrap(bytes: &[u8]) -> Result<(u32, &[u8]), Malformed> {
    const SHORT: Malformed = Malformed("it is cut short");
    let (covered, checksum) = bytes.split_last_chunk().ok_or(SHORT)?;
    if xxh3_128(covered) != u128::from_be_bytes(*checksum) {
        return Err(Malformed("its checksum is wrong"));
    }
    let rest = covered
        .strip_prefix(MAGIC)
        .ok_or(Malformed("it is not a manifest"))?;
    let (version, body) = rest.split_first_chunk().ok_or(SHORT)?;
    Ok((u32::from_be_bytes(*version), body))
}

#[cfg(test)]
mod tests {
    use reprise_types::{Epoch, LogIndex, WorldId};

    use super::*;

    /// Whether a manifest is accepted whose module is in blocks of these offsets and raw sizes.
    fn is_accepted(blocks: [(u64, u32); 2]) -> bool {
        let block = |(offset, raw_bytes)| Block {
            pack: PackId(1),
            offset,
            stored_bytes: 100,
            raw_bytes,
            checksum: 0,
        };
        let store = || StoreRecord {
            schema: Schema::default(),
            tables: Vec::new(),
        };
        let manifest = Manifest {
            version: VERSION,
            revision: Revision::FIRST,
            label: Label {
                world: WorldId(1),
                index: LogIndex(1),
                epoch: Epoch(1),
                configuration: Default::default(),
            },
            position: Position(1),
            hashes: Hashes {
                state: Digest(0),
                receipts: Digest(0),
            },
            header: Vec::new(),
            module: blocks.map(block).into(),
            module_hash: Digest(0),
            stores: [store(), store()],
            packs: [(PackId(1), 200)].into(),
            patch_bytes: 0,
        };
        Manifest::decode("a forgery", &manifest.encode()).is_ok()
    }

    #[test]
    fn a_forgery_cannot_claim_far_more_than_its_files_hold() {
        assert!(is_accepted([(0, 6400), (100, 6400)]));
        assert!(!is_accepted([(0, 6400), (100, 6401)]));
        assert!(!is_accepted([(0, 6400), (0, 6400)]));
        assert!(!is_accepted([(0, 6400), (99, 6400)]));
    }
}
