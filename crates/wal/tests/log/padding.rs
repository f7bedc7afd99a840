//! A log that writes padding ahead of its frames.

use reprise_wal::{Folder, Log, Record, RecordBody};

use crate::disk::Disk;
use crate::stories::{BUSY, IDLE, append, commit};
use crate::{OWNER, open_as};

/// A log whose segments are of an odd length is padded.
const PADDED: u64 = 100_001;

#[test]
fn few_flushes_of_a_steady_stream_make_the_file_longer_and_a_restart_finds_it_whole() {
    let disk = Disk::default();
    let (mut log, first) = open_as(&disk, OWNER, PADDED).unwrap();
    let mut lengths = Vec::from_iter((1..=300).map(|index| {
        commit(&mut log, [index], 7);
        disk.files("log-")[0].1
    }));
    lengths.dedup();
    assert!(lengths.len() < 60, "{}", lengths.len());

    let (_, recovered) = open_as(&disk, OWNER, PADDED).unwrap();
    assert_eq!(recovered.worlds[&BUSY].entries.len(), 300);
    assert!(recovered.life == first.life && recovered.damage.is_none());
}

#[test]
fn a_disk_that_has_room_for_a_frame_and_none_for_padding_is_not_full() {
    let disk = Disk::default();
    let (mut log, _) = open_as(&disk, OWNER, PADDED).unwrap();
    for index in 1..=100 {
        disk.state().room = Some(500);
        commit(&mut log, [index], 7);
    }
}

/// Only the idle world needs the first segment, and the second ends in padding.
fn two_segments(disk: &Disk) -> Log {
    let (mut log, _) = open_as(disk, OWNER, PADDED).unwrap();
    append(&mut log, IDLE, 1, 9);
    log.sync().unwrap();
    let (mut log, _) = open_as(disk, OWNER, PADDED).unwrap();
    commit(&mut log, 1..=40, 7);
    log
}

#[test]
fn padding_does_not_turn_the_loss_of_an_old_segment_into_that_of_the_disk() {
    let disk = Disk::default();
    two_segments(&disk);
    disk.remove(&disk.files("log-")[0].0).unwrap();

    let (_, found) = open_as(&disk, OWNER, PADDED).unwrap();
    assert_eq!(found.recovery_reason, None);
    assert_eq!(found.worlds[&BUSY].entries.len(), 40);
}

#[test]
fn a_zeroed_frame_that_freed_a_segment_is_not_taken_for_padding() {
    let disk = Disk::default();
    let mut log = two_segments(&disk);
    let life = Log::inspect(&disk).unwrap().unwrap().1.life;
    let (name, _) = disk.files("log-").remove(1);
    let before = disk.read(&name);
    let (world, body) = (IDLE, RecordBody::Drop);
    log.append(vec![Record { world, body }]);
    log.sync().unwrap();

    let after = disk.read(&name);
    let changed = (0..after.len()).filter(|&at| before.get(at) != Some(&after[at]));
    changed.for_each(|at| disk.zero(&name, at..at + 1));
    disk.sync().unwrap();
    disk.cut_power(0);

    let (_, found) = open_as(&disk, OWNER, PADDED).unwrap();
    assert!(!found.life.continues(life));
}

#[test]
fn a_reader_that_the_writer_overtakes_finds_no_damage() {
    let disk = Disk::default();
    let (mut log, _) = open_as(&disk, OWNER, PADDED).unwrap();
    commit(&mut log, 1..=40, 7);
    let (name, _) = disk.files("log-").remove(0);
    let mut early = disk.read(&name);
    commit(&mut log, [41], 8);
    commit(&mut log, 42..=45, 7);
    early.truncate(disk.find(8).1);
    // One read finds the owner, and the next the frames.
    disk.state().early_reads = vec![early; 2];

    let (_, found) = Log::inspect(&disk).unwrap().unwrap();
    assert_eq!(found.damage, None);
    assert_eq!(found.worlds[&BUSY].entries.len(), 45);
}
