//! Reading a snapshot back: one job for each shard, in any order and on any threads, and then a
//! short assembly. Hashes are recomputed from the rows, and indexes are checked against them.

use std::sync::Arc;

use reprise_store::{Assembly, Corruption, Part, Recount, Tables, Tally};
use reprise_types::{Bytes, IndexId, Malformed, TableId};
use reprise_world::{Frozen, Hashes, Header};

use super::block::BlockReader;
use super::layer::{self, Sink};
use super::manifest::Shard;
use super::{Result, Snapshot, files};
use reprise_wal::Folder;

/// Brings a snapshot back into memory.
pub struct Load(Reading);

/// Reads a snapshot as [`Load`] does, but keeps no rows.
pub struct Check(Reading);

/// The reading of one shard. It takes some tens of milliseconds, and briefly the shard's size again
/// in memory.
pub struct ShardJob {
    folder: Arc<dyn Folder>,
    snapshot: Snapshot,
    shard: Shard,
    read: ShardRead,
}

/// What a [`ShardJob`] found.
pub struct ShardRead {
    number: usize,
    store: usize,
    tally: Tally,
    part: Option<Part>,
}

struct Reading {
    folder: Arc<dyn Folder>,
    snapshot: Snapshot,
    recounts: [Recount; 2],
    jobs: usize,
}

impl Load {
    /// Touches no file. The jobs do that.
    pub fn new(folder: Arc<dyn Folder>, snapshot: Snapshot) -> (Self, Vec<ShardJob>) {
        let (reading, jobs) = Reading::new(folder, snapshot, |tally| Some(Part::new(tally)));
        (Self(reading), jobs)
    }

    /// Does the whole of a load on this thread.
    pub fn run(folder: Arc<dyn Folder>, snapshot: Snapshot) -> Result<(Frozen, Snapshot)> {
        let (load, jobs) = Self::new(folder, snapshot);
        load.finish(jobs.into_iter().map(ShardJob::run).collect::<Result<_>>()?)
    }

    /// Takes the results of all the jobs. The snapshot that comes back is one that the restored
    /// world's next [`Writer`](super::Writer) can build on.
    pub fn finish(self, reads: Vec<ShardRead>) -> Result<(Frozen, Snapshot)> {
        let Self(mut reading) = self;
        let [tables, receipts] =
            (reading.assemble(reads)).map_err(|it| reading.snapshot.inconsistent(it))?;
        let (header, module) = reading.conclude()?;
        files::make_names_durable(&*reading.folder)?;

        reading.snapshot.moments = Some([tables.moment(), receipts.moment()]);
        let frozen = Frozen {
            header,
            module,
            tables,
            receipts,
        };
        Ok((frozen, reading.snapshot))
    }
}

impl Check {
    /// Touches no file. The jobs do that.
    pub fn new(folder: Arc<dyn Folder>, snapshot: Snapshot) -> (Self, Vec<ShardJob>) {
        let (reading, jobs) = Reading::new(folder, snapshot, |_| None);
        (Self(reading), jobs)
    }

    /// Does the whole of a check on this thread.
    pub fn run(folder: Arc<dyn Folder>, snapshot: Snapshot) -> Result<Hashes> {
        let (check, jobs) = Self::new(folder, snapshot);
        check.finish(jobs.into_iter().map(ShardJob::run).collect::<Result<_>>()?)
    }

    /// Takes the results of all the jobs, and gives the hashes that what is on disk confirms.
    pub fn finish(self, reads: Vec<ShardRead>) -> Result<Hashes> {
        let Self(mut reading) = self;
        for read in reading.in_order(reads) {
            let added = reading.recounts[read.store].add(read.tally);
            added.map_err(|problem| reading.snapshot.inconsistent(problem))?;
        }
        let (header, module) = reading.conclude()?;
        let (snapshot, hashes) = (reading.snapshot, header.hashes);
        if let Some(checksums) = &snapshot.checksums {
            let stores = &snapshot.manifest.stores;
            let tables = stores.iter().flat_map(|it| &it.tables);
            (checksums.check_tables(tables.map(|it| it.hash)))
                .and_then(|()| checksums.check(header, &module, &stores[0].schema))
                .map_err(|problem| snapshot.inconsistent(problem))?;
        }
        Ok(hashes)
    }
}

