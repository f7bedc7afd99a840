//! Logs that earlier builds wrote. Those of format 4 and later must stay readable, so never write one again:
//! a new format gets a folder of its own, from
//!
//!     cargo test -p reprise-wal --test log -- --ignored write_the_fixture

use std::fs;
use std::path::PathBuf;

use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex, NodeId, WorldId};
use reprise_wal::{Entry, Folder, HardState, Log, OpenError, Record, RecordBody, Run, WorldLog};

use crate::disk::Disk;
use crate::{OWNER, open_as};

const EPOCH: Epoch = Epoch(2);
const HARD_STATE: HardState = HardState {
    epoch: EPOCH,
    vote: Some(77),
};
const FLOOR: EntryId = EntryId {
    epoch: Epoch(1),
    index: LogIndex(3),
};

fn fixture(name: &str) -> PathBuf {
    let parts = [env!("CARGO_MANIFEST_DIR"), "tests/log/fixture", name];
    parts.iter().collect()
}

fn load(name: &str) -> Disk {
    let disk = Disk::default();
    for entry in fs::read_dir(fixture(name)).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    disk
}

fn entries(indexes: impl IntoIterator<Item = u8>) -> Vec<Entry> {
    let entry = |index| Entry {
        epoch: EPOCH,
        data: vec![index; 60].into(),
    };
    indexes.into_iter().map(entry).collect()
}

fn configuration() -> Configuration {
    let lives = |nodes: [u64; 3]| {
        nodes
            .map(NodeId)
            .map(VoterId::unknown)
            .into_iter()
            .collect()
    };
    Configuration {
        at: FLOOR,
        order: 4,
        voters: lives([1, 2, 4]),
        outgoing: lives([1, 2, 3]),
        growth: None,
    }
}

#[test]
fn a_log_of_format_4_reads_as_it_did() {
    let (_, found) = open_as(&load("format-4"), OWNER, 1000).unwrap();
    let holed = WorldLog {
        has_abandoned: false,
        archived: None,
        asleep: None,
        owed: None,
        is_held: true,
        incarnation: 1,
        nonce: None,
        floor: FLOOR,
        hard_state: HARD_STATE,
        earlier: vec![Run {
            base: (LogIndex(8), EPOCH),
            entries: entries(9..=11),
        }],
        base: (LogIndex(12), EPOCH),
        entries: entries(13..=15),
        commit: LogIndex(14),
        configuration: configuration(),
    };
    assert_eq!(found.worlds[&WorldId(1)], holed);

    let whole = WorldLog {
        earlier: Vec::new(),
        base: (LogIndex(8), EPOCH),
        entries: entries(9..=15),
        ..holed
    };
    assert_eq!(found.worlds[&WorldId(2)], whole);
    assert_eq!((found.life.disk, found.damage), (DiskId(1), None));
    assert_eq!(found.lost, [DiskId(1), DiskId(2)].into());
    assert_eq!(found.founding, Some(reprise_types::FoundingId::UNNAMED));
}

#[test]
fn a_log_of_format_3_is_left_alone_with_advice() {
    let disk = load("format-3");
    let files = disk.files("");
    let error = open_as(&disk, OWNER, 1000).err().unwrap();
    assert!(matches!(error, OpenError::EarlierFormat(3)));
    assert!(error.to_string().contains("reprise restore"));
    assert_eq!(disk.files(""), files);
}

/// Every kind of record, each in a frame of its own.
fn write_history(log: &mut Log, world: WorldId) {
    let (epoch, base) = (EPOCH, (LogIndex(7), EPOCH));
    let mut bodies = vec![
        RecordBody::Drop,
        RecordBody::Create { floor: FLOOR },
        RecordBody::HardState(HARD_STATE),
        RecordBody::Configuration(Box::new(configuration())),
        RecordBody::Lost(DiskId(world.0)),
        RecordBody::Reset {
            index: LogIndex(10),
            epoch,
        },
        RecordBody::Earlier {
            base,
            entries: entries(8..=10),
        },
        RecordBody::Trim {
            index: LogIndex(8),
            epoch,
        },
    ];
    bodies.extend((11..=15).map(|index| RecordBody::Entries {
        first: LogIndex(index.into()),
        entries: entries([index]),
    }));
    for body in bodies.into_iter().chain([RecordBody::Commit(LogIndex(14))]) {
        log.append(vec![Record { world, body }]);
        log.sync().unwrap();
    }
}

/// The first world has a hole, and its entries have been carried out of the damaged segment.
#[test]
#[ignore = "it writes a fixture"]
fn write_the_fixture() {
    let disk = Disk::default();
    let open = || open_as(&disk, OWNER, 1 << 20).unwrap().0;
    write_history(&mut open(), WorldId(1));
    let (name, at) = disk.find(12);
    disk.flip(&name, at * 8);
    drop(open());
    write_history(&mut open(), WorldId(2));

    let folder = fixture("format-4");
    fs::create_dir(&folder).expect("a fixture is never replaced");
    for (name, size) in disk.files("log-") {
        let mut bytes = vec![0; size];
        disk.open(&name).unwrap().read_at(0, &mut bytes).unwrap();
        fs::write(folder.join(name), bytes).unwrap();
    }
}
