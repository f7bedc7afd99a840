//! What damage costs, one case at a time.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use reprise_types::membership::VoterId;
use reprise_types::{DiskId, FoundingId, LogIndex, WorldId};
use reprise_wal::{Damage, Folder, Log, Record, RecordBody, Recovered, RecoveryReason, WorldLog};

use crate::disk::{Disk, EIO, SECTOR};
use crate::stories::{BUSY, IDLE, append};
use crate::{OWNER, open_as};

const FIRST_SEGMENT: &str = "log-0000000001";
/// What the idle world's only entry is filled with. Each of the busy world's is filled with its index.
const IDLE_FILL: u8 = 255;

fn open(disk: &Disk) -> (Log, Recovered) {
    open_as(disk, OWNER, 1 << 20).unwrap()
}

fn write(log: &mut Log, world: WorldId, body: RecordBody) {
    log.append(vec![Record { world, body }]);
    log.sync().unwrap();
}

/// A frame for each entry, and each commits the one before.
fn logged(entries: u8) -> (Disk, Log, VoterId) {
    let disk = Disk::default();
    let (mut log, Recovered { life, .. }) = open(&disk);
    append(&mut log, IDLE, 1, IDLE_FILL);
    write(&mut log, IDLE, RecordBody::Commit(LogIndex(1)));
    for index in 1..=u64::from(entries) {
        append(&mut log, BUSY, index, index as u8);
        write(&mut log, BUSY, RecordBody::Commit(LogIndex(index - 1)));
    }
    log.upkeep().unwrap();
    (disk, log, life)
}

fn flip_in(disk: &Disk, fill: u8) {
    let (name, at) = disk.find(fill);
    disk.flip(&name, at * 8);
}

/// The first and last index of each run, and then of the log proper.
fn stretches(log: &WorldLog) -> Vec<(u64, u64)> {
    let runs = log
        .earlier
        .iter()
        .map(|run| (run.base.0, run.entries.len()));
    let runs = runs.chain([(log.base.0, log.entries.len())]);
    runs.map(|(base, count)| (base.0 + 1, base.0 + count as u64))
        .collect()
}

fn damage(holed: &[WorldId], harmed: &[WorldId]) -> Option<Damage> {
    Some(Damage {
        files: vec![FIRST_SEGMENT.into()],
        holed: holed.into(),
        harmed: harmed.into(),
    })
}

#[test]
fn a_committed_entry_leaves_a_hole_that_can_be_filled_and_harms_no_copy() {
    let (disk, _, life) = logged(200);
    let whole = Log::inspect(&disk).unwrap().unwrap().1.worlds;
    flip_in(&disk, 150);
    disk.cut_power(0);

    let (_, found) = open(&disk);
    assert_eq!(found.damage, damage(&[BUSY], &[]));
    assert!(found.life.continues(life));
    assert_eq!(stretches(&found.worlds[&BUSY]), [(1, 149), (151, 200)]);

    disk.cut_power(0);
    let (mut log, again) = open(&disk);
    assert_eq!(again.worlds, found.worlds);

    let (base, entries) = (whole[&BUSY].base, whole[&BUSY].entries[..150].to_vec());
    write(&mut log, BUSY, RecordBody::Earlier { base, entries });
    assert_eq!(open(&disk).1.worlds, whole);
}

#[test]
fn an_idle_worlds_last_entry_may_be_the_hole() {
    let (disk, _, life) = logged(3);
    flip_in(&disk, IDLE_FILL);

    let (_, found) = open(&disk);
    assert_eq!((found.life, found.damage), (life, damage(&[IDLE], &[])));
    assert_eq!(stretches(&found.worlds[&IDLE]), [(2, 1)]);
}

#[test]
fn an_uncommitted_entry_harms_only_its_own_worlds_copy() {
    let (disk, _, life) = logged(200);
    flip_in(&disk, 200);

    let (_, found) = open(&disk);
    assert_eq!((found.life, found.damage), (life, damage(&[], &[BUSY])));
    let [busy, idle] = [BUSY, IDLE].map(|world| &found.worlds[&world]);
    assert_eq!((busy.incarnation, stretches(busy)), (1, vec![(1, 199)]));
    assert_eq!((idle.incarnation, stretches(idle)), (0, vec![(1, 1)]));
}

#[test]
fn entries_that_a_lost_frame_replaced_do_not_come_back() {
    let (disk, mut log, _) = logged(200);
    append(&mut log, BUSY, 200, 250);
    write(&mut log, BUSY, RecordBody::Commit(LogIndex(200)));
    log.upkeep().unwrap();
    flip_in(&disk, 250);

    assert_eq!(stretches(&open(&disk).1.worlds[&BUSY]), [(201, 200)]);
}

