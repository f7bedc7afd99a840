//! One promise of the log at a time.

use std::collections::BTreeMap;

use reprise_types::{ClusterId, Epoch, FoundingId, LogIndex, NodeId, WorldId};
use reprise_wal::{
    Entry, Folder, Log, LogError, OpenError, Owner, Record, RecordBody, Recovered, RecoveryReason,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::disk::Disk;
use crate::{OWNER, open_as};

pub(crate) const BUSY: WorldId = WorldId(1);
pub(crate) const IDLE: WorldId = WorldId(2);

fn open(disk: &Disk) -> (Log, Recovered) {
    open_as(disk, OWNER, 1000).unwrap()
}

pub(crate) fn append(log: &mut Log, world: WorldId, index: u64, fill: u8) {
    let (first, epoch, data) = (LogIndex(index), Epoch(1), vec![fill; 100].into());
    let entries = vec![Entry { epoch, data }];
    let body = RecordBody::Entries { first, entries };
    log.append(vec![Record { world, body }]);
}

pub(crate) fn commit(log: &mut Log, indexes: impl IntoIterator<Item = u64>, fill: u8) {
    for index in indexes {
        append(log, BUSY, index, fill);
        log.sync().unwrap();
    }
}

fn disk_with(entries: u64) -> Disk {
    let disk = Disk::default();
    commit(&mut open(&disk).0, 1..=entries, 0);
    disk
}

#[test]
fn a_commit_costs_one_flush_even_when_it_starts_a_segment() {
    let disk = Disk::default();
    let (mut log, _) = open(&disk);
    disk.state().flushes = 0;
    commit(&mut log, 1..=60, 0);
    assert!(disk.files("log-").len() >= 10);
    assert_eq!(disk.state().flushes, 60);
}

#[test]
fn an_idle_world_pins_no_segments() {
    let disk = Disk::default();
    let (mut log, _) = open(&disk);
    append(&mut log, IDLE, 1, 9);
    for index in 1..=500 {
        commit(&mut log, [index], 0);
        let (world, index, epoch) = (BUSY, LogIndex(index), Epoch(1));
        let body = RecordBody::Trim { index, epoch };
        log.append(vec![Record { world, body }]);
        assert!(disk.files("log-").len() <= 3);
    }
    assert_eq!(open(&disk).1.worlds[&IDLE].entries[0].data, vec![9; 100]);
}

#[test]
fn a_restart_keeps_the_life_and_a_reboot_keeps_only_the_disk() {
    let disk = disk_with(1);
    let life = open(&disk).1.life;
    assert_eq!(open(&disk).1.life, life);

    disk.cut_power(0);
    let next = open(&disk).1.life;
    assert!(next.continues(life) && next.id() != life.id());
}

#[test]
fn an_old_copy_is_still_known_to_be_old_after_a_full_disk_and_a_reboot() {
    let disk = disk_with(2);
    let yesterday = disk.state().clone();
    let life = open(&disk).1.life;
    disk.restore(&yesterday);
    disk.state().room = Some(0);

    for reboots in [false, true, false] {
        assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
        if reboots {
            disk.cut_power(0);
        }
    }
    disk.state().room = None;
    assert!(!open(&disk).1.life.continues(life));
    assert_eq!(open(&disk).1.recovery_reason, None);
}

#[test]
fn an_old_copy_is_still_known_to_be_old_wherever_its_opening_is_cut_short() {
    for steps in 0..10 {
        let disk = disk_with(2);
        let yesterday = disk.state().clone();
        let life = open(&disk).1.life;
        disk.restore(&yesterday);

        disk.state().steps_left = Some(steps);
        drop(open_as(&disk, OWNER, 1000));
        disk.state().steps_left = None;
        assert!(!open(&disk).1.life.continues(life), "{steps}");
    }
}

#[test]
fn an_old_copy_is_doubted_and_begins_a_life_on_another_disk() {
    let disk = disk_with(2);
    let life = open(&disk).1.life;
    let yesterday = disk.state().clone();
    commit(&mut open(&disk).0, [3], 0);

    disk.restore(&yesterday);
    assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
    let (_, again) = open(&disk);
    assert_eq!(again.recovery_reason, None);
    assert!(!again.life.continues(life));
}

#[test]
fn an_old_copy_that_has_been_written_to_as_often_is_doubted() {
    let (disk, elsewhere) = (disk_with(2), disk_with(2));
    commit(&mut open(&disk).0, [3], 1);
    commit(&mut open(&elsewhere).0, [3], 2);

    disk.restore(&elsewhere.state());
    assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
}

#[test]
fn a_mark_that_was_not_kept_up_proves_nothing() {
    let disk = Disk::default();
    let (mut log, _) = open(&disk);
    let stale = disk.state().mark.clone();
    commit(&mut log, 1..=2, 0);

    disk.state().mark = stale;
    assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
}

#[test]
fn any_missing_segment_is_noticed() {
    for (name, _) in disk_with(20).files("log-") {
        let disk = disk_with(20);
        disk.remove(&name).unwrap();
        let (_, found) = open(&disk);
        let is_named = found.damage.is_some_and(|it| it.files == [name.as_str()]);
        assert!(is_named || found.recovery_reason.is_some(), "{name}");
    }
}

#[test]
fn damage_is_told_from_a_torn_tail_without_a_mark() {
    let flipped_in = |entry: u8| {
        let disk = Disk::default();
        let (mut log, _) = open(&disk);
        (1..=3).for_each(|index| commit(&mut log, [index], index as u8));
        let (name, at) = disk.find(entry);
        disk.flip(&name, at * 8);
        disk.cut_power(0);
        (open(&disk).1.damage.is_some(), disk.files("damaged-").len())
    };
    assert_eq!(flipped_in(3), (false, 0));
    assert_eq!(flipped_in(2), (true, 1));
}

#[test]
fn evidence_is_bounded() {
    let disk = Disk::default();
    for _ in 0..10 {
        commit(&mut open(&disk).0, 1..=3, 0);
        let (name, size) = disk.files("log-").pop().unwrap();
        disk.flip(&name, (size - 200) * 8);
    }
    assert_eq!(disk.files("damaged-").len(), 4);
}

#[test]
fn a_failed_flush_is_not_retried_and_a_restart_writes_its_bytes_again() {
    let disk = Disk::default();
    let (mut log, _) = open(&disk);
    append(&mut log, BUSY, 1, 0);
    disk.state().steps_left = Some(1);
    assert!(matches!(log.sync(), Err(LogError::Failed(_))));
    disk.state().steps_left = None;
    assert!(matches!(log.sync(), Err(LogError::Failed(_))));

    assert_eq!(open(&disk).1.worlds[&BUSY].entries.len(), 1);
    disk.cut_power(0);
    assert_eq!(open(&disk).1.worlds[&BUSY].entries.len(), 1);
}

#[test]
fn a_full_disk_opens_and_loses_nothing() {
    let disk = disk_with(1);
    disk.cut_power(0);
    disk.state().room = Some(0);
    let (mut log, Recovered { life, .. }) = open(&disk);
    for (index, room) in [(2, 0), (3, 150)] {
        disk.state().room = Some(room);
        append(&mut log, BUSY, index, 0);
        assert!(matches!(log.sync(), Err(LogError::Full)));
    }

    disk.state().room = None;
    log.sync().unwrap();
    let (_, again) = open(&disk);
    assert_eq!((again.worlds[&BUSY].entries.len(), again.life), (3, life));
}

#[test]
fn another_owners_folder_is_refused_and_left_alone() {
    let disk = disk_with(1);
    for (cluster, node) in [(OWNER.cluster, NodeId(2)), (ClusterId(8), OWNER.node)] {
        let opened = open_as(&disk, Owner { cluster, node }, 1000);
        assert!(matches!(opened, Err(OpenError::Foreign(OWNER))));
    }
    assert_eq!(open(&disk).1.recovery_reason, None);
}

#[test]
fn another_format_is_refused() {
    let open_as_version = |version| {
        let disk = disk_with(1);
        let file = disk.open("log-0000000001").unwrap();
        let mut header = [0; 48];
        file.read_at(0, &mut header).unwrap();
        header[8] = version;
        let checksum = xxh3_64(&header).to_le_bytes();
        (file.write_at(0, &[&header[..], &checksum].concat())).unwrap();
        open_as(&disk, OWNER, 1000).err().unwrap()
    };
    assert!(matches!(open_as_version(99), OpenError::LaterFormat(99)));
    assert!(matches!(open_as_version(3), OpenError::EarlierFormat(3)));
}

/// Changes a segment's only frame, and puts its checksums right.
fn forge(disk: &Disk, name: &str, change: impl FnOnce(&mut [u8])) {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.len().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let (header, frame) = bytes.split_at_mut(64);
    change(frame);

    let checksum = xxh3_64(&frame[56..]);
    frame[40..48].copy_from_slice(&checksum.to_le_bytes());
    let seed = xxh3_64(&[&4_u64.to_le_bytes(), &header[16..40]].concat());
    let checksum = xxh3_64_with_seed(&frame[..48], seed);
    frame[48..56].copy_from_slice(&checksum.to_le_bytes());
    file.write_at(0, &bytes).unwrap();
}

#[test]
fn a_log_that_has_run_out_of_numbers_takes_nothing_that_it_could_not_read_back() {
    let frames = disk_with(0);
    forge(&frames, "log-0000000001", |frame| frame[..8].fill(0xff));
    let segments = disk_with(0);
    let last = segments.create(&format!("log-{}", u64::MAX / 2 - 1));
    last.unwrap().write_at(0, b"stray").unwrap();

    for disk in [frames, segments] {
        assert!(matches!(open_as(&disk, OWNER, 1000), Err(OpenError::Io(_))));
    }
}

#[test]
fn a_segment_that_leaves_a_world_out_of_its_summaries_is_refused() {
    let disk = disk_with(1);
    open(&disk);
    forge(&disk, "log-0000000002", |frame| frame[58] = IDLE.0 as u8);

    let opened = open_as(&disk, OWNER, 1000);
    assert!(matches!(opened, Err(OpenError::Unreadable(_))));
}

#[test]
fn the_mark_of_a_wiped_log_does_not_vouch_for_an_image_from_before_the_wipe() {
    let disk = Disk::default();
    let empty = disk.state().clone();
    commit(&mut open(&disk).0, 1..=1, 0);
    let image = disk.state().clone();
    commit(&mut open(&disk).0, 2..=2, 0);

    disk.restore(&empty);
    assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Empty));
    disk.restore(&image);

    assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
}

