//! `reprise recover --accept-loss` does no harm: it asks every node first, nothing of the history that it
//! gives up comes back, and nothing is erased.

use std::fs;
use std::path::{Path, PathBuf};

use reprise_builder::bundled_module;
use serde_json::json;
use tempfile::TempDir;

use crate::rig::files::{edit, files};
use crate::rig::{Crowd, NODES, Newcomer, Stage, assert_says, find, output, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const WORLD: &str = "amber";
const NO_REPAIRS: u32 = 3_600_000;

#[track_caller]
fn wait_for_log(stage: &Stage, node: usize, words: &str) {
    wait_until(&format!("node {node} to say `{words}`"), || {
        stage.log(node).unwrap().contains(words)
    });
}

fn recover(stage: &Stage) -> Result<String, String> {
    output(stage.command().args(["recover", "--accept-loss"]))
}

#[track_caller]
fn revive(stage: &Stage, node: usize) {
    wait_until("the world to be revived", || {
        _ = recover(stage);
        (stage.status(node, WORLD)).is_ok_and(|it| it["serving"] == true)
    });
}

fn wipe_and_restart_founders(stage: &mut Stage) {
    [A, B].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);
    wait_for_log(stage, C, "reprise recover --accept-loss");
}

fn newest_proven(stage: &Stage, node: usize) -> Option<PathBuf> {
    let paths = files(stage.data(node), "snapshot-1-").into_iter();
    paths
        .filter(|it| it.to_string_lossy().ends_with(".proven.manifest"))
        .max()
}

/// Enough for the log to have been trimmed.
fn wait_for_snapshots(stage: &Stage, node: usize) {
    for _ in 0..3 {
        let before = newest_proven(stage, node);
        wait_until("a later snapshot", || newest_proven(stage, node) > before);
    }
}

/// What `reprise sql` reads of a world that was set aside, once its files have a folder of their own.
fn tallies_set_aside(stage: &Stage, data: &Path, world: u64) -> String {
    let folder = TempDir::new().unwrap();
    for path in files(data, &format!("aside-{world}-")) {
        let name = path.file_name().unwrap().to_str().unwrap();
        fs::copy(
            &path,
            folder.path().join(name.splitn(5, '-').last().unwrap()),
        )
        .unwrap();
    }
    let mut command = stage.command();
    command.args(["sql", "SELECT * FROM tally", "--world", &world.to_string()]);
    command.args(["--at=latest", "--unconfirmed", "--data"]);
    output(command.arg(folder.path())).unwrap()
}

/// Everything moves from a, b and c to d, e and f while c is off. Then a and b get new disks.
#[test]
fn stale_machines_do_not_go_on_while_the_nodes_that_replaced_them_are_away() {
    let mut stage = Stage::fleet(6, &[WORLD], &[], NO_REPAIRS);
    stage.order(&format!("node list --url {}", stage.urls[C]));
    stage.order(&format!("world create other --url {}", stage.urls[C]));
    stage.kill(C).unwrap();
    for name in ["c", "a", "b"] {
        stage.order(&format!("node drain {name}"));
    }
    let acknowledged = Crowd::gather_at(&stage, &[WORLD], &[3]).disperse();
    stage.kill_together(&[A, B, 3, 4, 5]);
    wipe_and_restart_founders(&mut stage);

    assert_says(recover(&stage).unwrap_err(), "no answer from d, e, f");
    let unsurveyed = stage.http(C, "POST", "accept-loss", &stage.token, &[]);
    assert_eq!(unsurveyed.unwrap().status, 400);

    stage.restart_all(&[3, 4, 5]);
    acknowledged.assert_kept_by(&stage, &[3, 4, 5]);
}

