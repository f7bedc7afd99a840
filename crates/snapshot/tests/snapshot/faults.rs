//! A power cut at every step, and damage in every place.

use std::sync::Arc;

use reprise_snapshot::aside::{Aside, prefix};
use reprise_snapshot::*;
use reprise_types::membership::EntryId;
use reprise_types::{ClusterId, NodeId, probe};
use reprise_wal::{Folder, Owner};

use crate::disk::{Disk, EIO, SECTOR};
use crate::rig::*;

fn churn(rig: &mut Rig, round: u32) {
    rig.put("item", (round..300).step_by(11), round);
    rig.put("item", 300 + 20 * round..320 + 20 * round, round);
    rig.delete("item", (round..300).step_by(37));
}

/// A world that has had some snapshots, and has changed since the last.
fn seasoned(snapshots: u32) -> Rig {
    let mut rig = Rig::with_items(300);
    for round in 0..snapshots {
        rig.snapshot();
        churn(&mut rig, round);
    }
    rig
}

fn copy_of(disk: &Disk) -> Disk {
    let copy = Disk::default();
    copy.restore(&disk.state());
    copy
}

#[test]
fn a_power_cut_at_any_step_of_writing_leaves_the_old_snapshot_or_the_new() {
    let paths: Vec<_> = (1..=12).flat_map(cut_power_at_each_step).collect();
    assert!(paths.contains(&"snapshot: a block was moved out of a mostly dead pack"));
}

/// Gives the rare paths that the snapshot takes when it is left to finish.
fn cut_power_at_each_step(earlier_snapshots: u32) -> Vec<&'static str> {
    let next = label(u64::from(earlier_snapshots) + 1);
    let mut steps = 0;
    loop {
        let mut rig = seasoned(earlier_snapshots);
        let (old, _) = load_newest(&rig.disk).unwrap().unwrap();
        let (writer, new) = rig.writer();
        rig.disk.state().steps_left = Some(steps);
        let (result, reached) = probe::count_reached(|| rig.complete(writer));
        let is_durable = rig.previous.unwrap().label() == next;

        for seed in 0..4 {
            let disk = copy_of(&rig.disk);
            disk.cut_power(seed * 1000 + u64::from(steps));
            disk.state().steps_left = None;
            let (tables, snapshot) = load_newest(&disk).unwrap().unwrap();
            let is_new = snapshot.label() == next;
            assert_same(&tables, if is_new { &new } else { &old });
            assert!(is_new || !is_durable);
            for &index in &list(&disk).unwrap()[&WORLD] {
                Check::run(folder(&disk), Snapshot::open(&disk, WORLD, index).unwrap()).unwrap();
            }
        }
        if result.is_ok() {
            return reached.into_keys().collect();
        }
        steps += 1;
    }
}

#[test]
fn a_transfer_resumes_after_a_failure_at_any_step() {
    let mut rig = seasoned(6);
    let snapshot = rig.snapshot();
    let mut least_fetched = snapshot.piece_count();
    for steps in 0.. {
        let peer = Disk::default();
        peer.state().steps_left = Some(steps);
        if transfer(&snapshot, &rig.disk, &peer).is_ok() {
            break;
        }
        peer.state().steps_left = None;

        // Without a power cut, what a failed sync lost can still be read.
        for (peer, is_cut) in [(copy_of(&peer), true), (peer, false)] {
            if is_cut {
                peer.cut_power(steps.into());
                load_newest(&peer).unwrap();
            }
            least_fetched = least_fetched.min(transfer(&snapshot, &rig.disk, &peer).unwrap());
            peer.cut_power(steps.into());
            assert_same(&load_newest(&peer).unwrap().unwrap().0, rig.store.tables());
        }
    }
    assert_eq!(least_fetched, 0);
}

