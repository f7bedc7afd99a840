//! What a spool gives an archive, and what it keeps from it.

#[expect(dead_code, reason = "some of it is only for the log's tests")]
#[path = "../../wal/tests/log/disk.rs"]
mod disk;

use std::sync::Arc;

use reprise_archive::{
    Archive, Destination, Dispatch, MemoryBucket, Spool, Spooled, Stretch, Timeline,
};
use reprise_types::{Epoch, LogIndex, WorldId};
use reprise_wal::{Entry, Folder};

const WORLD: WorldId = WorldId(1);

fn two_entries(after: u64, data: &[u8]) -> Stretch {
    Stretch {
        after: LogIndex(after),
        entries: vec![Entry::sealed(Epoch(1), data); 2],
    }
}

/// A world with an empty archive, and a node that has six of its entries in a spool.
struct Scene {
    archive: Archive,
    folder: Arc<disk::Disk>,
    spool: Spool,
    dispatch: Dispatch,
}

impl Scene {
    fn new() -> Self {
        Self::addressed_to(Some("a_b-c"))
    }

    fn addressed_to(world: Option<&str>) -> Self {
        let (bucket, folder) = (
            Arc::new(MemoryBucket::default()),
            Arc::new(disk::Disk::default()),
        );
        let (world, life) = (world.map(str::to_owned), Timeline::first(7));
        let (spool, to) = (
            Spool::new(folder.clone(), WORLD),
            Destination { world, life },
        );
        for (after, kind) in [
            (0, Spooled::Overflow),
            (2, Spooled::Overflow),
            (4, Spooled::HandedOver),
        ] {
            spool.keep(&to, kind, &two_entries(after, b"own")).unwrap();
        }
        Self {
            archive: Archive::new(bucket.clone(), "a_b-c", life),
            dispatch: Dispatch {
                bucket,
                listed: None,
                is_deleted: false,
                search: Default::default(),
            },
            folder,
            spool,
        }
    }

    /// Empties the spool a file at a time, and returns where each of the archive's segments then ends.
    fn sent(&self) -> Vec<u64> {
        while !self.spool.send(&self.dispatch, 1).unwrap().is_empty {}
        assert_eq!(Spool::worlds(&*self.folder).unwrap(), []);
        let segments = self.archive.segments(LogIndex(0)).unwrap();
        segments.iter().map(|it| it.last.0).collect()
    }

    fn add_life(&self, era: u64, branch: u32) {
        let next = self.archive.in_life(Timeline {
            era,
            branch,
            ..self.archive.life()
        });
        next.append(&two_entries(0, b"own")).unwrap();
    }
}

#[test]
fn a_spool_needs_neither_its_copy_nor_the_directory_to_find_its_archive() {
    assert_eq!(Scene::new().sent(), [2, 4, 6]);
}

#[test]
fn one_without_a_name_goes_only_to_the_listed_world_that_has_its_nonce() {
    let sent = |nonce| {
        let mut scene = Scene::addressed_to(None);
        scene.dispatch.listed = Some(("a_b-c".to_owned(), Timeline::first(nonce)));
        scene.sent()
    };
    assert_eq!([sent(7), sent(8)], [vec![2, 4, 6], vec![]]);
}

#[test]
fn one_without_a_name_fills_a_deleted_worlds_gap_and_goes_no_further() {
    let mut scene = Scene::addressed_to(None);
    scene.dispatch.is_deleted = true;
    scene.archive.append(&two_entries(2, b"own")).unwrap();
    let others = Vec::from_iter((100..150).map(|nonce| {
        let bucket = scene.dispatch.bucket.clone();
        Archive::new(bucket, &format!("other-{nonce}"), Timeline::first(nonce))
    }));
    for other in &others {
        other.append(&two_entries(2, b"own")).unwrap();
    }

    // A search among so many does not hold up the node's other spools.
    assert!(!scene.spool.send(&scene.dispatch, 10).unwrap().is_empty);
    assert_eq!(scene.sent(), [2, 4]);
    for other in &others {
        assert_eq!(other.segments(LogIndex(0)).unwrap().len(), 1);
    }
}

#[test]
fn one_without_a_name_is_dropped_if_its_deleted_world_has_no_archive() {
    let mut scene = Scene::addressed_to(None);
    scene.dispatch.is_deleted = true;

    assert_eq!(scene.sent(), [0; 0]);
}

