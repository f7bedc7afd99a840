//! A small world on a disk of its own, with shards so small that it has many.

use std::sync::{Arc, LazyLock};

use reprise_sandbox::{Compilation, Runtime};
use reprise_snapshot::*;
use reprise_store::{Direction, KeyRange, Store, Tables};
use reprise_types::*;
use reprise_wal::Folder;
use reprise_world::{Frozen, World};

use crate::disk::Disk;

pub(crate) const WORLD: WorldId = WorldId(1);
pub(crate) const OPTIONS: SnapshotOptions = SnapshotOptions {
    step_bytes: 1500,
    shard_bytes: 6000,
};

pub(crate) struct Rig {
    pub(crate) disk: Disk,
    pub(crate) store: Store,
    /// The newest snapshot, as the next writer needs it.
    pub(crate) previous: Option<Snapshot>,
    pub(crate) options: SnapshotOptions,
    index: u64,
}

pub(crate) fn runtime() -> Arc<Runtime> {
    static RUNTIME: LazyLock<Arc<Runtime>> =
        LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());
    RUNTIME.clone()
}

/// Later versions move `item` to another number, and have other indexes.
pub(crate) fn schema(version: u8) -> Arc<Schema> {
    let index = |name: &str, column, unique| Index {
        name: name.into(),
        columns: vec![column],
        unique,
    };
    let table = |name: &str, key| Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Private,
        columns: [
            ("id", Type::U32),
            ("owner", Type::U8),
            ("name", Type::String),
            ("art", Type::Bytes),
        ]
        .map(|(name, ty)| Field::new(name, ty))
        .into(),
        indexes: vec![index("key", key, true)],
        auto_increment: Some(0),
    };
    let mut tables = vec![table("item", 0), table("named", 2)];
    if version & 1 != 0 {
        tables[0].indexes.push(index("name", 2, true));
    }
    if version & 2 == 0 {
        tables[0].indexes.push(index("owner", 1, false));
    } else {
        tables.reverse();
    }
    Arc::new(Schema {
        tables,
        reducers: Vec::new(),
    })
}

impl Rig {
    pub(crate) fn new() -> Self {
        Self {
            disk: Disk::default(),
            store: Store::new(schema(0)),
            previous: None,
            options: OPTIONS,
            index: 0,
        }
    }

    pub(crate) fn with_items(count: u32) -> Self {
        let mut rig = Self::new();
        rig.put("item", 0..count, 0);
        rig
    }

    /// Writes the rows that `numbers` stand for. `salt` varies what is not in their keys.
    pub(crate) fn put(&mut self, table: &str, numbers: impl Iterator<Item = u32>, salt: u32) {
        let table = self.store.tables().schema().table_id(table).unwrap();
        for number in numbers {
            self.store.upsert(table, &row(number, salt)).unwrap();
        }
        self.store.commit(&mut Vec::new());
    }

    pub(crate) fn delete(&mut self, table: &str, numbers: impl Iterator<Item = u32>) {
        let schema = self.store.tables().schema().clone();
        let table = schema.table_id(table).unwrap();
        for number in numbers {
            let mut key = Vec::new();
            (schema.table(table)).write_key(&mut key, IndexId::PRIMARY, &row(number, 0));
            self.store.delete(table, &key);
        }
        self.store.commit(&mut Vec::new());
    }

    /// Starts the next snapshot, and gives the rows that it should hold.
    pub(crate) fn writer(&mut self) -> (Box<Writer>, Tables) {
        self.index += 1;
        let tables = self.store.checkpoint();
        let mut frozen = Frozen {
            tables: tables.clone(),
            module: Bytes::from(vec![7; 2000]),
            ..World::new(runtime()).freeze()
        };
        // No living world has had these parts together.
        frozen.header.checksums = None;
        let (label, previous) = (label(self.index), self.previous.as_ref());
        (
            Writer::new(folder(&self.disk), label, frozen, previous, 0, self.options),
            tables,
        )
    }