#[test]
fn a_tail_that_was_left_out_does_not_come_back_when_the_next_segment_loses_its_start() {
    let (disk, mut log, _) = logged(3);
    for (world, index, fill) in [(BUSY, 4, 240), (IDLE, 2, 241)] {
        append(&mut log, world, index, fill);
        log.write().unwrap();
    }
    flip_in(&disk, 240);

    let (mut log, _) = open(&disk);
    for index in 2..=5 {
        append(&mut log, IDLE, index, 200 + index as u8);
        write(&mut log, IDLE, RecordBody::Commit(LogIndex(index)));
    }
    log.upkeep().unwrap();
    let (name, at) = disk.find(204);
    disk.zero(&name, 0..at);

    let (_, found) = open(&disk);
    assert_eq!(stretches(&found.worlds[&IDLE]), [(1, 1), (5, 5)]);
}

#[test]
fn a_disk_stays_lost_when_the_frame_that_said_so_is_damaged() {
    let (disk, mut log, _) = logged(200);
    append(&mut log, BUSY, 201, 201);
    write(&mut log, BUSY, RecordBody::Lost(DiskId(9)));
    write(&mut log, BUSY, RecordBody::Commit(LogIndex(201)));
    flip_in(&disk, 201);

    assert_eq!(open(&disk).1.lost, [DiskId(9)].into());
}

#[test]
fn any_sector_but_the_last_costs_only_the_entries_in_it() {
    let size = logged(250).0.files("log-")[0].1;
    for start in (0..size - 4096 - 200).step_by(512) {
        let (disk, _, life) = logged(250);
        disk.zero(FIRST_SEGMENT, start..start + 4096);

        let (_, found) = open(&disk);
        let stretches = stretches(&found.worlds[&BUSY]);
        let left: u64 = stretches.iter().map(|(first, last)| last + 1 - first).sum();
        assert_eq!((found.life, found.damage.unwrap().harmed), (life, vec![]));
        assert!((220..250).contains(&left), "{start}: {stretches:?}");
    }
}

#[test]
fn damage_that_no_frame_recaps_harms_every_copy() {
    let (disk, mut log, life) = logged(200);
    for index in 201..=203 {
        append(&mut log, BUSY, index, index as u8);
        log.sync().unwrap();
    }
    flip_in(&disk, 201);
    flip_in(&disk, 202);
    disk.cut_power(0);

    let (_, found) = open(&disk);
    let file = FIRST_SEGMENT.into();
    assert_eq!(
        found.recovery_reason,
        Some(RecoveryReason::Damaged { file })
    );
    assert!(!found.life.continues(life));
}

#[test]
fn a_last_frame_that_freed_a_segment_is_not_taken_for_a_torn_one() {
    let (disk, ..) = logged(1);
    let (mut log, Recovered { life, .. }) = open(&disk);
    write(&mut log, BUSY, RecordBody::Drop);
    write(&mut log, IDLE, RecordBody::Drop);
    let (name, size) = disk.files("log-").remove(0);
    disk.flip(&name, size * 8 - 1);
    disk.sync().unwrap();
    disk.cut_power(0);

    assert!(!open(&disk).1.life.continues(life));
}

#[test]
fn a_scrub_has_a_damaged_segment_written_again() {
    let (disk, mut log, _) = logged(200);
    let whole = Log::inspect(&disk).unwrap().unwrap().1;
    flip_in(&disk, 150);

    let flaws: Vec<_> = log.scrub().flatten().collect();
    assert_eq!(flaws.len(), 1);
    assert_eq!(
        log.rewrite(flaws[0]).unwrap().as_deref(),
        Some(FIRST_SEGMENT)
    );
    while log.needs_upkeep() {
        log.upkeep().unwrap();
    }

    assert!(disk.open(FIRST_SEGMENT).is_err());
    assert_eq!(Log::inspect(&disk).unwrap().unwrap().1, whole);
}

#[test]
fn a_scrub_reads_the_disk_and_not_the_cache() {
    let (disk, ..) = logged(200);
    let (log, _) = open(&disk);
    let (name, byte) = disk.find(150);

    disk.flip_under_the_cache(&name, byte);

    assert_eq!(log.scrub().flatten().count(), 1);
}

#[test]
fn a_segment_that_is_removed_during_a_scrub_is_not_taken_for_damage() {
    let (disk, ..) = logged(1);
    let (mut log, _) = open(&disk);
    let scrub = log.scrub();
    write(&mut log, BUSY, RecordBody::Drop);
    write(&mut log, IDLE, RecordBody::Drop);

    let names: Vec<_> = scrub
        .flatten()
        .map(|flaw| log.rewrite(flaw).unwrap())
        .collect();
    assert_eq!(names, [None]);
}

#[test]
fn a_damaged_segment_that_is_on_its_way_out_counts_until_it_has_gone() {
    let (disk, ..) = logged(200);
    let (mut log, _) = open(&disk);
    flip_in(&disk, 150);
    let flaws: Vec<_> = log.scrub().flatten().collect();
    for (world, body) in [(BUSY, RecordBody::Drop), (IDLE, RecordBody::Drop)] {
        log.append(vec![Record { world, body }]);
    }
    log.write().unwrap();

    assert_eq!(log.rewrite(flaws[0]).unwrap(), None);
    assert!(log.is_rewriting());
    log.sync().unwrap();
    assert!(!log.is_rewriting() && disk.open(FIRST_SEGMENT).is_err());
}