/// While c is off, a token is revoked, d joins, and a world is made. Then only c's directory is left.
#[test]
fn a_directory_that_goes_back_repeats_no_id_revives_no_token_and_erases_no_world() {
    let mut stage = Stage::fleet(3, &[WORLD], &[], NO_REPAIRS);
    let token = output(
        stage
            .command()
            .args(["token", "issue", "leaked", "--worlds=*"]),
    )
    .unwrap();
    let list_worlds = |stage: &Stage, node| {
        let ask = |node| stage.http(node, "GET", "worlds", token.trim(), &[]);
        stage.insist([node], ask).status
    };
    assert_eq!(list_worlds(&stage, C), 200);
    // A node's disk learns that an entry is committed along with a later one.
    stage.order(&format!("world create other --url {}", stage.urls[C]));
    stage.kill(C).unwrap();
    stage.order("token revoke leaked");

    let mut d = Newcomer::join(&stage, "d", &[]);
    let module = bundled_module("mischief").unwrap();
    let publish = |node| stage.http(node, "POST", "worlds/vault/publish", &stage.token, &module);
    stage.order("world create vault");
    stage.order("copy add d --world vault");
    stage.insist([A, B], publish).success().unwrap();
    let bump = |_| {
        d.api
            .call(0, "vault", "bump", &json!({"name": "gold"}), Some("once"))
    };
    stage.insist([0], bump).success().unwrap();
    let bump = |_| {
        d.api
            .call(0, "vault", "bump", &json!({"name": "iron"}), Some("twice"))
    };
    stage.insist([0], bump).success().unwrap();
    let vault = stage.listed("vault")["id"].as_u64().unwrap();
    let joined = stage.nodes()[3]["id"].clone();

    d.kill();
    stage.kill_together(&[A, B]);
    wipe_and_restart_founders(&mut stage);
    revive(&stage, C);

    assert_eq!(NODES.map(|node| list_worlds(&stage, node)), [401; 3]);
    stage.order("world create mine");
    assert_ne!(stage.listed("mine")["id"], vault);
    let _e = Newcomer::join(&stage, "e", &[]);
    assert_ne!(stage.nodes()[3]["id"], joined);

    d.restart();
    wait_until("d to find that it is not listed", || {
        d.log().contains("has been retired")
    });
    assert_says(d.log(), &format!("set aside in the files aside-{vault}-"));
    assert_says(
        tallies_set_aside(&stage, &d.folder.path().join("data"), vault),
        "gold",
    );
}

/// The same, but d has lost its log, and only its snapshots have the world's rows.
#[test]
fn the_last_snapshots_of_a_world_that_is_no_longer_listed_are_set_aside() {
    let mut stage = Stage::fleet(4, &[WORLD], &[], NO_REPAIRS);
    // A node's disk learns that an entry is committed along with a later one.
    stage.order(&format!("world create other --url {}", stage.urls[C]));
    stage.kill(C).unwrap();
    stage.order("world create vault");
    stage.order("copy add d --world vault");
    let module = bundled_module("mischief").unwrap();
    let publish = |node| stage.http(node, "POST", "worlds/vault/publish", &stage.token, &module);
    stage.insist([3], publish).success().unwrap();
    let vault = stage.listed("vault")["id"].as_u64().unwrap();
    let snapshots = |stage: &Stage| files(stage.data(3), &format!("snapshot-{vault}-"));
    let bump = |node| stage.call(node, "vault", "bump", &json!({"name": "gold"}), None);
    stage.insist([3], bump).success().unwrap();
    let crowd = Crowd::gather_at(&stage, &["vault"], &[3]);
    for _ in 0..2 {
        let newest = || {
            let proven = |it: &PathBuf| it.to_string_lossy().ends_with(".proven.manifest");
            snapshots(&stage).into_iter().rfind(proven)
        };
        let before = newest();
        wait_until("a later snapshot", || newest() > before);
    }
    crowd.disperse();

    stage.kill_together(&[A, B, 3]);
    // A snapshot of the directory, if d has taken one, would keep the world listed.
    for path in ["log-", "snapshot-0-"]
        .map(|it| files(stage.data(3), it))
        .concat()
    {
        fs::remove_file(path).unwrap();
    }
    stage.restart(3).unwrap();
    wipe_and_restart_founders(&mut stage);
    wait_until("d to give its copy up", || {
        _ = recover(&stage);
        snapshots(&stage).is_empty()
    });

    let kept = files(stage.data(3), &format!("aside-{vault}-"));
    assert!(!kept.is_empty(), "they have been erased");
    assert_says(tallies_set_aside(&stage, stage.data(3), vault), "gold");
}

/// b loses its log and keeps its snapshots, and starts after the world has gone on from c's log.
#[test]
fn a_snapshot_of_the_history_that_was_given_up_is_set_aside_and_not_loaded() {
    let mut stage = Stage::fleet(3, &[WORLD], &[], NO_REPAIRS);
    let early = Crowd::gather(&stage).disperse();
    stage.settle();
    stage.kill(C).unwrap();
    stage.run("bump", json!({"name": "gold"}));
    let crowd = Crowd::gather(&stage);
    wait_for_snapshots(&stage, B);
    crowd.disperse();
    stage.kill_together(&[A, B]);
    stage.wipe(A).unwrap();
    files(stage.data(B), "log-")
        .iter()
        .for_each(|it| fs::remove_file(it).unwrap());

    stage.restart_all(&[A, C]);
    stage.order("node lost b");
    revive(&stage, C);
    stage.restart(B).unwrap();

    let gold = stage.rows_from([B], WORLD, "SELECT * FROM tally WHERE name = 'gold'");
    assert_eq!(gold, json!([]));
    early.assert_kept(&stage);
    assert_says(stage.log(B).unwrap(), "set aside in the files aside-1-");
    assert_says(tallies_set_aside(&stage, stage.data(B), 1), "gold");
}