    /// Finishes a snapshot and removes the ones before it.
    pub(crate) fn complete(&mut self, writer: Box<Writer>) -> Result<Snapshot, SnapshotError> {
        let snapshot = self.previous.insert(writer.run()?);
        remove_unused(&self.disk, WORLD, std::slice::from_ref(snapshot))?;
        Ok(snapshot.clone())
    }

    pub(crate) fn snapshot(&mut self) -> Snapshot {
        let (writer, _) = self.writer();
        self.complete(writer).unwrap()
    }

    /// Carries on from the newest snapshot, as a new process would.
    pub(crate) fn restart(&mut self) {
        let (tables, snapshot) = load_newest(&self.disk).unwrap().unzip();
        self.store = tables.map_or_else(|| Store::new(schema(0)), Store::holding);
        self.previous = snapshot;
    }
}

pub(crate) fn label(index: u64) -> Label {
    Label {
        world: WORLD,
        index: LogIndex(index),
        epoch: Epoch(3),
        configuration: Default::default(),
    }
}

pub(crate) fn folder(disk: &Disk) -> Arc<dyn Folder> {
    Arc::new(disk.clone())
}

pub(crate) fn disk_bytes(disk: &Disk) -> usize {
    disk.files("snapshot-").iter().map(|(_, size)| size).sum()
}

/// Runs the jobs backwards, since their order must not matter.
pub(crate) fn load_newest(disk: &Disk) -> Result<Option<(Tables, Snapshot)>, SnapshotError> {
    let Some(snapshot) = Snapshot::newest(disk, WORLD)? else {
        return Ok(None);
    };
    let (load, jobs) = Load::new(folder(disk), snapshot);
    let reads = jobs.into_iter().rev().map(ShardJob::run);
    let (frozen, snapshot) = load.finish(reads.collect::<Result<_, _>>()?)?;
    assert_eq!(frozen.module, vec![7; 2000]);
    Ok(Some((frozen.tables, snapshot)))
}

/// Fetches what `to` lacks, and says how many pieces that was.
pub(crate) fn transfer(snapshot: &Snapshot, from: &Disk, to: &Disk) -> Result<u32, SnapshotError> {
    let mut receiver = Receiver::new(folder(to), snapshot.manifest().clone(), snapshot.proof())?;
    let mut fetched = 0;
    while !receiver.is_complete() {
        if let Need::Fetch(number) = receiver.next_need()? {
            receiver.accept(number, &snapshot.read_piece(from, number)?)?;
            fetched += 1;
        }
    }
    receiver.finish().map(|_| fetched)
}

#[track_caller]
pub(crate) fn assert_same(found: &Tables, expected: &Tables) {
    assert_eq!(
        (found.schema(), found.hash()),
        (expected.schema(), expected.hash())
    );
    // A quota goes by it, so a copy that was loaded must agree.
    assert_eq!(found.index_bytes(), expected.index_bytes());
    for (id, table) in (0..).map(TableId).zip(&expected.schema().tables) {
        for index in (0..table.indexes.len() as u16).map(IndexId) {
            let [found, expected] = [found, expected]
                .map(|it| it.scan(id, index, &KeyRange::all(), Direction::Forward));
            assert!(
                found.eq(expected),
                "index {index} of `{}` differs",
                table.name
            );
        }
    }
}

fn row(number: u32, salt: u32) -> Vec<u8> {
    let noise =
        |place| xxhash_rust::xxh3::xxh3_64_with_seed(&[salt as u8, place as u8], number.into());
    let size = if noise(0) % 500 == 0 {
        9000
    } else {
        40 + noise(0) % 40
    };
    let mut row = Vec::new();
    (number + 1).pack(&mut row);
    (noise(1) as u8).pack(&mut row);
    format!("item {number}").pack(&mut row);
    Blob((0..size).map(|place| noise(place) as u8).collect()).pack(&mut row);
    row
}
