//! What snapshots cost, and that a real world comes back from one.

use reprise_directory as directory;
use reprise_snapshot::*;
use reprise_store::Store;
use reprise_types::input::{Action, Batch, Input, Keyed, Origin};
use reprise_types::{BootId, Identity, NodeId, Timestamp, WorldId};
use reprise_world::{Output, World};

use crate::disk::Disk;
use crate::rig::*;

/// Shards that are large enough for the manifest not to count for much.
fn large_world() -> (Rig, usize) {
    let mut rig = Rig::with_items(20_000);
    rig.options = SnapshotOptions {
        step_bytes: 16 << 10,
        shard_bytes: 64 << 10,
    };
    let fresh_bytes = rig.snapshot().disk_bytes() as usize;
    (rig, fresh_bytes)
}

fn scattered(round: u32, count: u32) -> impl Iterator<Item = u32> {
    (round * count..)
        .take(count as usize)
        .map(|number| number * 7919 % 20_000)
}

/// Takes a snapshot, and gives the disk's use before it and at its peak.
fn measure(rig: &mut Rig) -> (usize, usize) {
    let before = disk_bytes(&rig.disk);
    let snapshot = rig.writer().0.run().unwrap();
    let peak = disk_bytes(&rig.disk);
    remove_unused(&rig.disk, WORLD, std::slice::from_ref(&snapshot)).unwrap();
    rig.previous = Some(snapshot);
    (before, peak)
}

#[test]
fn a_world_comes_back_with_its_receipts_and_carries_on() {
    let create = |world: &mut World, name: &str| {
        let grant = directory::Grant {
            name: name.into(),
            worlds: vec!["*".into()],
            may_write: false,
            reducers: Vec::new(),
            ceiling_us: 10_000,
            quota_bytes: None,
            max_worlds: 0,
        };
        let keyed = Keyed {
            origin: Origin {
                node: NodeId(1),
                boot: BootId(1),
                ticket: 1,
            },
            caller: Identity::OWNER,
            key: name.len() as u128,
            action: Action::Invoke(directory::issue_token(name.len() as u64, &grant)),
        };
        let inputs = vec![Input::Keyed(Box::new(keyed))];
        let batch = Batch::new(Timestamp(1), [0; 16], inputs);
        world.apply(&batch, &mut Output::default()).unwrap();
    };
    let disk = Disk::default();
    let write = |world: &mut World, index, previous| {
        let writer = Writer::new(
            folder(&disk),
            label(index),
            world.freeze(),
            previous,
            0,
            OPTIONS,
        );
        writer.run().unwrap()
    };
    let mut world = World::directory(runtime());
    create(&mut world, "ash");

    let (frozen, loaded) = Load::run(folder(&disk), write(&mut world, 1, None)).unwrap();
    let mut restored = World::restore(runtime(), frozen).unwrap();
    create(&mut world, "birch");
    create(&mut restored, "birch");

    let snapshot = write(&mut restored, 2, Some(&loaded));
    assert_eq!(snapshot.position(), world.position());
    assert_eq!(Check::run(folder(&disk), snapshot).unwrap(), world.hashes());
}

#[test]
fn a_snapshot_costs_what_changed_even_after_a_restart() {
    let (mut rig, fresh_bytes) = large_world();
    rig.restart();
    rig.put("item", scattered(0, 100), 1);

    let (before, peak) = measure(&mut rig);
    assert!(
        peak - before < fresh_bytes / 50,
        "{} of {fresh_bytes}",
        peak - before
    );
}

#[test]
fn a_snapshot_of_another_store_is_not_built_on() {
    let mut rig = Rig::with_items(300);
    rig.snapshot();
    rig.snapshot();

    rig.store = Store::new(schema(0));
    rig.put("item", 0..300, 1);
    (0..3).for_each(|_| drop(rig.store.checkpoint()));
    rig.snapshot();
    assert_same(
        &load_newest(&rig.disk).unwrap().unwrap().0,
        rig.store.tables(),
    );
}

#[test]
fn the_disk_stays_bounded_while_rows_are_written_all_over() {
    let (mut rig, fresh_bytes) = large_world();
    for round in 0..100 {
        rig.put("item", scattered(round, 400), round + 1);
        let (_, peak) = measure(&mut rig);
        assert!(
            peak < fresh_bytes * 8 / 5,
            "round {round}: {peak} of {fresh_bytes}"
        );
    }
    assert_same(
        &load_newest(&rig.disk).unwrap().unwrap().0,
        rig.store.tables(),
    );
}

#[test]
fn the_disk_is_given_back_as_rows_go() {
    let (mut rig, fresh_bytes) = large_world();
    rig.delete("item", (0..20_000).filter(|number| number % 500 != 0));
    (0..60).for_each(|_| drop(rig.snapshot()));

    assert!(disk_bytes(&rig.disk) < fresh_bytes / 10);
}

#[test]
fn a_peer_fetches_a_kept_snapshot_while_newer_ones_come_and_then_only_the_difference() {
    let (mut rig, _) = large_world();
    let (kept, peer) = (rig.snapshot(), Disk::default());
    let rows = rig.store.freeze();
    for round in 0..3 {
        rig.put("item", 2000 * round..2000 * (round + 1), 1);
        let newest = rig.writer().0.run().unwrap();
        rig.previous = Some(newest.clone());
        remove_unused(&rig.disk, WORLD, &[kept.clone(), newest]).unwrap();
        remove_unused(&rig.disk, WorldId(11), &[]).unwrap();
    }

    assert_eq!(
        transfer(&kept, &rig.disk, &peer).unwrap(),
        kept.piece_count()
    );
    assert_same(&load_newest(&peer).unwrap().unwrap().0, &rows);

    let newest = rig.snapshot();
    assert!(transfer(&newest, &rig.disk, &peer).unwrap() < newest.piece_count() * 3 / 4);
    assert_same(&load_newest(&peer).unwrap().unwrap().0, rig.store.tables());
}

#[test]
fn a_world_of_zeros_takes_a_sixty_fourth_of_its_size_on_disk_and_comes_back() {
    let disk = Disk::default();
    let frozen = reprise_world::Frozen {
        module: vec![0; 4 << 20].into(),
        ..World::new(runtime()).freeze()
    };
    let options = SnapshotOptions::default();
    let writer = Writer::new(folder(&disk), label(1), frozen, None, 0, options);
    let snapshot = writer.run().unwrap();

    assert!(snapshot.disk_bytes() >= (4 << 20) / 64);
    let (frozen, _) = Load::run(folder(&disk), snapshot).unwrap();
    assert!(frozen.module == vec![0; 4 << 20]);
}