#[test]
fn a_life_stays_ended_even_if_the_next_never_reaches_the_disk() {
    let disk = disk_with(2);
    let life = open(&disk).1.life;
    let image = disk.state().clone();
    disk.restore(&Disk::default().state());
    disk.state().room = Some(0);
    assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Empty));

    disk.restore(&image);
    disk.state().room = None;
    assert_ne!(open(&disk).1.life, life);
}

#[test]
fn a_log_that_comes_back_just_as_it_was_left_is_a_new_life_on_the_same_disk() {
    for has_rebooted in [false, true] {
        let disk = disk_with(2);
        let life = open(&disk).1.life;
        let volume = disk.state().clone();
        disk.state().mark.take_if(|_| has_rebooted);
        for _ in 0..2 {
            disk.restore(&Disk::default().state());
            assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Empty));
        }

        disk.restore(&volume);
        let (mut log, found) = open(&disk);
        assert_eq!(found.recovery_reason, Some(RecoveryReason::NoMark));
        assert!(found.life != life && found.life.disk == life.disk);

        commit(&mut log, 3..=3, 0);
        disk.restore(&volume);
        assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
    }
}

#[test]
fn a_log_is_old_once_the_one_that_took_its_place_has_an_entry() {
    for has_rebooted in [false, true] {
        let disk = disk_with(2);
        let volume = disk.state().clone();
        disk.state().mark.take_if(|_| has_rebooted);
        disk.restore(&Disk::default().state());
        commit(&mut open(&disk).0, 1..=1, 0);

        disk.restore(&volume);
        assert_eq!(open(&disk).1.recovery_reason, Some(RecoveryReason::Old));
    }
}

