//! Writing a snapshot in steps: the indexes, the header and module, the blocks that are rescued
//! from mostly dead packs, and last the manifest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use reprise_store::{Checkpoint, Tables};
use reprise_types::{Bytes, Digest, IndexId, Table, TableId, probe};
use reprise_world::{Checksums, Frozen, Header};
use xxhash_rust::xxh3::xxh3_128;

use super::block::{Block, BlockReader};
use super::index_writer::IndexWriter;
use super::manifest::{Manifest, Shard, StoreRecord, TableRecord};
use super::packer::{Packer, Stream};
use super::{Label, Proof, Result, Snapshot, SnapshotOptions, files, policy};
use reprise_wal::Folder;

/// A snapshot that is being written. It lets go of the frozen world as it goes.
///
/// Dropping it, or an error, leaves earlier snapshots as they were, and some files for
/// [`remove_unused`](super::remove_unused).
pub struct Writer {
    packer: Packer,
    manifest: Manifest,
    moments: [Checkpoint; 2],
    checksums: Option<Checksums>,
    indexes: VecDeque<(Place, IndexWriter)>,
    /// What is still to be written of these two.
    header: Bytes,
    module: Bytes,
    /// The blocks still to be moved, once they have been chosen, and where the others went.
    unmoved: Option<Vec<Block>>,
    moved: BTreeMap<Block, Block>,
}

/// What came of a step.
pub enum Step {
    /// There is more to do.
    More(Box<Writer>),
    /// The snapshot is durable.
    Done(Snapshot),
}

/// Which index, of which table, of which store.
type Place = (usize, TableId, IndexId);

impl Writer {
    /// Touches no file yet, but encodes the sessions and hashes the module.
    ///
    /// Only what changed since `previous` is written, if that came from an earlier writer for the
    /// same living world, or from the [`Load`](super::Load) that made it. Its files must be kept
    /// until this is done. `nonce` is random, and keeps different nodes' file names apart.
    pub fn new(
        folder: Arc<dyn Folder>,
        label: Label,
        frozen: Frozen,
        previous: Option<&Snapshot>,
        nonce: u64,
        options: SnapshotOptions,
    ) -> Box<Self> {
        let previous = previous.filter(|it| it.label().world == label.world);
        let stores = [frozen.tables, frozen.receipts];
        let mut writer = Box::new(Self {
            packer: Packer::new(folder, label, nonce, options),
            manifest: outline(label, &frozen.header, &frozen.module, &stores),
            moments: stores.each_ref().map(Tables::moment),
            checksums: frozen.header.checksums,
            indexes: VecDeque::new(),
            header: frozen.header.encode().into(),
            module: frozen.module,
            unmoved: None,
            moved: BTreeMap::new(),
        });
        for (store, tables) in stores.into_iter().enumerate() {
            writer.add_store(store, tables, previous);
        }
        if let Some(previous) = previous.filter(|it| it.moments.is_some()) {
            writer.build_on(&previous.manifest);
        }
        writer
    }

    /// Writes and syncs about [`SnapshotOptions::step_bytes`].
    pub fn step(mut self: Box<Self>) -> Result<Step> {
        let mut done = 0;
        while done < self.packer.options.step_bytes.max(1) {
            match self.advance()? {
                Some(bytes) => done += bytes,
                None => return self.finish().map(Step::Done),
            }
        }
        self.packer.sync()?;
        Ok(Step::More(self))
    }

    /// Takes all the remaining steps.
    pub fn run(mut self: Box<Self>) -> Result<Snapshot> {
        loop {
            match self.step()? {
                Step::More(writer) => self = writer,
                Step::Done(snapshot) => return Ok(snapshot),
            }
        }
    }

    fn add_store(&mut self, store: usize, tables: Tables, previous: Option<&Snapshot>) {
        let since = previous.and_then(|it| tables.generation_of(&it.moments.as_ref()?[store]));
        let record = since.and(previous).map(|it| &it.manifest.stores[store]);
        let schema = tables.schema().clone();
        // Two indexes may be alike, and no block may serve both.
        let mut taken = BTreeSet::new();
        for (table, index, sweep) in tables.into_sweeps() {
            let old = record.and_then(|record| old_shards(record, schema.table(table), index));
            let old = old.filter(|(old_index, _)| taken.insert((table, *old_index)));
            let writer = IndexWriter::new(sweep, since, old.map_or(&[], |(_, shards)| shards));
            self.indexes.push_back(((store, table, index), writer));
        }
    }

