//! The disk must be as cruel as the seam allows, and no crueller.

use std::collections::BTreeSet;

use super::*;

fn disk(seed: u64) -> Disk {
    Disk::new(Image::default(), Dice::new(seed))
}

fn durable_file(disk: &Disk, name: &str, bytes: &[u8]) -> Box<dyn File> {
    let file = disk.create(name).unwrap();
    file.write_at(0, bytes).unwrap();
    file.sync().unwrap();
    disk.sync().unwrap();
    file
}

fn read(disk: &Disk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open(name).ok()?;
    let mut bytes = vec![0; file.len().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    Some(bytes)
}

/// Everything that a power cut leaves of `a` after `prepare`, over many seeds.
fn outcomes(prepare: impl Fn(&Disk)) -> BTreeSet<Option<Vec<u8>>> {
    let outcome = |seed| {
        let disk = disk(seed);
        prepare(&disk);
        disk.cut_power();
        read(&disk, "a")
    };
    (0..500).map(outcome).collect()
}

fn all_of<const N: usize>(texts: [&str; N]) -> BTreeSet<Option<Vec<u8>>> {
    texts.map(|text| Some(text.into())).into()
}

#[test]
fn what_was_synced_always_survives() {
    let found = outcomes(|disk| drop(durable_file(disk, "a", b"old")));

    assert_eq!(found, all_of(["old"]));
}

#[test]
fn an_unsynced_write_is_lost_kept_torn_or_reordered() {
    let found = outcomes(|disk| durable_file(disk, "a", b"..").write_at(0, b"12").unwrap());

    assert_eq!(found, all_of(["..", "12", "1.", ".2"]));
}

#[test]
fn an_unsynced_rename_may_be_undone() {
    let found = outcomes(|disk| {
        durable_file(disk, "a", b"old");
        durable_file(disk, "b", b"new");
        disk.rename("b", "a").unwrap();
    });

    assert_eq!(found, all_of(["old", "new"]));
}

#[test]
fn a_second_sync_does_not_mend_a_failed_one() {
    let found = outcomes(|disk| {
        let file = durable_file(disk, "a", b".");
        file.write_at(0, b"1").unwrap();
        disk.fail_after(0);
        file.sync().unwrap_err();
        file.sync().unwrap();
        assert_eq!(read(disk, "a").unwrap(), b"1");
    });

    assert_eq!(found, all_of([".", "1"]));
}

#[test]
fn a_full_disk_overwrites_but_does_not_grow() {
    let disk = disk(1);
    let file = durable_file(&disk, "a", b"..");
    disk.set_full(true);

    file.write_at(0, b"12").unwrap();
    let error = file.write_at(2, b"3").unwrap_err();

    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert_eq!(read(&disk, "a").unwrap(), b"12");
}

#[test]
fn the_mark_outlives_a_process_but_not_a_power_cut() {
    let disk = disk(1);
    disk.light_fuse(1);
    disk.store(b"first").unwrap();
    disk.store(b"too late").unwrap_err();

    disk.reset();
    assert_eq!(disk.load().unwrap(), b"first");
    disk.cut_power();
    assert_eq!(disk.load(), None);
}

#[test]
fn a_power_cut_brings_back_no_file_that_has_vanished() {
    let found = outcomes(|disk| {
        drop(durable_file(disk, "b", b"old"));
        disk.rename("b", "a").unwrap();
        disk.lose_files("a");
    });

    assert_eq!(found, [None].into());
}
