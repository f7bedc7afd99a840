//! Equal disks that fill together with one world's data. They are real file systems, in a mount namespace.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;
use std::{env, io, thread};

use rand::distr::{Alphanumeric, SampleString};
use reprise_harness::Response;
use serde_json::json;

use crate::rig::files::{files, proven_snapshots};
use crate::rig::{Crowd, NODES, Stage, assert_says, find, output, run, wait_until};

const IN_NAMESPACE: &str = "TEST_IS_IN_NAMESPACE";

/// Runs this test again where it may mount, unless it is there already. Returns whether it has.
fn has_run_in_namespace() -> bool {
    if env::var_os(IN_NAMESPACE).is_some() {
        return false;
    }
    let mut test = Command::new("unshare");
    test.args(["--map-root-user", "--mount"])
        .arg(env::current_exe().unwrap());
    test.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
    let printed = output(test.env(IN_NAMESPACE, "")).unwrap_or_else(|it| panic!("{it}"));
    assert_says(printed, "1 passed");
    true
}

fn move_to_small_disks(stage: &mut Stage) {
    let nodes = Vec::from_iter(0..stage.urls.len());
    stage.kill_together(&nodes);
    for &node in &nodes {
        let files = stage.back_up(node).unwrap();
        run(Command::new("mount")
            .args(["-t", "tmpfs", "-o", "size=280m", "disk"])
            .arg(stage.data(node)));
        run(Command::new("cp")
            .arg("-R")
            .arg(files.path().join("."))
            .arg(stage.data(node)));
    }
    stage.restart_all(&nodes);
}

fn unmount(mut stage: Stage) {
    let nodes = Vec::from_iter(0..stage.urls.len());
    stage.kill_together(&nodes);
    nodes
        .iter()
        .for_each(|&node| run(Command::new("umount").arg("--lazy").arg(stage.data(node))));
}

/// Adds about a megabyte of rows that hardly compress.
fn grow(stage: &Stage, world: &str, step: u32) -> Response {
    let row = |it: u32| {
        let player = Alphanumeric.sample_string(&mut rand::rng(), 500);
        json!({"player": player, "level": 0, "points": 0, "ticket": step * 2000 + it}).to_string()
    };
    let (path, rows) = (
        format!("worlds/{world}/import/score"),
        String::from_iter((0..2000).map(row)),
    );
    stage.insist(NODES, |node| {
        stage.http(node, "POST", &path, &stage.token, rows.as_bytes())
    })
}

#[test]
fn growth_stops_before_the_disks_are_full_and_play_reads_and_deletes_go_on() {
    if has_run_in_namespace() {
        return;
    }
    let mut stage = Stage::start("mischief", &["game", "junk"], &[]);
    move_to_small_disks(&mut stage);
    let crowd = Crowd::gather_at(&stage, &["game"], &NODES);

    let mut steps = 0..;
    let refusal = find("a refusal", || {
        Some(grow(&stage, "junk", steps.next()?)).filter(|it| it.status != 200)
    });
    assert_says(refusal.body, "nearly full");
    assert!(steps.start > 2, "the disks were full from the start");

    crowd.make_progress();
    for node in NODES {
        let rows = stage.rows_from([node], "junk", "SELECT COUNT(*) AS count FROM score");
        assert_eq!(rows, json!([{"count": (steps.start - 1) * 2000}]));
    }
    stage.order("world delete junk --yes");
    stage.worlds.pop();
    wait_until("room again", || grow(&stage, "game", 0).status == 200);
    crowd.disperse().assert_kept(&stage);

    unmount(stage);
}

#[test]
fn rows_that_a_reducer_makes_have_room_kept_for_them_before_they_are_saved() {
    if has_run_in_namespace() {
        return;
    }
    // A reducer in Rust makes as many rows before its work calls for a snapshot.
    let mut stage = Stage::start(
        "mischief/terrain",
        &["terrain"],
        &["--snapshot-replay-ms=600000"],
    );
    move_to_small_disks(&mut stage);

    let refusal = (0..14_000).find_map(|id| {
        Some(stage.attempt("shape", json!({ "id": id }))).filter(|it| it.status != 200)
    });

    assert_says(
        refusal.expect("the world has outgrown its disks").body,
        "nearly full",
    );
    let used = stage.copy(0, "terrain")["used_bytes"].as_u64().unwrap();
    assert!(used < (280 - 192) << 20, "it has {used} bytes");
    stage.run("erase", json!({"id": 0}));
    unmount(stage);
}

#[test]
fn a_world_grows_on_beside_one_disk_that_another_program_has_filled() {
    if has_run_in_namespace() {
        return;
    }
    let mut stage = Stage::start("mischief", &["game"], &[]);
    stage.kill(2).unwrap();
    run(Command::new("mount")
        .args(["-t", "tmpfs", "-o", "size=16m", "disk"])
        .arg(stage.data(2)));
    stage.restart(2).unwrap();
    stage.wait_until_ready(2);

    let (mut steps, mut grown) = (0.., 0);
    wait_until("the world to grow well beyond the least cap", || {
        let step = steps.next().unwrap();
        let ballast = stage.data(2).join(format!("ballast-{step}"));
        std::fs::write(ballast, vec![0; 16 << 20]).unwrap_err();
        grown += usize::from(grow(&stage, "game", step).status == 200);
        grown == 4
    });

    stage.kill_together(&NODES);
    run(Command::new("umount").arg("--lazy").arg(stage.data(2)));
}