#[test]
fn a_flipped_bit_anywhere_is_blamed_on_its_file() {
    let mut rig = Rig::with_items(150);
    rig.snapshot();
    rig.put("item", (0..150).step_by(40), 1);
    let snapshot = rig.snapshot();
    let pieces = (0..snapshot.piece_count()).map(|it| snapshot.read_piece(&rig.disk, it).unwrap());
    let live_bytes = snapshot.manifest().len() + pieces.map(|piece| piece.len()).sum::<usize>();

    let mut noticed = 0;
    for (name, size) in rig.disk.files("snapshot-") {
        for bit in (0..size).map(|byte| 8 * byte + byte % 8) {
            rig.disk.flip(&name, bit);
            match load_newest(&rig.disk) {
                Err(SnapshotError::Damaged { file, .. }) if file == name => noticed += 1,
                other => assert_same(&other.unwrap().unwrap().0, rig.store.tables()),
            }
            rig.disk.flip(&name, bit);
        }
    }
    assert_eq!(noticed, live_bytes);
}

#[test]
fn a_lost_or_emptied_file_is_named_and_a_peer_repairs_it() {
    let mut rig = seasoned(6);
    let snapshot = rig.snapshot();
    for (name, _) in rig.disk.files("snapshot-") {
        for is_lost in [false, true] {
            let disk = copy_of(&rig.disk);
            match is_lost {
                true => disk.remove(&name).unwrap(),
                false => drop(disk.create(&name).unwrap()),
            }
            let opened = Snapshot::open(&disk, WORLD, snapshot.label().index);
            let error = opened
                .and_then(|it| Check::run(folder(&disk), it))
                .unwrap_err();
            assert!(error.to_string().starts_with(&format!("{name} is damaged")));

            assert!(transfer(&snapshot, &rig.disk, &disk).unwrap() < snapshot.piece_count());
            assert_same(&load_newest(&disk).unwrap().unwrap().0, rig.store.tables());
        }
    }
}

#[test]
fn a_bad_sector_anywhere_is_damage_and_a_peer_repairs_it() {
    let mut rig = seasoned(6);
    let snapshot = rig.snapshot();
    let mut noticed = 0;
    for (name, size) in rig.disk.files("snapshot-") {
        for byte in (0..size).step_by(SECTOR) {
            let disk = copy_of(&rig.disk);
            disk.wear_out(&name, byte);
            if let Err(error) = load_newest(&disk) {
                assert!(error.to_string().starts_with(&format!("{name} is damaged")));
                noticed += 1;
            }
            remove_unused(&disk, WORLD, std::slice::from_ref(&snapshot)).unwrap();
            transfer(&snapshot, &rig.disk, &disk).unwrap();
            disk.cut_power(0);
            assert_same(&load_newest(&disk).unwrap().unwrap().0, rig.store.tables());
        }
    }
    assert!(noticed > 1);
}

#[test]
fn a_failure_that_is_not_damage_is_not_called_that() {
    const ENOMEM: i32 = 12;
    let mut rig = Rig::with_items(50);
    rig.snapshot();
    rig.disk.state().failing_reads = (3, EIO);
    load_newest(&rig.disk).unwrap();

    // In the second case the whole disk is away.
    for (number, steps_left) in [(ENOMEM, None), (EIO, Some(0))] {
        rig.disk.state().failing_reads = (999, number);
        rig.disk.state().steps_left = steps_left;
        let loaded = load_newest(&rig.disk);
        assert!(matches!(loaded, Err(SnapshotError::Io { .. })));
    }
}

/// The shelf forgets a snapshot that is `Damaged`, and its files are then removed.
#[test]
fn a_burst_of_failed_reads_does_not_condemn_a_snapshot() {
    let mut rig = Rig::with_items(50);
    let snapshot = rig.snapshot();
    for part in 0..snapshot.part_count() {
        rig.disk.state().failing_reads = (999, EIO);
        let error = snapshot.scrub(&rig.disk, part).unwrap_err();
        assert!(!matches!(error, SnapshotError::Damaged { .. }), "{error}");
    }
}

fn aside(disk: &Disk, last: EntryId) -> Aside {
    Aside {
        folder: folder(disk),
        owner: Owner {
            cluster: ClusterId(7),
            node: NodeId(1),
        },
        world: WORLD,
        last,
    }
}

