//! Promises 2 and 10: old disks, empty disks and power cuts, with three worlds to a node, and both
//! with and without the mark that a node keeps outside its data folder.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use reprise_harness::wait_for;
use serde_json::json;
use tempfile::TempDir;

use crate::rig::files::{edit, files, length};
use crate::rig::{Crowd, NODES, Stage, find, wait_until};

pub(crate) const WORLDS: [&str; 3] = ["amber", "basalt", "cinder"];
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// How long nodes that must not serve are given to do so: many times what an election takes.
const TEMPTATION: Duration = Duration::from_secs(2);

macro_rules! with_and_without_the_mark {
    ($($story:ident),* $(,)?) => {$(
        mod $story {
            use super::{Stage, WORLDS};

            #[test]
            fn with_the_mark() {
                super::$story(Stage::start("mischief", &WORLDS, &[]));
            }

            #[test]
            fn without_the_mark() {
                super::$story(Stage::start("mischief", &WORLDS, &["--no-mark"]));
            }
        }
    )*};
}

with_and_without_the_mark! {
    an_old_disk_and_a_node_that_was_down_wait_for_the_third,
    an_empty_disk_and_a_node_that_was_down_wait_for_the_third,
    each_disk_in_turn_is_wiped_under_load,
    all_three_are_killed_under_load,
    a_power_cut_on_all_three_tears_what_was_not_flushed,
}

fn an_old_disk_and_a_node_that_was_down_wait_for_the_third(mut stage: Stage) {
    let early = Crowd::gather(&stage).disperse();
    stage.kill(A).unwrap();
    let yesterday = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    stage.settle();

    only_b_remembers(&mut stage, |stage| stage.restore(A, &yesterday).unwrap());
    early.assert_kept(&stage);
}

fn an_empty_disk_and_a_node_that_was_down_wait_for_the_third(mut stage: Stage) {
    only_b_remembers(&mut stage, |stage| stage.wipe(A).unwrap());
}

/// As a container's image, or a snapshot of a file system that has the mark's folder, does.
#[test]
fn a_mark_that_is_put_back_with_its_folder_vouches_for_nothing() {
    for (place, is_same_file) in [("/dev/shm", false), (env!("CARGO_TARGET_TMPDIR"), true)] {
        let marks = TempDir::new_in(place).unwrap();
        let flag = format!("--mark-dir={}", marks.path().display());
        let mut stage = Stage::start("mischief", &WORLDS, &[&flag]);
        stage.kill(A).unwrap();
        let mark = (marks.path()).join(stage.mark(A).unwrap().file_name().unwrap());
        let (data, marked) = (stage.back_up(A).unwrap(), fs::read(&mark).unwrap());
        stage.restart(A).unwrap();
        stage.settle();

        only_b_remembers(&mut stage, |stage| {
            stage.restore(A, &data).unwrap();
            if !is_same_file {
                fs::remove_file(&mark).unwrap();
            }
            fs::write(&mark, &marked).unwrap();
        });
    }
}

/// A and B acknowledge writes while C is down, and both stop. A forgets them, and returns with C.
pub(crate) fn only_b_remembers(stage: &mut Stage, make_a_forget: impl FnOnce(&Stage)) {
    stage.kill(C).unwrap();
    let acknowledged = Crowd::gather(stage).disperse();
    stage.kill_together(&[A, B]);
    make_a_forget(stage);

    stage.restart_all(&[A, C]);
    wait_until("A to say what it waits for", || {
        assert_refusals(stage, &[A, C]);
        (stage.log(A).unwrap()).contains("without node b, which is out of reach")
    });
    assert_no_service(stage, &[A, C]);

    stage.restart(B).unwrap();
    acknowledged.assert_kept(stage);

    // A and C now have it all, and need B no more.
    stage.kill(B).unwrap();
    acknowledged.assert_kept_by(stage, &[A, C]);
    Crowd::gather(stage).disperse();
    stage.restart(B).unwrap();
}

pub(crate) fn assert_no_service(stage: &Stage, nodes: &[usize]) {
    let started = Instant::now();
    while started.elapsed() < TEMPTATION {
        assert_refusals(stage, nodes);
    }
}

/// A copy that has kept its seat answers local reads while its world waits, and nothing else.
pub(crate) fn assert_only_local_reads(stage: &Stage, node: usize) {
    let started = Instant::now();
    while started.elapsed() < TEMPTATION {
        for world in WORLDS {
            let call = stage.call(node, world, "count_calls", &json!({}), None);
            for answer in [call, stage.sql(node, world, "SELECT * FROM tally")] {
                assert!([503, 504].contains(&answer.unwrap().status));
            }
        }
    }
}

fn assert_refusals(stage: &Stage, nodes: &[usize]) {
    for (&node, world) in nodes.iter().flat_map(|node| WORLDS.map(|it| (node, it))) {
        let local = format!("worlds/{world}/sql?freshness=local");
        let query = "SELECT * FROM tally";
        for response in [
            stage.sql(node, world, query),
            stage.http(node, "POST", &local, &stage.token, query.as_bytes()),
            stage.call(node, world, "count_calls", &json!({}), None),
        ] {
            let response = response.unwrap();
            assert!([503, 504].contains(&response.status), "{response:?}");
        }
    }
}

fn each_disk_in_turn_is_wiped_under_load(mut stage: Stage) {
    let crowd = Crowd::gather(&stage);
    for node in NODES {
        stage.kill(node).unwrap();
        stage.wipe(node).unwrap();
        crowd.make_progress();
        stage.restart(node).unwrap();
        stage.wait_to_serve(node);
    }
    crowd.disperse().assert_kept(&stage);
}

fn all_three_are_killed_under_load(mut stage: Stage) {
    let crowd = Crowd::gather(&stage);
    for _ in 0..2 {
        stage.kill_together(&NODES);
        stage.restart_all(&NODES);
        crowd.make_progress();
    }
    crowd.disperse().assert_kept(&stage);
}

fn a_power_cut_on_all_three_tears_what_was_not_flushed(mut stage: Stage) {
    let crowd = Crowd::gather(&stage);
    let tails = find("a write that is not flushed", || stall_a_write(&stage));
    stage.kill_together(&NODES);
    for (node, (path, flushed)) in tails.into_iter().enumerate() {
        edit(&path, |bytes| bytes.truncate(flushed.midpoint(bytes.len())));
        stage.erase_mark(node).unwrap();
    }

    stage.restart_all(&NODES);
    crowd.make_progress();
    crowd.disperse().assert_kept(&stage);
}

/// Stalls every disk. If a log then grows, returns each log's newest file and a length past which
/// nothing in it has been flushed.
fn stall_a_write(stage: &Stage) -> Option<[(PathBuf, usize); 3]> {
    let paths = NODES.map(|node| files(stage.data(node), "log-").pop().unwrap());
    let tails = NODES.map(|node| {
        stage.stall(node).unwrap();
        (paths[node].clone(), length(&paths[node]))
    });
    let growth = || {
        tails
            .iter()
            .find(|(path, before)| length(path) > *before)
            .map(drop)
    };
    if wait_for("a write", Duration::from_millis(200), growth).is_err() {
        NODES.iter().for_each(|&node| stage.unstall(node).unwrap());
        return None;
    }
    Some(tails)
}