#[test]
fn a_note_ends_its_life_and_only_a_log_that_has_it_names_a_predecessor() {
    for has_rebooted in [false, true] {
        let disk = disk_with(2);
        let (mut log, Recovered { life, .. }) = open(&disk);
        let before_note = disk.state().clone();
        let (world, body) = (WorldId::DIRECTORY, RecordBody::Note(life));
        log.append(vec![Record { world, body }]);
        log.upkeep().unwrap();
        disk.state().mark.take_if(|_| has_rebooted);

        let heir = open(&disk).1;
        assert!(heir.life != life && heir.life.disk == life.disk);
        assert_eq!(heir.predecessor, Some(life));
        assert_eq!(open(&disk).1.life, heir.life);

        disk.restore(&before_note);
        disk.state().mark = None;
        assert_eq!(open(&disk).1.predecessor, None);
    }
}

/// A log that has left its first segment behind, with this one in that segment's place.
fn disk_with_a_copied_segment(segment: &[u8]) -> Disk {
    let disk = Disk::default();
    for _ in 0..3 {
        open(&disk);
    }
    assert!(disk.files(FIRST_SEGMENT).is_empty());
    let file = disk.create(FIRST_SEGMENT).unwrap();
    file.write_at(0, segment).unwrap();
    disk
}