#[test]
fn a_stray_whose_manifest_cannot_be_read_is_set_aside_whole() {
    let mut rig = seasoned(1);
    let snapshot = rig.snapshot();
    let files = rig.disk.files("snapshot-");
    let (manifest, _) = files.iter().rfind(|it| it.0.ends_with("manifest")).unwrap();
    rig.disk.wear_out(manifest, 0);

    let mut place = aside(&rig.disk, EntryId::default());
    let kept = place.clone().take_strays(|_| true).unwrap();
    remove_unused(&rig.disk, WORLD, &[]).unwrap();

    place.last.index = snapshot.label().index;
    assert_eq!(kept, [prefix(WORLD, place.last)]);
    assert_eq!(rig.disk.files("snapshot-"), []);
    rig.disk.cut_power(0);
    assert_eq!(list(&place).unwrap()[&WORLD], [place.last.index]);
    Check::run(Arc::new(place), snapshot).unwrap();
}

#[test]
fn a_burst_of_failed_reads_puts_no_zeros_in_a_snapshot_that_is_set_aside() {
    let mut rig = Rig::with_items(50);
    let snapshot = rig.snapshot();
    let place = aside(&rig.disk, snapshot.label().into());
    rig.disk.state().failing_reads = (4, EIO);
    if place.take_snapshot(&snapshot).is_err() {
        place.take_snapshot(&snapshot).unwrap();
    }
    Check::run(Arc::new(place), snapshot).unwrap();
}

#[test]
fn a_repair_that_fails_at_any_step_leaves_no_snapshot_that_only_seems_whole() {
    let mut rig = Rig::with_items(300);
    let snapshot = rig.snapshot();
    let files = rig.disk.files("snapshot-");
    for steps in 0.. {
        let disk = copy_of(&rig.disk);
        // All the rest is sound, so mending this one would make the snapshot readable.
        let (pack, _) = files.iter().rfind(|it| it.0.ends_with(".pack")).unwrap();
        disk.create(pack).unwrap().sync().unwrap();
        disk.sync().unwrap();

        disk.state().steps_left = Some(steps);
        let is_repaired = transfer(&snapshot, &rig.disk, &disk).is_ok();
        disk.state().steps_left = None;
        let seems_whole = load_newest(&disk).is_ok_and(|it| it.is_some());
        assert!(seems_whole || !is_repaired);

        for seed in (0..8).filter(|_| seems_whole) {
            let disk = copy_of(&disk);
            disk.cut_power(seed);
            assert_same(&load_newest(&disk).unwrap().unwrap().0, rig.store.tables());
        }
        if is_repaired {
            break;
        }
    }
}

#[test]
fn a_transfer_spares_a_sound_snapshot_that_shares_its_packs() {
    let (mut rig, peer) = (Rig::with_items(300), Disk::default());
    let older = rig.snapshot();
    transfer(&older, &rig.disk, &peer).unwrap();
    churn(&mut rig, 1);
    transfer(&rig.snapshot(), &rig.disk, &peer).unwrap();

    let kept = Snapshot::open(&peer, WORLD, older.label().index).unwrap();
    Check::run(folder(&peer), kept).unwrap();
}

#[test]
fn a_proof_outlives_a_power_cut_and_goes_along_to_a_peer() {
    for steps in 0.. {
        let mut rig = Rig::with_items(50);
        let snapshot = rig.snapshot();
        rig.disk.state().steps_left = Some(steps);
        let is_recorded = snapshot.record_proof(&rig.disk).is_ok();
        rig.disk.cut_power(steps.into());
        rig.disk.state().steps_left = None;

        remove_unused(&rig.disk, WORLD, &[snapshot]).unwrap();
        let (_, found) = load_newest(&rig.disk).unwrap().unwrap();
        if is_recorded {
            let peer = Disk::default();
            transfer(&found, &rig.disk, &peer).unwrap();
            assert_eq!(
                load_newest(&peer).unwrap().unwrap().1.proof(),
                Proof::Proven
            );
            break;
        }
    }
}

