//! An archive that loses files, or that needs entries which damage has cut off from every log.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use tempfile::TempDir;

use crate::backups::with_folder;
use crate::damage::{flip_a_bit_in, write_marker};
use crate::rig::files::{block, files, proven_snapshots, unblock};
use crate::rig::{NODES, Operator, Stage, others, wait_until};

/// One whose world takes a snapshot only after [`post_a_lot`].
fn calm_cluster() -> (TempDir, Operator, Stage) {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let flags = ["--snapshot-log-bytes=1000000", "--snapshot-replay-ms=10000"];
    let (operator, stage) = Operator::with_cluster("mischief", &[place], &flags);
    stage.wait_for_archive();
    (folder, operator, stage)
}

fn post_a_lot(stage: &Stage, nodes: &[usize]) {
    let letter = json!({"recipient": "0".repeat(32), "text": "x".repeat(50_000)});
    let post = |node| stage.call(node, "mischief", "post", &letter, None);
    stage.insist(nodes.to_vec(), post).success().unwrap();
}

fn life(archive: &Path) -> PathBuf {
    files(&archive.join("mischief"), "").remove(0)
}

fn has_snapshot(archive: &Path) -> bool {
    let folder = life(archive).join("snapshots");
    folder.exists() && !files(&folder, "0").is_empty()
}

fn alarm_ends(stage: &Stage) {
    wait_until("the alarm to end", || {
        let is_quiet = |node| stage.copy(node, "mischief")["archive"]["alarm"].is_null();
        NODES.into_iter().all(is_quiet)
    });
}

#[test]
fn entries_from_before_a_hole_are_archived_although_no_copy_fills_its_hole() {
    let (folder, operator, mut stage) = calm_cluster();
    let (world, away) = (folder.path().join("mischief"), folder.path().join("away"));
    stage.kill_together(&NODES);
    block(&world, &away);
    stage.restart_all(&NODES);

    let markers = NODES.map(|node| write_marker(&stage, node));
    let late = stage.attempt("write", json!({"text": "late"})).success();
    let late = late.unwrap()["position"].to_string();
    let proven = |node| proven_snapshots(stage.data(node)).pop();
    let before = NODES.map(|node| (node, proven(node)));
    wait_until("snapshots from beyond the markers", || {
        post_a_lot(&stage, &NODES);
        before.iter().all(|(node, old)| proven(*node) > *old)
    });
    stage.kill_together(&NODES);
    for node in NODES {
        flip_a_bit_in(&stage, node, &markers[node]);
    }
    unblock(&world, &away);
    stage.restart_all(&NODES);

    wait_until("the archive to lead past every hole", || {
        let drill = operator.reads(&["restore", "--dry-run", "--at", &late]);
        drill.is_ok()
    });
}

#[test]
fn an_archive_that_loses_the_pieces_of_its_snapshot_raises_the_alarm_and_gets_them_again() {
    let (folder, operator, stage) = with_folder("mischief");
    wait_until("a snapshot", || {
        post_a_lot(&stage, &NODES);
        has_snapshot(folder.path())
    });
    stage.wait_for_archive();

    let elsewhere = TempDir::new().unwrap();
    let packs = life(folder.path()).join("packs");
    fs::rename(packs, elsewhere.path().join("it")).unwrap();

    wait_until("the alarm", || {
        stage.run("write", json!({"text": "later"}));
        let rings = |node| stage.log(node).unwrap().contains("the archive is failing");
        NODES.into_iter().any(rings)
    });
    wait_until("a drill to succeed", || {
        stage.run("write", json!({"text": "later"}));
        operator.reads(&["restore", "--dry-run"]).is_ok()
    });
    alarm_ends(&stage);
}

#[test]
fn a_first_snapshot_does_not_hide_from_a_replica_that_the_log_before_it_has_gone() {
    let (folder, _operator, mut stage) = calm_cluster();
    let [replica, _] = others(stage.leader());
    stage.kill(replica).unwrap();
    stage.restart(replica).unwrap();
    wait_until("the replica to have looked at the archive", || {
        stage.copy(replica, "mischief")["archive"]["position"].is_u64()
    });
    assert!(!has_snapshot(folder.path()));

    stage.pause(replica).unwrap();
    wait_until("a snapshot", || {
        post_a_lot(&stage, &others(replica));
        has_snapshot(folder.path())
    });
    fs::remove_file(files(&life(folder.path()).join("log"), "0").remove(0)).unwrap();
    stage.resume(replica).unwrap();

    wait_until("the alarm", || {
        stage.run("write", json!({"text": "later"}));
        stage.log(replica).unwrap().contains("past has gone")
    });
    alarm_ends(&stage);
}

#[test]
fn an_archive_that_is_emptied_while_every_voter_is_down_raises_the_alarm() {
    let (folder, _operator, mut stage) = calm_cluster();
    let saves = |node| {
        stage
            .log(node)
            .unwrap()
            .matches("world 1: snapshot at")
            .count()
    };
    wait_until("every log to have been trimmed", || {
        post_a_lot(&stage, &NODES);
        has_snapshot(folder.path()) && NODES.into_iter().all(|node| saves(node) > 2)
    });
    stage.wait_for_archive();
    // What the primary has noted is durable once a later call is.
    stage.run("write", json!({"text": "last"}));

    stage.kill_together(&NODES);
    fs::remove_dir_all(folder.path().join("mischief")).unwrap();
    let before = NODES.map(|node| stage.log(node).unwrap().len());
    stage.restart_all(&NODES);

    wait_until("the alarm", || {
        let rings = |node| stage.log(node).unwrap()[before[node]..].contains("past has gone");
        NODES.into_iter().any(rings)
    });
    alarm_ends(&stage);
}

#[test]
fn a_restart_raises_no_alarm_about_an_archive_that_is_whole() {
    let (folder, _operator, mut stage) = calm_cluster();
    wait_until("a snapshot", || {
        post_a_lot(&stage, &NODES);
        has_snapshot(folder.path())
    });
    stage.kill_together(&NODES);
    stage.restart_all(&NODES);

    for node in NODES {
        wait_until("a look at the archive", || {
            stage.copy(node, "mischief")["archive"]["position"].is_u64()
        });
        assert!(!stage.log(node).unwrap().contains("past has gone"));
    }
}