const FIRST_SEGMENT: &str = "log-0000000001";

#[test]
fn a_segment_from_another_disk_of_the_node_is_set_aside() {
    let segment = disk_with(2).read(FIRST_SEGMENT);
    let disk = disk_with_a_copied_segment(&segment);
    let (mut log, recovered) = open(&disk);
    assert!(recovered.worlds.is_empty());
    commit(&mut log, 1..=30, 0);
    let [name] = log.others() else {
        panic!("nothing was set aside");
    };
    assert_eq!(disk.read(name), segment);
    assert!(open(&disk).0.others().is_empty());
}

#[test]
fn a_folder_with_a_segment_of_another_node_or_founding_is_refused_unchanged() {
    let neighbour = Owner {
        node: NodeId(OWNER.node.0 + 1),
        ..OWNER
    };
    for owner in [neighbour, OWNER] {
        let other = Disk::default();
        let (mut log, _) = open_as(&other, owner, 1000).unwrap();
        let (world, body) = (WorldId::DIRECTORY, RecordBody::Founding(FoundingId(7)));
        log.append(vec![Record { world, body }]);
        log.sync().unwrap();

        let disk = disk_with_a_copied_segment(&other.read(FIRST_SEGMENT));
        let before = disk.files("");
        let error = open_as(&disk, OWNER, 1000).err().expect("it was opened");
        assert!(error.to_string().contains(FIRST_SEGMENT), "{error}");
        assert_eq!(disk.files(""), before);
    }
}

#[test]
fn the_logs_own_segments_are_removed_again_if_they_come_back() {
    let disk = Disk::default();
    let (mut log, _) = open(&disk);
    let mut segments = BTreeMap::new();
    for index in 1..=30 {
        commit(&mut log, [index], 0);
        let (world, index, epoch) = (BUSY, LogIndex(index), Epoch(1));
        let body = RecordBody::Trim { index, epoch };
        log.append(vec![Record { world, body }]);
        for (name, _) in disk.files("log-") {
            segments.insert(name.clone(), disk.read(&name));
        }
    }
    assert!(segments.len() > disk.files("log-").len() + 3);
    for (name, bytes) in &segments {
        disk.create(name).unwrap().write_at(0, bytes).unwrap();
    }
    assert!(open(&disk).0.others().is_empty());
    assert!(disk.files(FIRST_SEGMENT).is_empty());
}