/// The others need a proven snapshot, and proving one takes a commit that they must take part in.
#[test]
fn a_survivor_whose_snapshot_is_damaged_lends_its_own_state() {
    let arguments = ["--snapshot-log-bytes=20000", "--snapshot-scrub-ms=200"];
    let mut stage = Stage::start("mischief", &[WORLD], &arguments);
    let crowd = Crowd::gather(&stage);
    wait_for_snapshots(&stage, C);
    let acknowledged = crowd.disperse();
    stage.settle();
    stage.run("bump", json!({"name": "last"}));
    stage.settle();
    stage.kill_together(&[A, B]);
    wait_until("c to have no proven snapshot", || {
        // A snapshot that was under way may yet be proven.
        _ = newest_proven(&stage, C).map(|path| fs::write(path, "damage"));
        stage.log(C).unwrap().contains("snapshot failed")
    });
    [A, B].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&[A, B]);

    revive(&stage, C);
    acknowledged.assert_kept(&stage);
}

/// c is behind, a loses its disk, and damage takes entries that only a and b had: those that bump `damaged`.
fn go_on_after_damage(names: &[&str], damaged: &[&str]) -> Stage {
    let mut stage = Stage::start("mischief", &[WORLD], &[]);
    stage.kill(C).unwrap();
    // b has flushed each before the next is made, since c is off.
    for name in names {
        stage.run("bump", json!({"name": name}));
    }
    Crowd::gather(&stage).disperse();
    stage.kill_together(&[A, B]);
    stage.wipe(A).unwrap();
    for path in files(stage.data(B), "log-") {
        edit(&path, |bytes| {
            for name in damaged {
                place_of(name, bytes)
                    .into_iter()
                    .for_each(|it| bytes[it] ^= 1);
            }
        });
    }
    stage.restart_all(&NODES);

    revive(&stage, C);
    stage.settle();
    assert_eq!(
        stage.rows("SELECT name FROM tally WHERE name <> 'init'"),
        json!([{"name": names[0]}])
    );
    assert_says(stage.log(B).unwrap(), "set aside in the files aside-1-");
    stage
}

fn place_of(name: &str, bytes: &[u8]) -> Option<usize> {
    (bytes.windows(name.len())).position(|it| it == name.as_bytes())
}

#[test]
fn a_world_whose_best_log_has_a_hole_goes_on_from_before_it() {
    go_on_after_damage(&["before", "damaged", "after"], &["damaged"]);
}

#[test]
fn entries_between_two_holes_are_set_aside_too() {
    let names = [
        "before",
        "damaged",
        "next",
        "amid-holes",
        "damaged-too",
        "after",
    ];
    let stage = go_on_after_damage(&names, &["damaged", "damaged-too"]);

    let mut kept = files(stage.data(B), "aside-1-").into_iter();
    assert!(kept.any(|it| place_of("amid-holes", &fs::read(it).unwrap()).is_some()));
}

#[test]
fn disks_that_are_brought_back_make_it_needless() {
    let mut stage = Stage::start("mischief", &[WORLD], &[]);
    let acknowledged = Crowd::gather(&stage).disperse();
    stage.kill_together(&NODES);
    let volumes = [A, B].map(|node| stage.back_up(node).unwrap());
    stage.erase_mark(A).unwrap();
    wipe_and_restart_founders(&mut stage);

    stage.kill_together(&[A, B]);
    for node in [A, B] {
        stage.restore(node, &volumes[node]).unwrap();
        stage.restart(node).unwrap();
    }

    stage.settle();
    acknowledged.assert_kept(&stage);
}

#[test]
fn a_cluster_of_one_node_goes_on_from_an_old_disk() {
    let mut stage = Stage::of_size(1, "mischief", &[WORLD], &[]);
    stage.run("bump", json!({"name": "early"}));
    stage.kill(A).unwrap();
    let yesterday = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    stage.run("bump", json!({"name": "late"}));
    stage.kill(A).unwrap();
    stage.restore(A, &yesterday).unwrap();
    stage.restart(A).unwrap();

    wait_until("the world to be revived", || {
        _ = output(stage.command().args(crate::seats::ACCEPT_LOSS_ALONE));
        (stage.status(A, WORLD)).is_ok_and(|it| it["serving"] == true)
    });
    assert_eq!(
        stage.rows("SELECT name FROM tally WHERE name <> 'init'"),
        json!([{"name": "early"}])
    );
}