#[test]
fn rows_that_compress_have_room_kept_for_the_day_when_they_do_not() {
    if has_run_in_namespace() {
        return;
    }
    let mut stage = Stage::start(
        "mischief/terrain",
        &["terrain"],
        &["--snapshot-log-bytes=50000"],
    );
    move_to_small_disks(&mut stage);

    // A cap that a snapshot would lift is not the last.
    let (mut chunks, mut idle_snapshots) = (0, 0);
    while idle_snapshots < 6 {
        idle_snapshots += 1;
        while stage.attempt("lay_out", json!({"first": chunks})).status == 200 {
            (chunks, idle_snapshots) = (chunks + 10, 0);
        }
        let saved = |node| proven_snapshots(stage.data(node));
        let before = NODES.map(saved);
        wait_until("a snapshot on each node", || {
            stage.run("chat", json!({"text": "x".repeat(2000)}));
            let is_saved = |&node: &usize| saved(node).iter().any(|it| !before[node].contains(it));
            NODES.iter().all(is_saved)
        });
    }

    // No cap refuses `shape` for a chunk that is there, and each such snapshot is written beside the last.
    let used = stage.copy(0, "terrain")["used_bytes"].as_u64().unwrap();
    assert!((20 << 20..50 << 20).contains(&used), "it has {used} bytes");
    stage.run("shape", json!({"id": 0}));
    unmount(stage);
}

/// As another program does, which goes on to take whatever is freed.
fn fill(disks: &[PathBuf]) {
    for disk in disks {
        let filler = File::options()
            .create(true)
            .append(true)
            .open(disk.join("filler"));
        _ = io::copy(&mut io::repeat(1), &mut filler.unwrap());
    }
}

/// `junk` has a snapshot, and calls to `game` are refused.
fn stage_with_full_disks() -> (Stage, [PathBuf; 3]) {
    let mut stage = Stage::start("mischief", &["game", "junk", "trifle"], &[]);
    move_to_small_disks(&mut stage);
    let disks = NODES.map(|node| stage.data(node).to_owned());
    let mut steps = 0..;
    wait_until("a large snapshot on each disk", || {
        grow(&stage, "junk", steps.next().unwrap());
        let size = |it: &PathBuf| it.metadata().map_or(0, |it| it.len());
        let saved = |disk| files(disk, "snapshot-").iter().map(size).sum::<u64>();
        disks.iter().all(|it| saved(it) > 3 << 20)
    });
    // One that is still being written would fail, and leave its room to the filler.
    let has_saved = |node| {
        stage.log(node).unwrap().lines().any(|line| {
            let said = line.split_once(r#" bytes event="saved" world="junk""#);
            let bytes = said.and_then(|it| it.0.rsplit(' ').next()?.parse::<u64>().ok());
            bytes > Some(3 << 20)
        })
    };
    wait_until("those to be finished", || NODES.into_iter().all(has_saved));
    let text = "x".repeat(100_000);
    wait_until("the disks to be full", || {
        fill(&disks);
        let answer = stage.call(0, "game", "mutter", &json!({ "text": text }), None);
        answer.is_ok_and(|it| it.body["error"]["code"] == "disk_full")
    });
    (stage, disks)
}

fn delete_junk_and_play_on(stage: Stage) {
    stage.order("world delete junk --yes");
    wait_until("calls to run again", || {
        let answer = stage.call(0, "game", "mutter", &json!({"text": "hi"}), None);
        answer.is_ok_and(|it| it.status == 200)
    });
    unmount(stage);
}

#[test]
fn a_world_can_be_deleted_from_disks_that_are_full() {
    if has_run_in_namespace() {
        return;
    }
    let (stage, disks) = stage_with_full_disks();

    thread::scope(|scope| {
        let deletion = scope.spawn(|| stage.order("world delete trifle --yes --force"));
        wait_until("a deletion that frees nothing", || {
            fill(&disks);
            deletion.is_finished()
        });
    });

    delete_junk_and_play_on(stage);
}

#[test]
fn so_it_can_after_the_nodes_have_been_restarted_on_them() {
    if has_run_in_namespace() {
        return;
    }
    let (mut stage, disks) = stage_with_full_disks();
    stage.kill_together(&NODES);
    fill(&disks);
    stage.restart_all(&NODES);

    delete_junk_and_play_on(stage);
}

#[test]
fn a_world_that_plays_on_elsewhere_does_not_spend_the_room_for_a_deletion() {
    if has_run_in_namespace() {
        return;
    }
    let mut stage = Stage::of_size(
        4,
        "mischief",
        &["junk", "one", "two", "three"],
        &["--", "--repair-grace-ms=600000"],
    );
    move_to_small_disks(&mut stage);
    let junks = stage.voters("junk");
    let game =
        *(stage.worlds.iter().find(|it| stage.voters(it) != junks)).expect("worlds are spread");
    let games = stage.voters(game);
    let of_junk = |is_shared| {
        *junks
            .iter()
            .find(|it| games.contains(it) == is_shared)
            .unwrap()
    };
    let disks = [true, false].map(|it| stage.data(of_junk(it)).to_owned());
    let elsewhere = *games.iter().find(|it| !junks.contains(it)).unwrap();
    let ballast = |disk: &PathBuf| disk.join("ballast").metadata().map_or(0, |it| it.len());
    wait_until("the ballast", || {
        disks.iter().all(|it| ballast(it) > 8 << 20)
    });

    let text = json!({"text": "x".repeat(100_000)});
    let play = || {
        fill(&disks);
        let mutter = |node| stage.call(node, game, "mutter", &text, None);
        stage.insist([elsewhere], mutter).success().unwrap();
    };
    (0..150).for_each(|_| play());

    let before = ballast(&disks[0]);
    stage.order("world delete junk --yes");

    wait_until("the shared disk to log it", || ballast(&disks[0]) < before);
    (0..50).for_each(|_| play());
    assert!(ballast(&disks[0]) > 2 << 20, "the ballast has been spent");
    unmount(stage);
}