    fn build_on(&mut self, previous: &Manifest) {
        self.manifest.packs = previous.packs.clone();
        if previous.module_hash == self.manifest.module_hash {
            self.manifest.module = previous.module.clone();
            self.module.clear();
        }

        let indexes = self.indexes.iter_mut().map(|((store, table, _), writer)| {
            let rows = self.manifest.stores[*store].tables[usize::from(table.0)].rows;
            (writer.old.make_contiguous(), rows)
        });
        policy::choose_rewrites(indexes.collect(), previous.patch_bytes, self.packer.options);
    }

    /// Does a little, and says how much, as bytes. Gives `None` when only the manifest is left.
    fn advance(&mut self) -> Result<Option<usize>> {
        if let Some(((store, table, index), writer)) = self.indexes.front_mut() {
            let Some(bytes) = writer.advance(&mut self.packer)? else {
                let record = &mut self.manifest.stores[*store].tables[usize::from(table.0)];
                record.indexes[usize::from(index.0)] = std::mem::take(&mut writer.shards);
                self.manifest.patch_bytes += writer.patch_bytes;
                self.indexes.pop_front();
                return Ok(Some(0));
            };
            return Ok(Some(bytes));
        }

        let (stream, rest, blob) = match self.header.is_empty() {
            false => (Stream::Patches, &mut self.header, &mut self.manifest.header),
            true => (Stream::Bases, &mut self.module, &mut self.manifest.module),
        };
        if rest.is_empty() {
            return self.move_block();
        }
        let raw = rest.split_to(rest.len().min(self.packer.block_bytes()));
        self.packer.extend(stream, blob, &raw)?;
        Ok(Some(raw.len()))
    }

    fn move_block(&mut self) -> Result<Option<usize>> {
        let unmoved = self.unmoved.get_or_insert_with(|| {
            self.manifest.packs.extend(&self.packer.sizes);
            let packs = policy::choose_evacuations(&self.manifest);
            let blocks = self.manifest.blocks().copied();
            blocks.filter(|block| packs.contains(&block.pack)).collect()
        });
        let Some(block) = unmoved.pop() else {
            return Ok(None);
        };

        probe::reached("snapshot: a block was moved out of a mostly dead pack");
        let folder = self.packer.folder.clone();
        let mut reader = BlockReader::new(&*folder, self.manifest.label.world);
        let copy =
            (self.packer).append(Stream::Patches, reader.stored(&block)?, block.raw_bytes)?;
        self.packer.offer_cut(Stream::Patches)?;
        self.moved.insert(block, copy);
        Ok(Some(block.stored_bytes as usize))
    }

    fn finish(mut self) -> Result<Snapshot> {
        self.packer.sync()?;
        let mut manifest = self.manifest;
        for block in manifest.blocks_mut() {
            *block = *self.moved.get(block).unwrap_or(block);
        }
        let live = manifest.live_bytes();
        manifest.packs.extend(&self.packer.sizes);
        manifest.packs.retain(|pack, _| live.contains_key(pack));

        let encoded = manifest.encode();
        let mut snapshot = Snapshot::new(manifest, encoded, Proof::Unproven);
        files::publish(&*self.packer.folder, &snapshot)?;
        snapshot.moments = Some(self.moments);
        snapshot.checksums = self.checksums.map(Box::new);
        Ok(snapshot)
    }
}

/// A manifest that has no blocks yet.
fn outline(label: Label, header: &Header, module: &[u8], stores: &[Tables; 2]) -> Manifest {
    let store_record = |tables: &Tables| {
        let table_record = |(id, table): (TableId, &Table)| TableRecord {
            rows: tables.len(id),
            counter: tables.counter(id),
            hash: tables.table_hash(id),
            indexes: vec![Vec::new(); table.indexes.len()],
        };
        let numbered = (0..).map(TableId).zip(&tables.schema().tables);
        StoreRecord {
            schema: (**tables.schema()).clone(),
            tables: numbered.map(table_record).collect(),
        }
    };
    Manifest {
        version: super::manifest::VERSION,
        revision: header.revision,
        label,
        position: header.position,
        hashes: header.hashes,
        header: Vec::new(),
        module: Vec::new(),
        module_hash: Digest(xxh3_128(module)),
        stores: stores.each_ref().map(store_record),
        packs: BTreeMap::new(),
        patch_bytes: 0,
    }
}

/// Finds an index in an earlier snapshot, whose schema may have numbered things differently.
fn old_shards<'a>(
    store: &'a StoreRecord,
    table: &Table,
    index: IndexId,
) -> Option<(IndexId, &'a [Shard])> {
    let id = store.schema.table_id(&table.name)?;
    let old = store.schema.table(id).index_like(table, index)?;
    Some((
        old,
        &store.tables[usize::from(id.0)].indexes[usize::from(old.0)],
    ))
}
