//! Copies that can get a proven snapshot from nowhere but the archive.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use reprise_archive::{Archive, Stretch};
use reprise_wal::WorldLog;
use serde_json::json;
use tempfile::TempDir;

mod upsets;

use crate::rig::files::{block, files, flip_a_bit, unblock};
use crate::rig::{Crowd, NODES, Stage, find, output, run, wait_until};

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

/// Logs two entries of 1 MB, and leaves so many different rows. An import that repeats a row is logged before it is refused.
fn log_much(stage: &Stage, rows: u32) {
    for tickets in [0..2000, 2000..4000] {
        let answer = stage.import_scores(tickets.map(|it| it % rows));
        assert_eq!(answer.status, if rows < 2000 { 400 } else { 200 });
    }
    if rows < 2000 {
        stage.add_scores(0..rows);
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

const BEHIND: usize = 0;
const LENDER: usize = 1;
const GIVING_WAY: &str = "no memory to make one beside the state";
const FAILURE: &str = "the archive cannot lend one";

/// Leaves only the lender running, on a small node, and with no snapshot but its state.
fn strand_a_small_node(rows: u32) -> (TempDir, Stage, Crowd) {
    let (behind, lender, gone) = (BEHIND, LENDER, 2);
    let (archive, mut stage) = cluster();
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
    archive_what_both_hold(&archive, &stage, gone, lender);
    (archive, stage, crowd)
}

/// A small node may not wait for the archive. So if the other is killed before its last round, the archive has a gap
/// and nothing to lend. This does that round.
fn archive_what_both_hold(folder: &TempDir, stage: &Stage, killed: usize, small: usize) {
    let [killed, small] = [killed, small].map(|node| kept_log(stage, node));
    let bucket = reprise_server::open_bucket(folder.path().to_str().unwrap()).unwrap();
    let archive = Archive::lives(&bucket, "amber").unwrap().pop().unwrap();
    let after = archive.coverage(killed.base.0).unwrap().through;
    let entries = (killed.base.0.0 + 1..)
        .zip(killed.entries)
        .skip_while(|(index, _)| *index <= after.0)
        .take_while(|(index, entry)| {
            // What has been trimmed was committed.
            let place = index.checked_sub(small.base.0.0 + 1);
            place.is_none_or(|it| small.entries.get(it as usize) == Some(entry))
        });
    let entries = Vec::from_iter(entries.map(|it| it.1));
    if !entries.is_empty() {
        archive.append(&Stretch { after, entries }).unwrap();
    }
}

fn kept_log(stage: &Stage, node: usize) -> WorldLog {
    let read = || reprise_server::read_kept_log(stage.data(node), "amber", None).ok();
    find("its log", read).log
}

fn assert_goes_on(stage: &Stage, crowd: Crowd) {
    stage.wait_to_serve(BEHIND);
    crowd.disperse().assert_kept_by(stage, &[BEHIND, LENDER]);
}

/// Returns how often the lender let go of its state.
fn lend_from_a_small_node(rows: u32) -> usize {
    let (_archive, mut stage, crowd) = strand_a_small_node(rows);

    stage.restart(BEHIND).unwrap();
    assert_goes_on(&stage, crowd);
    says(&stage, LENDER, GIVING_WAY)
}

#[test]
fn a_primary_that_cannot_hold_the_archived_log_makes_a_snapshot_beside_its_state() {
    assert_eq!(lend_from_a_small_node(100), 0);
}

#[test]
fn a_primary_that_cannot_hold_a_second_state_either_lets_go_of_its_own_meanwhile() {
    lend_from_a_small_node(4000);
}

/// The files beneath a part of the world's archive, in order of name.
fn archived(archive: &TempDir, part: &str) -> Vec<PathBuf> {
    fn beneath(path: &Path) -> Vec<PathBuf> {
        match path.is_dir() {
            true => files(path, "").iter().flat_map(|it| beneath(it)).collect(),
            false => vec![path.to_owned()],
        }
    }
    let mut paths = beneath(&archive.path().join("amber"));
    paths.retain(|it| it.components().any(|it| it.as_os_str() == part));
    paths
}

fn damage_packs(archive: &TempDir) {
    (archived(archive, "packs").iter()).for_each(|it| flip_a_bit(it));
}

fn wait_to_say(stage: &Stage, words: &str) {
    wait_until(words, || says(stage, LENDER, words) > 0);
}

fn declare_the_third_lost(stage: &Stage) {
    wait_until("its loss", || {
        let mut command = stage.command();
        command.env("REPRISE_URL", &stage.urls[LENDER]);
        output(command.args(["node", "lost", "c"])).is_ok()
    });
}

#[test]
fn a_primary_that_lets_go_of_its_state_gets_past_a_damaged_snapshot_in_the_archive() {
    let (archive, mut stage, crowd) = strand_a_small_node(4000);
    damage_packs(&archive);

    stage.restart(BEHIND).unwrap();
    for attempt in 1..=4 {
        wait_until("another attempt", || {
            says(&stage, LENDER, GIVING_WAY) >= attempt
                || stage.copy(BEHIND, "amber")["serving"] == true
        });
    }

    assert_goes_on(&stage, crowd);
}

#[test]
fn a_primary_that_is_killed_once_it_has_let_go_of_its_state_begins_again() {
    let (_archive, mut stage, crowd) = strand_a_small_node(4000);
    stage.restart(BEHIND).unwrap();
    wait_to_say(&stage, GIVING_WAY);

    stage.kill(LENDER).unwrap();
    stage.launch(LENDER, &SMALL_NODE).unwrap();

    assert_goes_on(&stage, crowd);
}

#[test]
fn a_primary_takes_its_state_back_from_an_attempt_that_hangs_once_the_third_is_lost() {
    let (archive, mut stage, crowd) = strand_a_small_node(4000);
    for pack in archived(&archive, "packs") {
        fs::remove_file(&pack).unwrap();
        run(Command::new("mkfifo").arg(pack));
    }
    stage.restart(BEHIND).unwrap();
    wait_to_say(&stage, GIVING_WAY);

    declare_the_third_lost(&stage);

    assert_goes_on(&stage, crowd);
}

#[test]
fn a_primary_does_not_let_go_of_its_state_on_the_strength_of_a_snapshot_that_is_lost_too() {
    let (archive, mut stage, crowd) = strand_a_small_node(4000);
    damage_packs(&archive);
    flip_a_bit(&archived(&archive, "log")[0]);
    // While the archive is away, the lender only saves its state.
    let (world, away) = (archive.path().join("amber"), archive.path().join("away"));
    stage.pause(LENDER).unwrap();
    block(&world, &away);
    stage.resume(LENDER).unwrap();
    stage.restart(BEHIND).unwrap();
    wait_to_say(&stage, FAILURE);
    wait_until("the state to be saved", || {
        let names = files(stage.data(LENDER), "snapshot-1-").into_iter();
        let mut names = names.map(|it| it.display().to_string());
        names.any(|it| it.ends_with(".manifest") && !it.ends_with(".proven.manifest"))
    });
    stage.pause(LENDER).unwrap();
    lose_packs(&stage, LENDER);
    unblock(&world, &away);
    stage.resume(LENDER).unwrap();
    wait_to_say(&stage, GIVING_WAY);
    let failures = says(&stage, LENDER, FAILURE);
    wait_until("the attempt to fail", || {
        says(&stage, LENDER, FAILURE) > failures || says(&stage, LENDER, GIVING_WAY) > 1
    });

    declare_the_third_lost(&stage);

    assert_goes_on(&stage, crowd);
}

/// Each node's first run of the archived log goes wrong.
#[cfg(debug_assertions)]
#[test]
fn a_state_that_goes_wrong_while_it_is_made_again_is_not_saved() {
    let (_archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    stage.wait_for_archive();
    stage.run("write", json!({"text": "{split:a}"}));
    log_much(&stage, 100);
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();
    let notes = stage.notes(0);
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    for node in NODES {
        lose_packs(&stage, node);
        stage.set_variable(node, "REPRISE_SABOTAGE", "split:a");
        stage.launch(node, &SMALL_NODE).unwrap();
    }

    stage.settle();

    NODES
        .iter()
        .for_each(|&it| assert_eq!(stage.notes(it), notes));
    tallies.assert_kept(&stage);
}
