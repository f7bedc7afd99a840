//! What a spool gives an archive, and what it keeps from it.

#[expect(dead_code, reason = "some of it is only for the log's tests")]
#[path = "../../wal/tests/log/disk.rs"]
mod disk;

use std::sync::Arc;

use reprise_archive::{Archive, MemoryBucket, Spool, Stretch, Timeline};
use reprise_types::{Epoch, LogIndex, WorldId};
use reprise_wal::{Entry, Folder};

fn two_entries(after: u64, data: &[u8]) -> Stretch {
    Stretch {
        after: LogIndex(after),
        entries: vec![Entry::sealed(Epoch(1), data); 2],
    }
}

/// Spools six entries, and sends those up to `through` once `meanwhile` has run. Returns where each of the archive's
/// segments then ends, and where the spool does.
fn sent(through: u64, meanwhile: impl FnOnce(&Archive, &dyn Folder)) -> (Vec<u64>, Option<u64>) {
    let archive = Archive::new(Arc::new(MemoryBucket::default()), "w", Timeline::first(7));
    let folder = Arc::new(disk::Disk::default());
    let spool = Spool::new(folder.clone(), WorldId(1));
    for after in [0, 2, 4] {
        spool
            .keep(archive.life(), &two_entries(after, b"own"))
            .unwrap();
    }
    meanwhile(&archive, &*folder);

    spool.send(&archive, LogIndex(through)).unwrap();

    let segments = archive.segments(LogIndex(0)).unwrap();
    (
        segments.iter().map(|it| it.last.0).collect(),
        spool.clear().unwrap().map(|it| it.0),
    )
}

#[test]
fn a_segment_that_may_be_half_written_is_left_for_later() {
    assert_eq!(sent(4, |_, _| ()), (vec![2, 4], Some(6)));
}

#[test]
fn a_damaged_segment_holds_up_no_other() {
    let spoil = |_: &Archive, folder: &dyn Folder| {
        let first = folder.list().unwrap().into_iter().min().unwrap();
        folder.open(&first).unwrap().write_at(20, b"?").unwrap();
    };
    assert_eq!(sent(6, spoil), (vec![4, 6], None));
}

#[test]
fn an_archive_with_another_history_is_sent_nothing() {
    let after = |data| {
        sent(6, |archive, _| {
            archive.append(&two_entries(1, data)).unwrap()
        })
    };

    assert_eq!(after(b"own"), (vec![2, 3, 4, 6], None));
    assert_eq!(after(b"other"), (vec![3], None));
}

#[test]
fn nor_is_one_that_the_world_has_left_for_another_branch() {
    let branch = |archive: &Archive, _: &dyn Folder| {
        let next = archive.in_life(Timeline {
            branch: 1,
            ..archive.life()
        });
        next.append(&two_entries(0, b"own")).unwrap();
    };
    assert_eq!(sent(6, branch), (vec![], None));
}
