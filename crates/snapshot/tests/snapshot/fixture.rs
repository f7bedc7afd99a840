//! Snapshots that earlier builds wrote, which every later one must read: format 4 in its earlier and its
//! later form, and format 5.
//!
//! If a change makes this fail, raise the manifest's version and keep a reader for the old one. Then name a
//! new folder in `NEWEST`, and write its files:
//!
//!     cargo test -p reprise-snapshot --test snapshot -- --ignored write_the_fixture

use std::fs;
use std::path::PathBuf;

use reprise_sandbox::METERING_VERSION;
use reprise_snapshot::*;
use reprise_types::input::{Action, Attach, Batch, Call, Claim, Input, Invocation, Keyed, Origin};
use reprise_types::{BootId, Data, Identity, NodeId, Sequence, SessionId, Timestamp};
use reprise_wal::Folder;
use reprise_world::{Output, World};

use crate::disk::Disk;
use crate::rig::*;

pub(crate) const ORIGIN: Origin = Origin {
    node: NodeId(1),
    boot: BootId(1),
    ticket: 1,
};

const NEWEST: &str = "fixture-5";

fn fixture(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests/snapshot", name]
        .iter()
        .collect()
}

pub(crate) fn apply(world: &mut World, inputs: Vec<Input>) {
    let batch = Batch::new(Timestamp(1), [0; 16], inputs);
    world.apply(&batch, &mut Output::default()).unwrap();
}

pub(crate) fn ask(key: u128, action: Action) -> Input {
    let (origin, caller) = (ORIGIN, Identity::OWNER);
    Input::Keyed(Box::new(Keyed {
        origin,
        caller,
        key,
        action,
    }))
}

pub(crate) fn invocation(reducer: &str, arguments: impl Data) -> Invocation {
    Invocation {
        reducer: reducer.into(),
        arguments: arguments.to_packed().into(),
    }
}

fn notes(world: &World) -> u64 {
    let tables = world.tables();
    tables.len(tables.schema().table_id("note").unwrap())
}

#[test]
fn a_snapshot_from_an_earlier_build_loads_to_the_same_hashes_and_plays_on() {
    for name in ["fixture", "fixture-4-later", NEWEST] {
        load_and_play_on(name);
    }
}

fn load_and_play_on(name: &str) {
    let disk = Disk::default();
    for entry in fs::read_dir(fixture(name)).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }

    let snapshot = Snapshot::newest(&disk, WORLD).unwrap().unwrap();
    assert_eq!(
        (snapshot.label(), snapshot.proof()),
        (label(2), Proof::Proven)
    );
    let (frozen, snapshot) = Load::run(folder(&disk), snapshot).unwrap();
    let mut world = World::restore(runtime(), frozen).unwrap();
    assert_eq!((world.hashes(), notes(&world)), (snapshot.hashes(), 300));

    let fill = || Action::Invoke(invocation("fill", 300u32));
    apply(&mut world, vec![ask(2, fill()), ask(9, fill())]);
    assert_eq!(notes(&world), 600, "the first of those has a receipt");
}

/// It has a module, bases and patches, indexes, a session, both kinds of receipt, and a quota.
#[test]
#[ignore = "it replaces the fixture"]
fn write_the_fixture() {
    let (disk, mut world) = (Disk::default(), World::new(runtime()));
    let save = |world: &mut World, index, previous| {
        let options = SnapshotOptions {
            step_bytes: 1 << 20,
            ..OPTIONS
        };
        let writer = Writer::new(
            folder(&disk),
            label(index),
            world.freeze(),
            previous,
            0,
            options,
        );
        writer.run().unwrap()
    };
    let publish = Action::Publish {
        module: reprise_builder::bundled_module("mischief").unwrap().into(),
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: Vec::new(),
    };
    let fill = Action::Invoke(invocation("fill", 300u32));
    apply(
        &mut world,
        vec![Input::DefaultQuota(32 << 30), ask(1, publish), ask(2, fill)],
    );
    let first = save(&mut world, 1, None);

    let session = SessionId(world.position().0 + 1);
    let attach = Input::Attach(Box::new(Attach {
        origin: ORIGIN,
        identity: Identity(2),
        claim: Claim::Open { nonce: 1 },
        attachment: 1,
    }));
    let calls = [
        invocation("erase", 7u64),
        invocation("write", "ash".to_owned()),
        invocation("dither", true),
    ];
    let calls = (1..).zip(calls).map(|(sequence, invocation)| {
        Input::Call(Call {
            session,
            sequence: Sequence(sequence),
            after: Sequence(sequence - 1),
            acknowledged: Sequence(0),
            invocation: Some(invocation),
        })
    });
    let quota = ask(3, Action::SetQuota(Some(1 << 20)));
    apply(
        &mut world,
        [attach].into_iter().chain(calls).chain([quota]).collect(),
    );
    let second = save(&mut world, 2, Some(&first))
        .record_proof(&disk)
        .unwrap();
    remove_unused(&disk, WORLD, &[second]).unwrap();

    fs::remove_dir_all(fixture(NEWEST)).ok();
    fs::create_dir(fixture(NEWEST)).unwrap();
    for (name, size) in disk.files("snapshot-") {
        let mut bytes = vec![0; size];
        disk.open(&name).unwrap().read_at(0, &mut bytes).unwrap();
        fs::write(fixture(NEWEST).join(name), bytes).unwrap();
    }
}