#[test]
fn a_segment_that_is_half_written_is_not_sent_and_goes_at_the_next_start() {
    let scene = Scene::new();
    scene.folder.create("unsent-1-draft_handed").unwrap();
    Spool::remove_drafts(&*scene.folder).unwrap();

    assert_eq!(scene.sent(), [2, 4, 6]);
    assert_eq!(scene.folder.list().unwrap(), [""; 0]);
}

#[test]
fn a_segment_with_the_same_end_does_not_replace_a_longer_one() {
    let scene = Scene::new();
    let mut shorter = two_entries(1, b"own");
    shorter.entries.pop();
    (scene
        .spool
        .keep(&scene.archive.destination(), Spooled::Overflow, &shorter))
    .unwrap();

    scene.sent();

    assert_eq!(
        scene.archive.coverage(LogIndex(0)).unwrap().through,
        LogIndex(6)
    );
}

#[test]
fn a_damaged_segment_is_reported_and_holds_up_no_other() {
    let scene = Scene::new();
    let first = scene.folder.list().unwrap().into_iter().min().unwrap();
    scene
        .folder
        .open(&first)
        .unwrap()
        .write_at(20, b"?")
        .unwrap();

    assert_eq!(
        scene.spool.send(&scene.dispatch, 1).unwrap().damaged,
        Some(LogIndex(2))
    );
    assert_eq!(scene.sent(), [4, 6]);
}

#[test]
fn a_read_that_fails_drops_nothing_unless_the_sector_is_bad() {
    const ENOMEM: i32 = 12;
    for failing_reads in [(1, disk::EIO), (4, disk::EIO), (1, ENOMEM)] {
        let scene = Scene::new();
        scene.folder.state().failing_reads = failing_reads;
        _ = scene.spool.send(&scene.dispatch, 1);
        assert_eq!(scene.sent(), [2, 4, 6]);
    }

    let scene = Scene::new();
    (scene.folder).wear_out(&scene.folder.list().unwrap().into_iter().min().unwrap(), 0);
    assert_eq!(scene.sent(), [4, 6]);
}

#[test]
fn verifying_names_a_damaged_file_and_changes_nothing() {
    let scene = Scene::new();
    let folder: Arc<dyn Folder> = scene.folder.clone();
    assert!(Spool::verify(&folder).unwrap().is_empty());
    let names = folder.list().unwrap();
    scene.folder.flip(&names[1], 800);

    let faults = Spool::verify(&folder).unwrap();

    assert!(matches!(&faults[..], [(WORLD, it)] if it.to_string().contains(&names[1])));
    assert_eq!(folder.list().unwrap(), names);
}

/// It sends a file if the name sorts no later than this, for the entry that its log begins after.
#[test]
fn a_release_before_revision_8_sends_just_the_segments_that_its_log_has_left_behind() {
    let names = Scene::new().folder.list().unwrap();
    let sent = |base: u64| {
        names
            .iter()
            .filter(|it| **it <= format!("unsent-1-{base:020}"))
            .count()
    };

    assert_eq!([1, 2, 3, 4, 5, 6].map(sent), [0, 1, 1, 2, 2, 3]);
}

#[test]
fn an_archive_with_another_history_is_sent_nothing() {
    let after = |data| {
        let scene = Scene::new();
        scene.archive.append(&two_entries(1, data)).unwrap();
        scene.sent()
    };

    assert_eq!(after(b"own"), [2, 3, 4, 6]);
    assert_eq!(after(b"other"), [3]);
}

#[test]
fn nor_is_one_that_the_world_has_left_for_another_branch() {
    let scene = Scene::new();
    scene.add_life(0, 1);
    assert_eq!(scene.sent(), [0; 0]);
}

#[test]
fn a_deleted_worlds_gap_is_filled_and_its_end_stays() {
    let mut scene = Scene::new();
    scene.dispatch.is_deleted = true;
    scene.archive.append(&two_entries(3, b"own")).unwrap();

    assert_eq!(scene.sent(), [2, 4, 5]);
}

#[test]
fn a_deleted_worlds_earlier_life_is_sent_all_that_it_is_owed() {
    let mut scene = Scene::new();
    scene.dispatch.is_deleted = true;
    scene.add_life(1, 0);

    assert_eq!(scene.sent(), [2, 4, 6]);
}

#[test]
fn what_overflowed_gives_up_its_room_before_what_was_handed_over() {
    let scene = Scene::new();
    let lost =
        [true, false].map(|spares| Spool::make_room(&*scene.folder, spares).unwrap()[&WORLD].0);
    assert_eq!((lost, scene.sent()), ([4, 6], vec![]));
}
