//! Random lives of a world. Whatever happens, the newest snapshot on disk loads, holds exactly the
//! rows that were frozen for it, and is no older than the last one that was reported durable.

use std::collections::BTreeMap;

use proptest::prelude::*;
use reprise_snapshot::{Check, Snapshot};
use reprise_store::Tables;

use crate::disk::Disk;
use crate::rig::*;

#[derive(Clone, Debug)]
enum Event {
    Put(Rows, u32),
    Delete(Rows),
    Migrate(u8),
    Snapshot,
    /// The disk fails part way through a snapshot. Then the power goes, or play goes on.
    FailedSnapshot {
        after: u32,
        power_cut: Option<u64>,
    },
    Restart,
    /// The world moves to another disk, which has whatever earlier moves left there.
    Move,
}

#[derive(Clone, Debug)]
struct Rows {
    table: &'static str,
    first: u32,
    count: u32,
    stride: u32,
}

impl Rows {
    fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.count).map(|place| (self.first + place * self.stride) % 1500)
    }
}

fn event() -> impl Strategy<Value = Event> {
    let rows = || {
        let table = prop::sample::select(&["item", "item", "named"]);
        let count = prop_oneof![3 => 1..4u32, 2 => 1..100u32, 1 => 500..1600u32];
        (
            table,
            0..1500u32,
            count,
            prop::sample::select(&[1, 1, 7, 611]),
        )
            .prop_map(|(table, first, count, stride)| Rows {
                table,
                first,
                count,
                stride,
            })
    };
    prop_oneof![
        8 => (rows(), 0..50u32).prop_map(|(rows, salt)| Event::Put(rows, salt)),
        5 => rows().prop_map(Event::Delete),
        1 => (0..4u8).prop_map(Event::Migrate),
        8 => Just(Event::Snapshot),
        3 => (prop_oneof![0..20u32, 0..200u32], any::<Option<u64>>())
            .prop_map(|(after, power_cut)| Event::FailedSnapshot { after, power_cut }),
        1 => Just(Event::Restart),
        1 => Just(Event::Move),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn the_newest_snapshot_is_always_whole(events in prop::collection::vec(event(), 1..100)) {
        let mut life = Life {
            rig: Rig::new(),
            other_disk: Disk::default(),
            frozen: BTreeMap::new(),
            durable: 0,
        };
        events.into_iter().for_each(|event| life.undergo(event));
    }
}

struct Life {
    rig: Rig,
    other_disk: Disk,
    /// The rows of every snapshot that was started, by log index.
    frozen: BTreeMap<u64, Tables>,
    durable: u64,
}

impl Life {
    fn undergo(&mut self, event: Event) {
        match event {
            Event::Put(rows, salt) => self.rig.put(rows.table, rows.numbers(), salt),
            Event::Delete(rows) => self.rig.delete(rows.table, rows.numbers()),
            Event::Migrate(version) => self.rig.store.migrate(schema(version)).unwrap(),
            Event::Snapshot => self.snapshot(None),
            Event::FailedSnapshot { after, power_cut } => {
                self.snapshot(Some(after));
                if let Some(seed) = power_cut {
                    self.rig.disk.cut_power(seed);
                    self.verify();
                    self.rig.restart();
                }
            }
            Event::Restart => self.rig.restart(),
            Event::Move => {
                if let Some(snapshot) = Snapshot::newest(&self.rig.disk, WORLD).unwrap() {
                    transfer(&snapshot, &self.rig.disk, &self.other_disk).unwrap();
                    std::mem::swap(&mut self.rig.disk, &mut self.other_disk);
                    self.rig.disk.cut_power(0);
                    self.verify();
                    self.rig.restart();
                }
            }
        }
    }

    fn snapshot(&mut self, fails_after: Option<u32>) {
        let (writer, tables) = self.rig.writer();
        self.frozen.insert(self.frozen.len() as u64 + 1, tables);
        self.rig.disk.state().steps_left = fails_after;
        match self.rig.complete(writer) {
            Ok(snapshot) => self.durable = snapshot.label().index.0,
            Err(error) => assert!(fails_after.is_some(), "{error}"),
        }
        self.rig.disk.state().steps_left = None;
        self.verify();
    }

    fn verify(&self) {
        let Some((tables, snapshot)) = load_newest(&self.rig.disk).unwrap() else {
            return assert_eq!(self.durable, 0);
        };
        let index = snapshot.label().index.0;
        assert!(index >= self.durable);
        assert_same(&tables, &self.frozen[&index]);
        Check::run(folder(&self.rig.disk), snapshot).unwrap();
    }
}
