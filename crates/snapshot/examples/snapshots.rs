//! Measures snapshots of Lanternfall's sleepers on real files, for `journal/decisions/snapshots.md`:
//!
//!     cargo run --release -p reprise-snapshot --example snapshots -- GB ROUNDS WRITES_PER_ROUND THREADS

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is a shell"
)]

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io};

use reprise_sandbox::*;
use reprise_snapshot::*;
use reprise_store::Store;
use reprise_types::{
    Data, Epoch, Identity, LogIndex, Position, Revision, TableId, Timestamp, WorldId,
};
use reprise_wal::{File, Folder};
use reprise_world::{Frozen, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLEEPERS_PER_GB: u64 = 500_000;
const SLEEPERS_PER_CALL: u32 = 200;
const WRITES_PER_AGEING: u64 = 60;

struct Game {
    runtime: Arc<Runtime>,
    instance: Instance,
    store: Box<Store>,
    position: u64,
}

fn main() {
    let numbers: Vec<u64> = std::env::args()
        .skip(1)
        .map(|it| it.parse().unwrap())
        .collect();
    let [gigabytes, rounds, writes, threads] = numbers[..] else {
        panic!("usage: snapshots GB ROUNDS WRITES_PER_ROUND THREADS");
    };
    let directory = tempfile::tempdir().unwrap();
    let folder: Arc<dyn Folder> = Arc::new(Directory(directory.path().into()));
    let mut game = Game::with_sleepers(gigabytes * SLEEPERS_PER_GB);
    println!("{} MB resident", resident_megabytes());

    let mut snapshot = write(&folder, &mut game, None);
    for _ in 0..rounds {
        game.age(writes);
        snapshot = write(&folder, &mut game, Some(&snapshot));
    }
    drop(game);

    let start = Instant::now();
    let (check, jobs) = Check::new(folder.clone(), snapshot.clone());
    check.finish(run_side_by_side(jobs, threads)).unwrap();
    println!("checked in {:.2?}", start.elapsed());

    let start = Instant::now();
    let (load, jobs) = Load::new(folder, snapshot);
    let (count, reads) = (jobs.len(), run_side_by_side(jobs, threads));
    let read = start.elapsed();
    let _world = load.finish(reads).unwrap();
    println!(
        "{count} shards read in {read:.2?}, assembled in {:.2?}",
        start.elapsed() - read
    );
}

/// Play goes on between the steps, so that the frozen view has something to hold on to.
fn write(folder: &Arc<dyn Folder>, game: &mut Game, previous: Option<&Snapshot>) -> Snapshot {
    let (world, index, epoch) = (WorldId(1), LogIndex(game.position), Epoch(1));
    let mut frozen = Frozen {
        tables: game.store.checkpoint(),
        ..World::new(game.runtime.clone()).freeze()
    };
    // No living world has had these parts together.
    frozen.header.checksums = None;
    let (label, options) = (
        Label {
            configuration: Default::default(),
            world,
            index,
            epoch,
        },
        SnapshotOptions::default(),
    );
    let before = disk_megabytes(&**folder);
    let mut writer = Writer::new(folder.clone(), label, frozen, previous, 0, options);

    let (mut steps, mut peak_memory) = (Vec::new(), 0);
    let snapshot = loop {
        let start = Instant::now();
        let step = writer.step().unwrap();
        steps.push(start.elapsed());
        peak_memory = peak_memory.max(resident_megabytes());
        match step {
            Step::More(more) => writer = more,
            Step::Done(snapshot) => break snapshot,
        }
        game.age(10 * WRITES_PER_AGEING);
    };

    let peak = disk_megabytes(&**folder);
    remove_unused(&**folder, world, std::slice::from_ref(&snapshot)).unwrap();
    println!(
        "wrote {} MB in {:.2?} ({} steps, longest {:.0?}), manifest {} kB; disk {peak} MB then {} MB; memory {peak_memory} MB",
        peak - before,
        steps.iter().sum::<Duration>(),
        steps.len(),
        steps.iter().max().unwrap(),
        snapshot.manifest().len() / 1000,
        disk_megabytes(&**folder),
    );
    snapshot
}

fn run_side_by_side(jobs: Vec<ShardJob>, threads: u64) -> Vec<ShardRead> {
    let jobs = Mutex::new(jobs);
    let next = || jobs.lock().unwrap().pop();
    let work = || Vec::from_iter(std::iter::from_fn(next).map(|job| job.run().unwrap()));
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    })
}

impl Game {
    fn with_sleepers(count: u64) -> Self {
        let runtime = Runtime::new(Compilation::Parallel).unwrap();
        let wasm = reprise_builder::bundled_module("lanternfall");
        let module = runtime.load(&wasm.unwrap(), METERING_VERSION).unwrap();
        let mut game = Self {
            instance: Instance::new(&module).unwrap(),
            store: Box::new(Store::new(module.schema().clone())),
            runtime,
            position: 0,
        };
        println!("{} MB resident when empty", resident_megabytes());
        for first in (0..count).step_by(SLEEPERS_PER_CALL as usize) {
            let mut arguments = Vec::new();
            first.pack(&mut arguments);
            SLEEPERS_PER_CALL.pack(&mut arguments);
            1u64.pack(&mut arguments);
            game.call("load_sleepers", &arguments);
        }
        game
    }

    /// Writes rows at random all over the world.
    fn age(&mut self, writes: u64) {
        let tables = self.store.tables();
        let weather: TableId = tables.schema().table_id("weather").unwrap();
        let weather = tables.rows(weather).next().unwrap().to_vec();
        (0..writes / WRITES_PER_AGEING).for_each(|_| self.call("age", &weather));
    }

    fn call(&mut self, reducer: &str, arguments: &[u8]) {
        self.position += 1;
        let context = CallContext {
            reducer: self.store.tables().schema().reducer_id(reducer).unwrap(),
            arguments,
            caller: Identity::OWNER,
            session: None,
            sequence: None,
            time: Timestamp(0),
            position: Position(self.position),
            seed: [0; 16],
            budget_us: 10_000,
            revision: Revision::NEWEST,
        };
        let finished = self
            .instance
            .call(&mut self.store, context, &mut Emitted::default());
        finished.unwrap().result.unwrap();
        self.store.commit(&mut Vec::new());
    }
}

fn disk_megabytes(folder: &dyn Folder) -> u64 {
    let size = |name: &String| folder.open(name).unwrap().len().unwrap();
    folder.list().unwrap().iter().map(size).sum::<u64>() / 1_000_000
}

fn resident_megabytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status
        .lines()
        .find(|line| line.starts_with("RssAnon"))
        .unwrap();
    line.split_whitespace()
        .nth(1)
        .unwrap()
        .parse::<u64>()
        .unwrap()
        * 1024
        / 1_000_000
}

struct Directory(PathBuf);
struct OpenFile(fs::File);

impl Folder for Directory {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        fs::File::create(self.0.join(name))?;
        self.open(name)
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = fs::File::options()
            .read(true)
            .write(true)
            .open(self.0.join(name))?;
        Ok(Box::new(OpenFile(file)))
    }
    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
        fs::read_dir(&self.0)?.map(name).collect()
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }
    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }
}

impl File for OpenFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