#[test]
fn a_receiver_refuses_what_the_manifest_does_not_vouch_for() {
    let mut rig = Rig::with_items(300);
    let (snapshot, peer) = (rig.snapshot(), Disk::default());
    let mut receiver =
        Receiver::new(folder(&peer), snapshot.manifest().clone(), Proof::Unproven).unwrap();
    assert_eq!(receiver.next_need().unwrap(), Need::Fetch(0));
    let piece = snapshot.read_piece(&rig.disk, 0).unwrap();

    assert!(receiver.accept(0, &piece[1..]).is_err());
    assert!(receiver.accept(0, &[&piece[..], &[0]].concat()).is_err());
    assert!(receiver.accept(1, &piece).is_err());
    assert!(receiver.accept(u32::MAX, &piece).is_err());
    assert!(receiver.outstanding().eq([0]) && disk_bytes(&peer) == 0);
    assert!(
        Receiver::new(
            folder(&peer),
            snapshot.manifest().slice(1..),
            Proof::Unproven
        )
        .is_err()
    );
}

#[test]
fn a_full_disk_costs_only_the_snapshot_that_met_it() {
    let mut rig = seasoned(6);
    rig.disk.state().room = Some(3000);
    let (writer, _) = rig.writer();
    assert!(rig.complete(writer).unwrap_err().is_disk_full());

    rig.disk.state().room = None;
    churn(&mut rig, 7);
    let snapshot = rig.snapshot();
    assert_same(
        &load_newest(&rig.disk).unwrap().unwrap().0,
        rig.store.tables(),
    );
    assert_eq!(disk_bytes(&rig.disk) as u64, snapshot.disk_bytes());
}

#[test]
fn a_manifest_from_a_later_release_is_not_called_damaged() {
    let mut bytes = [&b"RPRSSNAP"[..], &99u32.to_be_bytes(), b"who knows"].concat();
    bytes.extend(xxhash_rust::xxh3::xxh3_128(&bytes).to_be_bytes());

    let error = Receiver::new(folder(&Disk::default()), bytes.into(), Proof::Unproven).err();
    assert!(matches!(
        error,
        Some(SnapshotError::OtherFormat { version: 99, .. })
    ));
}

#[test]
fn a_manifest_that_is_wrong_about_a_shards_keys_is_not_built_on() {
    let mut rig = Rig::with_items(300);
    let mut bytes = rig.snapshot().manifest().to_vec();
    bytes.truncate(bytes.len() - 16);
    let first_key = bytes.windows(6).position(|it| it == [4, 0, 0, 0, 1, 4]);
    bytes[first_key.unwrap() + 4] = 2;
    bytes.extend(xxhash_rust::xxh3::xxh3_128(&bytes).to_be_bytes());

    let receiver = Receiver::new(folder(&rig.disk), bytes.into(), Proof::Unproven).unwrap();
    let loaded = Load::run(folder(&rig.disk), receiver.snapshot().clone());
    assert!(matches!(loaded, Err(SnapshotError::Damaged { .. })));
}

/// The copy has had to replay its log, and has come to write the same entry again. It dies after it has
/// tidied its folder, and before the new snapshot's proof has replaced the old manifest.
#[test]
fn a_manifest_keeps_its_packs_when_its_entry_is_snapshotted_again() {
    let mut rig = Rig::with_items(300);
    let first = rig.snapshot().record_proof(&rig.disk).unwrap();
    let (frozen, _) = Load::run(folder(&rig.disk), first.clone()).unwrap();

    let writer = Writer::new(
        folder(&rig.disk),
        first.label(),
        frozen,
        None,
        1,
        rig.options,
    );
    let second = rig.complete(writer).unwrap();
    let (_, found) = load_newest(&rig.disk).unwrap().unwrap();
    assert_eq!(found.manifest(), first.manifest());

    let second = second.record_proof(&rig.disk).unwrap();
    remove_unused(&rig.disk, WORLD, std::slice::from_ref(&second)).unwrap();
    assert_eq!(disk_bytes(&rig.disk) as u64, second.disk_bytes());
}