#[test]
fn a_log_keeps_its_founding_when_the_frame_that_named_it_is_damaged() {
    let (disk, mut log, _) = logged(200);
    append(&mut log, BUSY, 201, 201);
    write(&mut log, BUSY, RecordBody::Founding(FoundingId(9)));
    write(&mut log, BUSY, RecordBody::Commit(LogIndex(201)));
    flip_in(&disk, 201);

    assert_eq!(open(&disk).1.founding, Some(FoundingId(9)));
}

#[test]
fn a_bad_sector_anywhere_is_damage_and_its_file_is_left_behind() {
    let (disk, _, life) = logged(200);
    let size = disk.files(FIRST_SEGMENT)[0].1;
    let image = disk.state().clone();
    let last = (size - 1) / SECTOR;
    for (sector, is_rebooted) in (0..=last).flat_map(|it| [(it, false), (it, true)]) {
        *disk.state() = image.clone();
        disk.wear_out(FIRST_SEGMENT, sector * SECTOR);
        if is_rebooted {
            disk.cut_power(0);
        }
        let (mut log, found) = open(&disk);
        assert_eq!(found.damage.unwrap().files, [FIRST_SEGMENT]);
        // The end may have held promises, and the header a verdict.
        if sector == last || (sector == 0 && is_rebooted) {
            assert!(!found.life.continues(life), "sector {sector}");
        } else if sector + 2 < last {
            assert!(found.life.continues(life), "sector {sector}");
            assert_eq!(stretches(&found.worlds[&BUSY]).last().unwrap().1, 200);
        }
        while log.needs_upkeep() {
            log.upkeep().unwrap();
        }
        assert_eq!(disk.files(FIRST_SEGMENT), []);
    }
}

#[test]
fn a_failure_that_is_not_damage_costs_nothing() {
    const ENOMEM: i32 = 12;
    let (disk, _, life) = logged(200);
    let whole = Log::inspect(&disk).unwrap().unwrap().1.worlds;
    let image = disk.state().clone();
    for (reads, opens) in [
        ((3, EIO), true),
        ((999, EIO), false),
        ((999, ENOMEM), false),
    ] {
        *disk.state() = image.clone();
        disk.state().failing_reads = reads;
        disk.state().recovers_at_sync = true;
        assert_eq!(open_as(&disk, OWNER, 1 << 20).is_ok(), opens);

        disk.state().failing_reads.0 = 0;
        let (_, found) = open(&disk);
        assert_eq!((found.life, found.damage), (life, None));
        assert_eq!(found.worlds, whole);
    }
}

/// Entries of this fill, from one index through another, each committed.
fn go_on(log: &mut Log, indexes: RangeInclusive<u64>, fill: u8) {
    for index in indexes {
        append(log, BUSY, index, fill);
        write(log, BUSY, RecordBody::Commit(LogIndex(index)));
    }
    log.upkeep().unwrap();
}

/// The fills of the entries that are found once a file has been replaced.
fn fills_with(disk: &Disk, name: &str, bytes: &[u8]) -> BTreeSet<u8> {
    disk.remove(name).unwrap();
    disk.create(name).unwrap().write_at(0, bytes).unwrap();
    let log = open(disk).1.worlds.remove(&BUSY).unwrap();
    let earlier = log.earlier.into_iter().flat_map(|run| run.entries);
    let entries = earlier.chain(log.entries);
    entries.map(|it| *it.data.last().unwrap()).collect()
}

#[test]
fn a_file_of_an_abandoned_history_does_not_pass_for_one_whose_end_is_unreadable() {
    const NAME: &str = "log-0000000002";
    let (disk, ..) = logged(2);
    let image = disk.state().clone();
    go_on(&mut open(&disk).0, 3..=5, 66);
    let abandoned = disk.read(NAME);

    disk.restore(&image);
    go_on(&mut open(&disk).0, 3..=9, 77);
    go_on(&mut open(&disk).0, 10..=12, 88);
    let (own, image) = (disk.read(NAME), disk.state().clone());
    assert_eq!(fills_with(&disk, NAME, &abandoned), [1, 2, 88].into());

    *disk.state() = image;
    let fills = fills_with(&disk, NAME, &own[..own.len() / 2]);
    assert_eq!(fills, [1, 2, 77, 88].into());
}

#[test]
fn what_an_abandoned_history_added_to_a_file_does_not_pass_for_the_next_file() {
    let (disk, mut log, _) = logged(2);
    let image = disk.state().clone();
    go_on(&mut log, 3..=5, 66);
    let abandoned = disk.read(FIRST_SEGMENT);

    disk.restore(&image);
    go_on(&mut open(&disk).0, 3..=9, 77);
    go_on(&mut open(&disk).0, 10..=12, 88);
    disk.remove("log-0000000002").unwrap();

    let fills = fills_with(&disk, FIRST_SEGMENT, &abandoned);
    assert_eq!(fills, [1, 2, 88].into());
}
