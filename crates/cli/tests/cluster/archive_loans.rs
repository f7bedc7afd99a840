//! Copies that can get a proven snapshot from nowhere but the archive.

use std::fs;

use serde_json::json;
use tempfile::TempDir;

use crate::rig::files::files;
use crate::rig::{Crowd, NODES, Stage, wait_until};

/// Its archive takes the first snapshot and no other, so the log since then is needed too.
fn cluster() -> (TempDir, Stage) {
    let folder = TempDir::new().unwrap();
    let flags = [
        &format!("--archive={}", folder.path().display()),
        "--archive-interval=50ms",
        "--archive-snapshot-interval=1h",
        "--snapshot-replay-ms=5",
        "--snapshot-log-bytes=20000",
    ];
    let stage = Stage::start("mischief", &["amber"], &flags);
    (folder, stage)
}

fn says(stage: &Stage, node: usize, words: &str) -> usize {
    stage.log(node).unwrap().matches(words).count()
}

fn outrun_the_log(stage: &Stage, crowd: &Crowd) {
    for node in stage.running() {
        let saves = || says(stage, node, "world 1: snapshot at position");
        let goal = saves() + 4;
        wait_until("more snapshots", || {
            crowd.make_progress();
            saves() >= goal
        });
    }
}

fn lose_packs(stage: &Stage, node: usize) {
    let paths = files(stage.data(node), "snapshot-1-").into_iter();
    for pack in paths.filter(|path| path.extension().is_some_and(|it| it == "pack")) {
        // The node may be tidying.
        _ = fs::remove_file(pack);
    }
}

#[test]
fn a_primary_that_has_lost_its_snapshot_lends_the_archives_while_the_third_is_away() {
    let (behind, lender, gone) = (0, 1, 2);
    let (_archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    stage.kill(behind).unwrap();
    outrun_the_log(&stage, &crowd);
    let alone = says(&stage, lender, "cannot reach its peers");
    stage.kill(gone).unwrap();
    wait_until("the lender to be alone", || {
        says(&stage, lender, "cannot reach its peers") > alone
    });
    lose_packs(&stage, lender);

    stage.restart(behind).unwrap();
    stage.wait_to_serve(behind);
    crowd.disperse().assert_kept_by(&stage, &[behind, lender]);
}

#[test]
fn a_world_whose_every_copy_has_lost_its_snapshot_goes_on_from_the_archives() {
    let (_archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();
    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| lose_packs(&stage, node));

    stage.restart_all(&NODES);
    tallies.assert_kept(&stage);
    stage.run("write", json!({"text": "later"}));
}

#[test]
fn nothing_is_taken_from_an_archive_of_another_history() {
    let (archive, mut stage) = cluster();
    let elsewhere = TempDir::new().unwrap();
    let (world, other) = (archive.path().join("amber"), elsewhere.path().join("it"));
    stage.kill_together(&NODES);
    let images = NODES.map(|node| stage.back_up(node).unwrap());
    let play = |stage: &mut Stage, rounds| {
        stage.restart_all(&NODES);
        let crowd = Crowd::gather(stage);
        (0..rounds).for_each(|_| outrun_the_log(stage, &crowd));
        crowd.disperse();
        stage.wait_for_archive();
        stage.kill_together(&NODES);
    };

    play(&mut stage, 3);
    fs::rename(&world, &other).unwrap();
    for node in NODES {
        stage.restore(node, &images[node]).unwrap();
        stage.erase_mark(node).unwrap();
    }
    play(&mut stage, 1);
    fs::remove_dir_all(&world).unwrap();
    fs::rename(&other, &world).unwrap();
    NODES.iter().for_each(|&node| lose_packs(&stage, node));
    stage.restart_all(&NODES);

    for node in NODES {
        wait_until("the copy to refuse the archive", || {
            says(&stage, node, "the archive cannot lend one") > 0
        });
        assert_eq!(stage.copy(node, "amber")["serving"], false);
    }
}

/// It has room for 750 kB of rows or of borrowed entries.
const SMALL_NODE: [&str; 2] = ["--memory-mb=1", "--archive-backlog-bytes=100000"];

/// Logs 2 MB, by writing so many different rows again and again.
fn log_much(stage: &Stage, rows: u32) {
    for tickets in [0..2000, 2000..4000] {
        stage.add_scores(tickets.map(|it| it % rows));
    }
}

#[test]
fn lost_snapshots_are_made_again_from_more_log_than_their_nodes_could_hold() {
    let (_archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    log_much(&stage, 4000);
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    for node in NODES {
        lose_packs(&stage, node);
        stage.launch(node, &SMALL_NODE).unwrap();
    }

    NODES.iter().for_each(|&node| stage.wait_to_serve(node));
    tallies.assert_kept(&stage);
    assert_eq!(
        stage.rows("SELECT * FROM score").as_array().unwrap().len(),
        4000
    );
}

/// Returns how often the lender let go of its state.
fn lend_from_a_small_node(rows: u32) -> usize {
    let (behind, lender, gone) = (0, 1, 2);
    let (_archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    log_much(&stage, rows);
    stage.kill(behind).unwrap();
    outrun_the_log(&stage, &crowd);
    stage.kill(lender).unwrap();
    stage.launch(lender, &SMALL_NODE).unwrap();
    stage.wait_to_serve(lender);
    // A world at rest stands where a majority has borne it out, and needs no archive.
    crowd.make_progress();
    let alone = says(&stage, lender, "cannot reach its peers");
    stage.kill(gone).unwrap();
    wait_until("the lender to be alone", || {
        says(&stage, lender, "cannot reach its peers") > alone
    });
    lose_packs(&stage, lender);

    stage.restart(behind).unwrap();
    stage.wait_to_serve(behind);
    crowd.disperse().assert_kept_by(&stage, &[behind, lender]);
    says(&stage, lender, "no memory to make one beside the state")
}

#[test]
fn a_primary_that_cannot_hold_the_archived_log_makes_a_snapshot_beside_its_state() {
    assert_eq!(lend_from_a_small_node(100), 0);
}

#[test]
fn a_primary_that_cannot_hold_a_second_state_either_lets_go_of_its_own_meanwhile() {
    lend_from_a_small_node(4000);
}
