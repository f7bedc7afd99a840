//! What an archive says of a world beside its log, when the copies that tell it are behind or cut off.

use std::sync::Arc;

use reprise_archive::{Archive, Facts, Heartbeat, Lull, MemoryBucket, Timeline};
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, LogIndex, NodeId, Position, Timestamp, WorldId};

fn facts(position: u64, is_closed: bool) -> Facts {
    let settings = WorldSettings {
        testers: is_closed.then(Vec::new),
        ..WorldSettings::default()
    };
    Facts {
        home: Some((FoundingId(1), WorldId(1), Timestamp(0))),
        settings: Some(((0, Position(position)), settings)),
        deletion: None,
    }
}

#[test]
fn the_latest_settings_count_whichever_process_records_them_and_in_whatever_order() {
    for is_closed in [false, true] {
        let (older, newer) = (facts(9, !is_closed), facts(10, is_closed));
        for order in [[&older, &newer], [&newer, &older]] {
            let bucket = Arc::new(MemoryBucket::default());
            let archive = Archive::new(bucket.clone(), "w", Timeline::first(7));

            for facts in order {
                archive.record(facts, &Facts::default()).unwrap();
            }

            assert_eq!(archive.settings().unwrap().testers.is_some(), is_closed);
            let has_mark = bucket
                .contents()
                .contains_key(&archive.path("access/closed"));
            assert_eq!(has_mark, is_closed);
        }
    }
}

#[test]
fn a_change_of_settings_outlasts_the_loss_of_any_one_file_which_is_then_written_again() {
    let (first, mut second) = (facts(9, false), facts(10, false));
    second.settings.as_mut().unwrap().1.quota_bytes = Some(1 << 30);
    let bucket = Arc::new(MemoryBucket::default());
    let archive = Archive::new(bucket.clone(), "w", Timeline::first(7));
    archive.record(&first, &Facts::default()).unwrap();
    archive.record(&second, &first).unwrap();
    let paths = Vec::from_iter(bucket.contents().keys().cloned());

    for path in paths.iter().filter(|it| it.ends_with("_0_10")) {
        bucket.contents().remove(path);

        assert_eq!(archive.settings().unwrap().quota_bytes, Some(1 << 30));
        archive.record(&second, &second).unwrap();
        assert!(bucket.contents().keys().eq(&paths));
    }
}

#[test]
fn only_a_majority_can_say_that_a_world_was_idle() {
    let life = Timeline::first(7);
    let was_idle = |words: &[(u64, i64)]| {
        let bucket = Arc::new(MemoryBucket::default());
        for (node, &(after, until)) in (1..).zip(words) {
            let lull = Lull {
                life,
                after: LogIndex(after),
                until: Timestamp(until),
                quorum: 2,
                is_archived: false,
            };
            let heartbeat = Heartbeat {
                lulls: vec![lull; 2],
                ..Heartbeat::default()
            };
            heartbeat
                .write(&*bucket, FoundingId(1), NodeId(node), true)
                .unwrap();
        }
        Archive::new(bucket, "w", life)
            .was_idle(LogIndex(5), Timestamp(100))
            .unwrap()
    };

    assert!(was_idle(&[(5, 100), (4, 200), (6, 200)]));
    assert!(!was_idle(&[(5, 200), (6, 200), (6, 200)]));
    assert!(!was_idle(&[(5, 200), (5, 99), (5, 99)]));
    assert!(!was_idle(&[]));
}

#[test]
fn an_empty_mark_of_a_deletion_does_not_say_that_the_log_is_whole() {
    let archive = Archive::new(Arc::new(MemoryBucket::default()), "w", Timeline::first(7));
    let facts = Facts {
        deletion: Some(Default::default()),
        ..Facts::default()
    };
    archive.record(&facts, &Facts::default()).unwrap();

    assert!(archive.deletion().unwrap().is_some());
    assert!(!archive.was_idle(LogIndex(5), Timestamp(100)).unwrap());
}