impl ShardJob {
    /// Blocks on the disk.
    pub fn run(mut self) -> Result<ShardRead> {
        let mut reader = BlockReader::new(&*self.folder, self.snapshot.label().world);
        let layers = self.shard.layers.iter().map(|layer| reader.raw(layer));
        let merged = layer::merge(&layers.collect::<Result<Vec<_>>>()?, &mut self.read);
        merged.map_err(|problem| self.snapshot.inconsistent(problem))?;

        // The next snapshot's patches take these on trust.
        if self.read.tally.ends() != [&self.shard.first_key, &self.shard.last_key] {
            let problem = "a shard does not begin and end where it is said to";
            return Err(self.snapshot.inconsistent(problem));
        }
        Ok(self.read)
    }
}

impl Sink for ShardRead {
    fn key<'a>(&self, entry: &'a [u8]) -> Result<&'a [u8], Malformed> {
        self.tally.key(entry)
    }

    fn accept(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        match &mut self.part {
            Some(part) => part.push(&mut self.tally, entry),
            None => self.tally.count(entry),
        }
    }
}

impl Reading {
    fn new(
        folder: Arc<dyn Folder>,
        snapshot: Snapshot,
        part: impl Fn(&Tally) -> Option<Part>,
    ) -> (Self, Vec<ShardJob>) {
        let stores = &snapshot.manifest.stores;
        let recounts = stores.each_ref().map(|store| Recount::new(&store.schema));
        let mut jobs = Vec::new();
        for (store, record) in stores.iter().enumerate() {
            let tables = (0..).map(TableId).zip(&record.tables);
            let indexes = tables.flat_map(|(id, table)| {
                let numbered = (0..).map(IndexId).zip(&table.indexes);
                numbered.map(move |(index, shards)| (id, index, shards))
            });
            for (table, index, shards) in indexes {
                for shard in shards {
                    let tally = recounts[store].tally(table, index);
                    jobs.push(ShardJob {
                        folder: folder.clone(),
                        snapshot: snapshot.clone(),
                        shard: shard.clone(),
                        read: ShardRead {
                            number: jobs.len(),
                            store,
                            part: part(&tally),
                            tally,
                        },
                    });
                }
            }
        }
        let reading = Self {
            folder,
            snapshot,
            recounts,
            jobs: jobs.len(),
        };
        (reading, jobs)
    }

    fn in_order(&self, mut reads: Vec<ShardRead>) -> Vec<ShardRead> {
        reads.sort_by_key(|read| read.number);
        let numbers = reads.iter().map(|read| read.number);
        assert!(numbers.eq(0..self.jobs), "each job gives one result");
        reads
    }

    fn assemble(&mut self, reads: Vec<ShardRead>) -> Result<[Tables; 2], Corruption> {
        let records = &self.snapshot.manifest.stores;
        let start = |store: usize| {
            Assembly::new(
                Arc::new(records[store].schema.clone()),
                &self.recounts[store],
            )
        };
        let mut assemblies = [start(0), start(1)];
        for read in self.in_order(reads) {
            let part = read.part.expect("a load's jobs keep their rows");
            assemblies[read.store].add(&mut self.recounts[read.store], read.tally, part)?;
        }

        let finish = |store: usize, assembly: Assembly| {
            let counter = |id: TableId| records[store].tables[usize::from(id.0)].counter;
            assembly.finish(&self.recounts[store], counter)
        };
        let [tables, receipts] = assemblies;
        Ok([finish(0, tables)?, finish(1, receipts)?])
    }

    /// Compares the recounted tables with the living ones, and reads the header and the module.
    fn conclude(&self) -> Result<(Header, Bytes)> {
        let (snapshot, manifest) = (&self.snapshot, &self.snapshot.manifest);
        for (store, recount) in manifest.stores.iter().zip(&self.recounts) {
            for (id, table) in (0..).map(TableId).zip(&store.tables) {
                let hash = recount.table_hash(id, table.counter);
                if hash.map_err(|problem| snapshot.inconsistent(problem))? != table.hash {
                    let name = &store.schema.table(id).name;
                    let problem = format!("the rows of table `{name}` do not match its hash");
                    return Err(snapshot.inconsistent(problem));
                }
            }
        }

        let header = snapshot.read_header(&*self.folder)?;
        let mut reader = BlockReader::new(&*self.folder, manifest.label.world);
        Ok((header, reader.raw(&manifest.module)?.into()))
    }
}

impl Snapshot {
    /// Reads the world's clock, rules and sessions, and none of its rows.
    pub fn read_header(&self, folder: &dyn Folder) -> Result<Header> {
        let mut reader = BlockReader::new(folder, self.label().world);
        let bytes = reader.raw(&self.manifest.header)?;
        let header = match self.manifest.version {
            super::manifest::UNTAGGED_VERSION => Header::decode_format_4(&bytes),
            _ => Header::decode(&bytes),
        };
        header.map_err(|problem| self.inconsistent(problem))
    }
}
