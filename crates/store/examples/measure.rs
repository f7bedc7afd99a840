//! Measures the store beside two library maps, for `journal/decisions/store.md`. Each run is a process of its
//! own, so that the memory it reports is all its own:
//!
//!     cargo run --release -p reprise-store --example measure -- store|imbl|std ROWS ROW_BYTES rising|random

#![allow(clippy::disallowed_methods, reason = "measuring needs a clock")]

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use reprise_store::{Audit, Change, Store};
use reprise_types::{Field, Index, Schema, Table, TableId, TableKind, Type, Visibility};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OPERATIONS: u64 = 3_000_000;
const WRITES_BETWEEN_VIEWS: u64 = 150;

/// Rows that start with an eight-byte key. The library maps get every advantage: an integer key, no
/// checks, no hash and no undo list.
trait Subject {
    fn get(&self, key: u64) -> Option<&[u8]>;
    fn put(&mut self, key: u64, row: &[u8]);
    fn delete(&mut self, key: u64);
    fn freeze(&self) -> Option<impl Sized + use<Self>>;
    /// Only the store has one.
    fn audit(&self) -> Option<Audit> {
        None
    }
}

impl Subject for (Store, Vec<Change>) {
    fn get(&self, key: u64) -> Option<&[u8]> {
        self.0.tables().get(TableId(0), &key.to_be_bytes())
    }
    fn put(&mut self, _: u64, row: &[u8]) {
        self.0.upsert(TableId(0), row).unwrap();
        self.0.commit(&mut self.1);
        self.1.clear();
    }
    fn delete(&mut self, key: u64) {
        self.0.delete(TableId(0), &key.to_be_bytes());
        self.0.commit(&mut self.1);
        self.1.clear();
    }
    fn freeze(&self) -> Option<impl Sized + use<>> {
        Some(self.0.freeze())
    }
    fn audit(&self) -> Option<Audit> {
        Some(Audit::new(self.0.freeze()))
    }
}

impl Subject for imbl::OrdMap<u64, Arc<[u8]>> {
    fn get(&self, key: u64) -> Option<&[u8]> {
        self.get(&key).map(|row| &row[..])
    }
    fn put(&mut self, key: u64, row: &[u8]) {
        self.insert(key, row.into());
    }
    fn delete(&mut self, key: u64) {
        self.remove(&key);
    }
    fn freeze(&self) -> Option<impl Sized + use<>> {
        Some(self.clone())
    }
}

impl Subject for BTreeMap<u64, Box<[u8]>> {
    fn get(&self, key: u64) -> Option<&[u8]> {
        self.get(&key).map(|row| &row[..])
    }
    fn put(&mut self, key: u64, row: &[u8]) {
        self.insert(key, row.into());
    }
    fn delete(&mut self, key: u64) {
        self.remove(&key);
    }
    fn freeze(&self) -> Option<impl Sized + use<>> {
        None::<()>
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [subject, rows, row_bytes, order] = &arguments[..] else {
        panic!("usage: measure store|imbl|std ROWS ROW_BYTES rising|random");
    };
    let (rows, row_bytes) = (rows.parse().unwrap(), row_bytes.parse().unwrap());
    let key = if order == "rising" {
        |number| number
    } else {
        scramble
    };

    print!("{}:", arguments.join(" "));
    match subject.as_str() {
        "store" => measure((store(row_bytes), Vec::new()), rows, row_bytes, key),
        "imbl" => measure(imbl::OrdMap::new(), rows, row_bytes, key),
        _ => measure(BTreeMap::new(), rows, row_bytes, key),
    }
    println!();
}

fn measure(mut subject: impl Subject, rows: u64, row_bytes: usize, key: fn(u64) -> u64) {
    let mut row = vec![0; row_bytes];
    let mut put = |subject: &mut _, key: u64, version: u64| {
        row[..8].copy_from_slice(&key.to_be_bytes());
        row[8..16].copy_from_slice(&version.to_be_bytes());
        Subject::put(subject, key, &row);
    };
    let any_key = |turn| key(scramble(turn) % rows);

    let empty = resident_bytes();
    time("insert", rows, |number| put(&mut subject, key(number), 0));
    let overhead = (resident_bytes() - empty) / rows as f64 - row_bytes as f64;
    print!(" overhead {overhead:.1} B,");

    if let Some(audit) = subject.audit() {
        let start = Instant::now();
        audit.finish().unwrap();
        print!(" audit {} ms in all,", start.elapsed().as_millis());
    }
    time("get", OPERATIONS, |turn| {
        black_box(subject.get(any_key(turn)).map(|row| row[15]));
    });
    time("update", OPERATIONS, |turn| {
        put(&mut subject, any_key(turn), turn)
    });

    let mut view = subject.freeze();
    if view.is_some() {
        time("update with views", OPERATIONS, |turn| {
            put(&mut subject, any_key(turn), !turn);
            if turn % WRITES_BETWEEN_VIEWS == 0 {
                view = subject.freeze();
            }
        });
    }
    drop(view);
    time("delete", rows, |number| subject.delete(key(number)));
}

fn time(name: &str, count: u64, operation: impl FnMut(u64)) {
    let start = Instant::now();
    (0..count).for_each(operation);
    print!(
        " {name} {} ns,",
        start.elapsed().as_nanos() / u128::from(count)
    );
}

fn store(row_bytes: usize) -> Store {
    let column = |place| Field::new(&format!("c{place}"), Type::U64);
    let table = Table {
        name: "measured".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Private,
        columns: (0..row_bytes / 8).map(column).collect(),
        indexes: vec![Index {
            name: "key".into(),
            columns: vec![0],
            unique: true,
        }],
        auto_increment: None,
    };
    Store::new(Arc::new(Schema {
        tables: vec![table],
        reducers: Vec::new(),
    }))
}

/// A one-to-one mixing of the numbers.
fn scramble(number: u64) -> u64 {
    (0..3).fold(number, |mixed, _| {
        (mixed ^ mixed >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    })
}

fn resident_bytes() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status
        .lines()
        .find(|line| line.starts_with("RssAnon"))
        .unwrap();
    let kilobytes: f64 = line.split_whitespace().nth(1).unwrap().parse().unwrap();
    kilobytes * 1024.0
}
