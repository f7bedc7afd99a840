//! `reprise verify`, on folders that are sound and on folders that are not.

use std::fs;

use serde_json::json;

use crate::rig::files::{edit, files, flip_a_bit, proven_snapshots};
use crate::rig::{Stage, assert_says, wait_until};

/// A stopped node whose world has a snapshot, and that world's hash.
fn stopped_after_a_snapshot() -> (Stage, serde_json::Value) {
    let mut stage = Stage::start("mischief", &["notes"], &["--snapshot-log-bytes", "1000"]);
    wait_until("a snapshot", || {
        stage.run("fill", json!({"count": 100}));
        stage
            .log(0)
            .unwrap()
            .matches("world 1: snapshot at")
            .count()
            > 1
    });
    let hash = stage.settle().remove(0);
    // A log learns that an entry is committed from the write of a later one.
    stage.run("count_calls", json!({}));
    stage.settle();
    stage.kill(0).unwrap();
    (stage, hash)
}

#[test]
fn a_sound_folder_is_replayed_to_the_same_hash_and_left_as_it_was() {
    let (stage, hash) = stopped_after_a_snapshot();
    let contents = || {
        Vec::from_iter(
            files(stage.data(0), "")
                .iter()
                .map(|it| fs::read(it).unwrap()),
        )
    };
    let before = contents();

    let (report, is_sound) = stage.verify(0);
    assert!(is_sound, "{report}");
    assert_eq!(report["worlds"][1]["world"], "notes");
    assert_eq!(report["worlds"][1]["hash"], hash);
    assert!(contents() == before, "the folder was touched");
}

#[test]
fn damage_to_a_snapshot_or_to_the_log_is_named() {
    let (stage, _) = stopped_after_a_snapshot();

    files(stage.data(0), "snapshot-")
        .iter()
        .for_each(|it| flip_a_bit(it));
    let (report, is_sound) = stage.verify(0);
    assert!(!is_sound);
    assert_says(&report["worlds"][1]["problems"], "damaged");
    assert!(report["damage"].is_null());

    flip_a_bit(&files(stage.data(0), "log-")[0]);
    assert_says(&stage.verify(0).0["damage"], "is damaged or missing");
}

#[test]
fn a_log_that_ends_before_its_snapshot_is_named() {
    let mut stage = Stage::start("mischief", &["notes"], &["--snapshot-log-bytes=1000"]);
    stage.run("write", json!({"text": "cut here"}));
    stage.settle();
    // One may have been waiting for its proof, and another under way.
    for _ in 0..3 {
        let earlier = proven_snapshots(stage.data(0)).pop();
        wait_until("a later snapshot", || {
            stage.run("fill", json!({"count": 100}));
            proven_snapshots(stage.data(0)).pop() > earlier
        });
    }
    stage.settle();
    stage.terminate(0).unwrap();
    assert!(stage.verify(0).1);

    edit(&files(stage.data(0), "log-")[0], |log| {
        log.truncate(log.windows(8).position(|it| it == b"cut here").unwrap());
    });

    let (report, is_sound) = stage.verify(0);
    assert!(!is_sound);
    assert_says(&report["worlds"][1]["problems"], "ends before the snapshot");
}

#[test]
fn a_folder_that_a_node_is_using_is_refused() {
    let stage = Stage::alone("bank");
    let (report, is_sound) = stage.verify(0);
    assert!(!is_sound);
    assert_says(report, "another process is using it");
}

#[test]
fn damage_to_the_log_that_waits_for_the_archive_is_named() {
    let (_folder, mut stage, _) = crate::backups::with_spooled_write();
    let unsent = |stage: &Stage, node| {
        let mut all = files(stage.data(node), "unsent-").into_iter();
        all.find(|it| !it.to_string_lossy().contains("draft"))
    };
    let node = crate::rig::find("a spool", || {
        stage.running().find(|it| unsent(&stage, *it).is_some())
    });
    stage.kill(node).unwrap();

    flip_a_bit(&unsent(&stage, node).unwrap());

    let (report, is_sound) = stage.verify(node);
    assert!(!is_sound);
    assert_says(report, "unsent-");
}