#[test]
fn recover_says_what_a_world_lacks_and_its_advice_works() {
    let mut stage = Stage::fleet(3, &[WORLD], &[], NO_REPAIRS);
    let acknowledged = Crowd::gather(&stage).disperse();
    stage.settle();
    stage.kill_together(&[A, B]);
    [A, B].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&[A, B]);
    let only = |world| {
        output(
            stage
                .command()
                .args(["recover", "--accept-loss", "--only", world]),
        )
    };

    wait_until("the advice", || {
        only(WORLD).unwrap_err().contains("--only '(directory)'")
    });
    wait_until("the directory to go on", || only("(directory)").is_ok());
    assert_eq!(stage.copy(C, WORLD)["serving"], false);
    wait_until("the world to go on", || only(WORLD).is_ok());
    acknowledged.assert_kept(&stage);
}

fn lose(stage: &mut Stage, nodes: &[usize]) {
    stage.kill_together(nodes);
    let urls = Vec::from_iter(stage.running().map(|it| stage.urls[it].clone())).join(",");
    for &node in nodes {
        let name = char::from(b'a' + node as u8).to_string();
        let mut command = stage.command();
        command.args(["node", "lost", &name, "--url", &urls]);
        wait_until("a node to be lost", || output(&mut command).is_ok());
    }
}

#[test]
fn a_world_that_has_one_copy_left_is_given_a_second() {
    let mut stage = Stage::fleet(6, &[WORLD], &[], NO_REPAIRS);
    let voters = find("the world to leave the founders", || {
        Some(stage.voters(WORLD)).filter(|it| it[1] > C)
    });
    let acknowledged = Crowd::gather_at(&stage, &[WORLD], &voters[..1]).disperse();
    acknowledged.assert_kept_by(&stage, &voters[..1]);
    lose(&mut stage, &voters[1..]);

    revive(&stage, voters[0]);
    acknowledged.assert_kept_by(&stage, &voters[..1]);
}

#[test]
fn a_directory_that_has_only_learners_left_goes_on_from_them() {
    let mut stage = Stage::fleet(6, &[WORLD], &[], NO_REPAIRS);
    let nodes = stage.nodes();
    let (voters, learners): (Vec<_>, Vec<_>) =
        (0..6).partition(|&it| nodes[it]["directory"] == true);
    for &node in &learners {
        stage.order(&format!("world create w{node} --url {}", stage.urls[node]));
    }
    lose(&mut stage, &voters);

    let mut command = stage.command();
    command.args(["recover", "--accept-loss", "--only=(directory)", "--url"]);
    command.arg(&stage.urls[learners[0]]);
    wait_until("the directory to go on", || output(&mut command).is_ok());
    assert_eq!(stage.listed_worlds().len(), 4);
}

#[test]
fn a_name_is_the_node_that_has_it_now_and_a_retired_node_goes_by_its_id() {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    stage.order("node drain c");
    stage.order("node retire c");
    wait_until("c to exit", || stage.has_died(C).unwrap());
    let _namesake = Newcomer::join(&stage, "c", &[]);

    assert_says(
        output(stage.command().args(["node", "lost", "c"])).unwrap_err(),
        "is running",
    );
    stage.order("node lost 3");
}

#[test]
fn a_number_that_is_no_nodes_name_does_not_condemn_the_listed_node_that_has_that_id() {
    let mut stage = Stage::with("mischief");
    stage.kill(C).unwrap();

    let refusal = output(stage.command().args(["node", "lost", "3"])).unwrap_err();

    assert_says(refusal, "no node named `3`");
    stage.restart(C).unwrap();
    stage.wait_to_serve(C);
}

#[test]
fn a_loss_is_accepted_though_an_emptied_founder_has_a_new_address() {
    let mut stage = Stage::fleet(3, &[WORLD], &[], NO_REPAIRS);
    let reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.kill(C).unwrap();
    stage.order(&format!("copy add d --world {WORLD}"));
    wait_until("node d to have more of the directory than c", || {
        reader
            .api
            .status(0, WORLD)
            .is_ok_and(|it| it["serving"] == true)
    });
    stage.kill_together(&[A, B]);
    [A, B].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&[B, C]);
    let address = reprise_harness::free_address().unwrap();
    stage
        .restart_with(A, &[&format!("--peer={address}")])
        .unwrap();

    revive(&stage, C);
}
