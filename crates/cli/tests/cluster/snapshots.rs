//! Copies that cannot be made from the log alone, since it has been trimmed.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::PathBuf;

use serde_json::json;

use crate::rig::files::{files, flip_a_bit};
use crate::rig::{Crowd, NODES, NarrowLink, Stage, assert_says, others, output, wait_until};

pub(crate) const OFTEN: &[&str] = &["--snapshot-replay-ms=5", "--snapshot-log-bytes=20000"];
/// What a node says of a snapshot of the first world, once it may trim its log to it.
const SAVED: &str = "world 1: snapshot at position";

pub(crate) fn saves(stage: &Stage, node: usize) -> usize {
    stage.log(node).unwrap().matches(SAVED).count()
}

/// Plays until each running node has made several snapshots.
fn outrun_the_log(stage: &Stage, crowd: &Crowd) {
    for node in stage.running() {
        let goal = saves(stage, node) + 4;
        wait_until("more snapshots", || {
            crowd.make_progress();
            saves(stage, node) >= goal
        });
    }
}

fn snapshot_files(stage: &Stage, node: usize, extension: &str) -> Vec<PathBuf> {
    let mut paths = files(stage.data(node), "snapshot-1-");
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths
}

/// Each node names its own packs at random, so a name that two share shows a transfer.
fn wait_for_a_transfer(stage: &Stage, node: usize) {
    let mut theirs = BTreeSet::<OsString>::new();
    let names = |node| {
        let packs = snapshot_files(stage, node, "pack").into_iter();
        packs.map(|path| path.file_name().unwrap().to_owned())
    };
    wait_until("a peer's snapshot to arrive", || {
        theirs.extend(others(node).into_iter().flat_map(names));
        names(node).any(|name| theirs.contains(&name))
    });
}

/// Node 0 misses so much that its peers' logs no longer reach it, and is then wiped.
#[test]
fn a_wiped_replica_is_sent_a_snapshot() {
    let mut stage = Stage::start("mischief", &["amber"], OFTEN);
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    stage.kill(0).unwrap();
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();
    stage.wipe(0).unwrap();

    stage.restart(0).unwrap();
    wait_for_a_transfer(&stage, 0);
    tallies.assert_kept(&stage);

    stage.kill(1).unwrap();
    Crowd::gather(&stage).disperse();
}

#[test]
fn a_wiped_replica_is_rebuilt_over_a_link_on_which_a_piece_takes_seconds() {
    let mut stage = Stage::start("mischief", &["amber"], OFTEN);
    let write_noise = |stage: &Stage| {
        let noise = (0..30).map(|_| format!("{:x}", rand::random::<u128>()));
        stage.run("write", json!({"text": String::from_iter(noise)}));
    };
    std::thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| (0..100).for_each(|_| write_noise(&stage)));
        }
    });
    stage.kill(2).unwrap();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();

    let link = NarrowLink {
        bytes_per_second: 300_000,
        is_deep: true,
    };
    for peer in others(2) {
        let url = link.to(&format!("tcp://{}", stage.peer_address(peer)));
        stage.reroute(2, peer, &url.replace("tcp://localhost", "127.0.0.1"));
    }
    stage.wipe(2).unwrap();
    stage.restart(2).unwrap();

    stage.wait_to_serve(2);
    tallies.assert_kept(&stage);
}

#[test]
fn a_damaged_snapshot_is_replaced_from_a_peer() {
    let mut stage = Stage::start("mischief", &["amber"], OFTEN);
    let crowd = Crowd::gather(&stage);
    for extension in ["pack", "manifest"] {
        outrun_the_log(&stage, &crowd);
        stage.kill(0).unwrap();
        snapshot_files(&stage, 0, extension)
            .iter()
            .for_each(|it| flip_a_bit(it));

        let before = stage.log(0).unwrap().len();
        stage.restart(0).unwrap();
        stage.wait_to_serve(0);
        assert_says(
            &stage.log(0).unwrap()[before..],
            &format!(".{extension} is damaged"),
        );
    }
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn a_snapshot_that_no_majority_has_seen_is_lent_only_on_an_operators_word() {
    is_lent_only_on_an_operators_word(Stage::start("mischief", &["amber"], OFTEN));
}

#[test]
fn the_word_that_a_machine_is_lost_does_not_cover_the_one_that_replaces_it() {
    let mut stage = Stage::start("mischief", &["amber"], OFTEN);
    stage.kill(2).unwrap();
    wait_until("node c to be declared lost", || {
        output(stage.command().args(["node", "lost", "c"])).is_ok()
    });
    stage.wipe(2).unwrap();
    stage.restart(2).unwrap();
    stage.settle();
    wait_until("the new machine to vote", || {
        stage.copy(2, "amber")["votes"] == true && stage.nodes()[2]["directory"] == true
    });
    // A snapshot that was lent to it holds the log for a while.
    let crowd = Crowd::gather(&stage);
    let lent = snapshot_files(&stage, 1, "manifest");
    wait_until("the old snapshots to go", || {
        crowd.make_progress();
        lent.iter().all(|it| !it.exists())
    });
    crowd.disperse();

    is_lent_only_on_an_operators_word(stage);
}

fn is_lent_only_on_an_operators_word(mut stage: Stage) {
    let (behind, lender, gone) = (0, 1, 2);
    let crowd = Crowd::gather(&stage);
    // Every node has said that it cannot reach its peers, as it started.
    let before = NODES.map(|node| stage.log(node).unwrap().len());
    stage.kill(behind).unwrap();
    outrun_the_log(&stage, &crowd);
    stage.kill(gone).unwrap();
    let says = |stage: &Stage, node: usize, words: &str| {
        stage.log(node).unwrap()[before[node]..].contains(words)
    };
    wait_until("the lender to be alone", || {
        says(&stage, lender, "cannot reach its peers")
    });
    for pack in snapshot_files(&stage, lender, "pack") {
        std::fs::remove_file(pack).unwrap();
    }

    stage.restart(behind).unwrap();
    wait_until("the copy to say why it waits", || {
        says(&stage, behind, "that two copies have borne out")
    });
    assert_eq!(stage.copy(behind, "amber")["serving"], false);

    stage.order("node lost c");
    stage.wait_to_serve(behind);
    crowd.disperse().assert_kept_by(&stage, &[behind, lender]);
}

#[test]
fn all_three_nodes_come_back_from_their_snapshots() {
    let mut stage = Stage::start("mischief", &["amber", "basalt", "cinder"], OFTEN);
    let crowd = Crowd::gather(&stage);
    for _ in 0..2 {
        outrun_the_log(&stage, &crowd);
        stage.kill_together(&NODES);
        NODES.iter().for_each(|&it| stage.erase_mark(it).unwrap());
        stage.restart_all(&NODES);
    }
    crowd.disperse().assert_kept(&stage);
}
