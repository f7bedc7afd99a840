//! Sending a snapshot to an archive whose files go.

#[expect(dead_code, reason = "some of it is only for the log's tests")]
#[path = "../../wal/tests/log/disk.rs"]
mod disk;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use reprise_archive::{Archive, ArchiveError, MemoryBucket, Policy, Timeline, Upload};
use reprise_snapshot::Snapshot;
use reprise_types::WorldId;
use reprise_wal::Folder;

fn plan(archive: &Archive, is_sequel: bool) -> Upload {
    let disk = disk::Disk::default();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../snapshot/tests/snapshot/fixture");
    for entry in fs::read_dir(fixture).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    let snapshot = Snapshot::newest(&disk, WorldId(1)).unwrap().unwrap();
    let policy = Policy {
        snapshot_interval: Duration::ZERO,
        retention: Duration::from_hours(168),
    };
    let upload = Upload::plan(archive.clone(), policy, Arc::new(disk), snapshot, is_sequel);
    upload.unwrap().expect("the archive lacks it")
}

#[test]
fn a_snapshot_whose_first_pieces_have_gone_is_not_listed_and_can_be_sent_again() {
    let bucket = Arc::new(MemoryBucket::default());
    let archive = Archive::new(bucket.clone(), "w", Timeline::first(7));
    let rest = plan(&archive, false).step(1).unwrap().unwrap();

    bucket.contents().clear();

    assert!(matches!(
        rest.step(usize::MAX),
        Err(ArchiveError::Incomplete(_))
    ));
    assert!(archive.snapshots().unwrap().is_empty());
    assert!(matches!(plan(&archive, false).step(usize::MAX), Ok(None)));
    assert_eq!(archive.snapshots().unwrap().len(), 1);
}

#[test]
fn a_new_snapshot_does_not_hide_that_the_earlier_ones_have_gone() {
    let archive = Archive::new(Arc::new(MemoryBucket::default()), "w", Timeline::first(7));

    let outcome = plan(&archive, true).step(usize::MAX);

    assert!(matches!(outcome, Err(ArchiveError::Incomplete(_))));
    assert_eq!(archive.snapshots().unwrap().len(), 1);
}

#[test]
fn a_survey_does_not_count_on_a_snapshot_whose_pieces_have_gone() {
    let bucket = Arc::new(MemoryBucket::default());
    let archive = Archive::new(bucket.clone(), "w", Timeline::first(7));
    assert!(matches!(plan(&archive, false).step(usize::MAX), Ok(None)));
    let name = archive.snapshots().unwrap()[0];

    (bucket.contents()).retain(|path, _| *path == archive.path(name));

    let reach = archive.survey().unwrap().reach;
    assert!(reach < name.index, "it counts on a snapshot without pieces");

    _ = plan(&archive, false).step(usize::MAX);
    assert_eq!(archive.survey().unwrap().reach, name.index);
}

#[test]
fn a_whole_snapshot_does_not_hide_that_the_one_before_it_broke_while_it_was_being_sent() {
    let bucket = Arc::new(MemoryBucket::default());
    let archive = Archive::new(bucket.clone(), "w", Timeline::first(7));
    let upload = plan(&archive, false);
    let earlier = archive.path(format_args!("snapshots/{:020}_0_0_0", 0));
    bucket.contents().insert(earlier, "damaged".into());

    let outcome = upload.step(usize::MAX);

    assert!(matches!(outcome, Err(ArchiveError::Incomplete(_))));
}
