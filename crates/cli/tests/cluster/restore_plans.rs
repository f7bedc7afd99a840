//! A restore of several worlds gives each just what was asked for, from the right life, or fails.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::outside::{crates, set_secret, ship, trading_pair, wait_for_outbox};
use crate::restore_sequels::life_in;
use crate::rig::files::files;
use crate::rig::{NODES, Stage, assert_says, output, wait_until};

pub(crate) fn now() -> String {
    humantime::format_rfc3339_micros(SystemTime::now()).to_string()
}

pub(crate) fn attempt(stage: &Stage, words: &str) -> Result<String, String> {
    output(stage.command().args(words.split(' ')))
}

/// Runs a restore dry. It is given no cluster, since a live world would vouch for itself.
pub(crate) fn drill(words: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    output(command.args(words.split(' ')).arg("--dry-run"))
}

pub(crate) fn wait_for_archives(stage: &mut Stage) {
    for _ in 0..stage.worlds.len() {
        stage.wait_for_archive();
        stage.worlds.rotate_left(1);
    }
}

pub(crate) fn publish(stage: &Stage, module: &str, world: &str) {
    let file = tempfile::Builder::new().suffix(".wasm").tempfile().unwrap();
    fs::write(&file, reprise_builder::bundled_module(module).unwrap()).unwrap();
    stage.order(&format!(
        "publish {} --world {world}",
        file.path().display()
    ));
}

pub(crate) fn flag(archive: &TempDir) -> String {
    format!("--archive={}", archive.path().display())
}

/// Gives another archive one world's files as they are now.
pub(crate) fn copy_world(world: &str, from: &Path, to: &Path) {
    let mut copy = Command::new("cp");
    copy.arg("-r").arg(from.join(world)).arg(to);
    wait_until("a copy of the archive", || output(&mut copy).is_ok());
}

fn stock_nothing(stage: &Stage) -> Json {
    stage.attempt("stock", json!({"first": 0, "count": 0})).body["position"].take()
}

fn delete_both(stage: &Stage) {
    stage.order("world delete west --yes");
    stage.order("world delete east --yes");
}

/// An archive in which one world ends just before the first message between them, and the other after its outcome.
fn cut_at_the_first_message(behind: &str, ahead: &str) -> TempDir {
    let (mut old, folder, _) = trading_pair();
    let cut = archive_so_far(&old, &folder);
    ship(&old, "east");
    wait_for_outbox(&old);
    stock_nothing(&old);
    wait_for_archives(&mut old);
    for world in [ahead, ".directory"] {
        copy_world(world, folder.path(), cut.path());
    }
    assert!(cut.path().join(behind).exists());
    cut
}

/// Waits until the archive can restore every world to this moment.
pub(crate) fn wait_for_whole_archive(folder: &TempDir) {
    let until_now = format!("restore --all --at {} {}", now(), flag(folder));
    wait_until("the archive to have everything", || {
        drill(&until_now).is_ok()
    });
}

/// A copy of the archive as it is now, with no heartbeats.
pub(crate) fn archive_so_far(stage: &Stage, folder: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    wait_for_whole_archive(folder);
    for world in stage.worlds.iter().chain(&[".directory"]) {
        copy_world(world, folder.path(), copy.path());
    }
    copy
}

pub(crate) fn assert_each_crate_is_in_one_place(stage: &Stage) {
    stage.order("outbox release --world west");
    wait_for_outbox(stage);
    let all = [crates(stage, "east"), crates(stage, "west")].concat();
    assert_eq!(all, [1, 2, 3, 4, 5, 6]);
}

#[test]
fn the_first_message_between_two_worlds_is_neither_lost_nor_doubled() {
    for (behind, ahead) in [("east", "west"), ("west", "east")] {
        let cut = cut_at_the_first_message(behind, ahead);
        let new = Stage::start("caravan", &[], &[]);
        let refusal = drill(&format!(
            "restore --world west --with east --max-rollback=0s {}",
            flag(&cut)
        ));
        if ahead == "west" {
            assert_says(refusal.unwrap_err(), "`west`: it would lose");
        }

        let answer = new.order(&format!("restore --all {}", flag(&cut)));

        assert_each_crate_is_in_one_place(&new);
        for state in answer["states"].as_array().unwrap() {
            assert_eq!(state["rolled_back_from"].is_u64(), state["world"] == ahead);
        }
    }
}

/// A pair whose nodes are dead, an archive from before their one message, and a time after that.
fn lost_after_an_unarchived_message() -> (Stage, TempDir, String) {
    let (mut old, folder, _) = trading_pair();
    let stale = TempDir::new().unwrap();
    wait_for_archives(&mut old);
    copy_world(".", folder.path(), stale.path());
    ship(&old, "east");
    wait_for_outbox(&old);
    let time = now();
    old.settle();
    old.kill_together(&NODES);
    (old, stale, time)
}

#[test]
fn worlds_are_restored_together_from_a_folder_although_an_archive_is_named() {
    let (old, stale, _) = lost_after_an_unarchived_message();
    let new = Stage::start("caravan", &[], &[]);

    let (archive, data) = (flag(&stale), old.data(0).display());
    new.order(&format!(
        "restore --world west --with east {archive} --data {data} --unconfirmed"
    ));

    assert_eq!(crates(&new, "east"), [1]);
}

#[test]
fn worlds_are_restored_together_again_to_a_time_before_their_last_restore() {
    let (stage, _folder, archive) = trading_pair();
    let time = now();
    ship(&stage, "east");
    wait_for_outbox(&stage);
    delete_both(&stage);
    stage.order(&format!("restore --world west --with east {archive}"));
    delete_both(&stage);

    let again = format!("restore --world west --with east --at {time} {archive}");
    stage.order(&again);

    assert_eq!(crates(&stage, "west"), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn another_clusters_namesake_is_not_taken_for_the_world() {
    let (live, folder, archive) = trading_pair();
    wait_for_whole_archive(&folder);
    let cluster = life_in(&folder, &live, "west")
        .birth()
        .unwrap()
        .unwrap()
        .cluster
        .to_string();
    drop(live);
    let other = Stage::start(
        "caravan",
        &["west"],
        &[&archive, "--archive-interval=100ms"],
    );
    other.wait_for_archive();
    let archived = |node| other.http(node, "POST", "restores/archived", &other.token, b"");
    other.insist(NODES, archived).success().unwrap();
    drop(other);
    let new = Stage::start("caravan", &[], &[]);

    let choices = attempt(&new, &format!("restore --all {archive}")).unwrap_err();
    assert_says(&choices, &cluster);
    let refusal = attempt(
        &new,
        &format!("export cargo --world west --at latest {archive}"),
    );
    assert_says(refusal.unwrap_err(), "are of two clusters");

    new.order(&format!("restore --all --cluster {cluster} {archive}"));
    assert_eq!(crates(&new, "west").len(), 6);
}

#[test]
fn a_copy_in_another_cluster_does_not_succeed_a_world_that_stays_live_and_idle() {
    let (mut live, folder, archive) = trading_pair();
    wait_for_archives(&mut live);
    let life = live.copy(0, "west")["archive"]["life"].take();
    let mut trial = Stage::start("caravan", &[], &[&archive, "--archive-interval=100ms"]);
    trial.order(&format!("restore --world west {archive}"));
    trial.worlds.push("west");
    trial.wait_for_archive();
    let new_life = trial.copy(0, "west")["archive"]["life"].take();
    let birth = format!("west/{}/access/birth", new_life.as_str().unwrap());
    wait_until("the copy's birth", || folder.path().join(&birth).exists());
    let life = life.as_str().unwrap();
    let drill = format!(
        "restore --world west --life {life} --dry-run --at {} {archive}",
        now()
    );
    wait_until("the nodes to vouch for the idle world", || {
        attempt(&trial, &drill).is_ok()
    });
    drop(live);

    let refusal = attempt(
        &trial,
        &format!("restore --world west --with east --dry-run {archive}"),
    );

    assert_says(refusal.unwrap_err(), "are of two clusters");
}

#[test]
fn a_drill_notices_the_loss_of_a_last_file_that_no_heartbeat_covers() {
    let (stage, folder, archive) = trading_pair();
    let stale = TempDir::new().unwrap();
    stage.order("world delete east --yes");
    stage.wait_for_archive();
    copy_world("west", folder.path(), stale.path());

    let life = files(&folder.path().join("east"), "").remove(0);
    fs::rename(life.join("log"), life.join("lost")).unwrap();
    let drill = attempt(&stage, &format!("restore --world east --dry-run {archive}"));
    assert_says(drill.unwrap_err(), "was deleted at entry");

    wait_until("the drill to fail", || {
        stock_nothing(&stage);
        copy_world(".ends", folder.path(), stale.path());
        let drill = attempt(
            &stage,
            &format!("restore --world west --dry-run {}", flag(&stale)),
        );
        drill.is_err_and(|it| it.contains("a node has seen it reach"))
    });
}

#[test]
fn a_restore_to_the_time_that_is_printed_for_a_write_has_that_write() {
    let (stage, _folder, archive) = trading_pair();
    let position = stock_nothing(&stage);
    stage.wait_for_archive();
    let listed = stage.order(&format!("backups --world west {archive}"));
    let time = listed["backups"][0]["to"].as_str().unwrap();

    let drill = stage.order(&format!(
        "restore --world west --dry-run --at {time} {archive}"
    ));

    assert!(drill["position"].as_u64() >= position.as_u64());
}

#[test]
#[cfg(debug_assertions)]
fn wrong_clocks_do_not_make_an_old_life_the_latest() {
    use crate::clocks::{allow_skew, skew_in_an_outage};

    let (_folder, operator, mut stage) = crate::backups::with_folder("mischief");
    allow_skew(&mut stage);
    let begin = |stage: &mut Stage, seconds, text| {
        stage.order("world delete mischief --yes");
        skew_in_an_outage(stage, seconds);
        publish(stage, "mischief", "mischief");
        stage.run("write", json!({"text": text}));
        stage.wait_for_archive();
    };
    begin(&mut stage, 3600, "abandoned");
    begin(&mut stage, 0, "played");

    let latest = operator.gets(&["sql", "SELECT text FROM note", "--at=latest"]);
    assert_eq!(latest["rows"], json!([{"text": "played"}]));
}

#[test]
#[cfg(debug_assertions)]
fn an_age_is_not_counted_on_a_clock_that_was_ahead() {
    use crate::clocks::{allow_skew, skew_in_an_outage};

    let (_folder, operator, mut stage) = crate::backups::with_folder("mischief");
    allow_skew(&mut stage);
    skew_in_an_outage(&mut stage, 3600);
    publish(&stage, "mischief", "ahead");
    stage.worlds = vec!["ahead"];
    stage.wait_for_archive();

    let refusal = operator.reads(&["restore", "--world=ahead", "--dry-run", "--at=0s ago"]);

    assert_says(refusal.unwrap_err(), "s ahead");
}

#[test]
fn a_world_that_is_restored_under_another_name_gives_up_nothing_that_waited() {
    let (shop, folder) = (
        reprise_harness::Shop::open().unwrap(),
        TempDir::new().unwrap(),
    );
    let flags = [flag(&folder), format!("--allow-http={}", shop.url)];
    let mut stage = Stage::start("caravan", &["old"], &[&flags[0], &flags[1]]);
    set_secret(&stage, "shop", "hush");
    stage.run("stock", json!({"first": 1, "count": 1}));
    stage.order("outbox hold --world old");
    ship(&stage, "old");
    stage.run("buy", json!({"url": format!("{}/buy", shop.url)}));
    stage.order("world delete old --yes");

    let restored = stage.order(&format!("restore --world old --as west {}", flags[0]));
    stage.worlds = vec!["west"];
    stage.order("outbox release --world west");
    wait_until("the message", || {
        stage.order("outbox show --world west")["outbox"]["waiting"] != 2
    });
    set_secret(&stage, "shop", "hush");

    assert_eq!(wait_for_outbox(&stage)["outbox"]["unknown"], 0);
    assert_eq!((crates(&stage, "west"), shop.orders().len()), (vec![1], 1));
    assert_eq!(restored["secrets"], json!(["shop"]));
}

#[test]
fn a_publish_does_not_pass_for_the_rest_of_a_restore() {
    let (mut old, _folder, archive) = trading_pair();
    wait_for_archives(&mut old);
    drop(old);
    let new = Stage::start("caravan", &[], &[]);
    let module = reprise_builder::bundled_module("caravan").unwrap();
    let step = reprise_types::wire::encode(&reprise_types::input::Restoration::Begin {
        module: module.clone().into(),
        metering: reprise_sandbox::METERING_VERSION,
        ceiling_us: 10_000,
    });
    new.order("world create west");
    let begin = |node| new.http(node, "POST", "worlds/west/restore", &new.token, &step);
    new.insist(NODES, begin).success().unwrap();

    let over_it = |node| new.http(node, "POST", "worlds/west/publish", &new.token, &module);
    assert_says(new.insist(NODES, over_it).body, "half restored");
    new.order(&format!("restore --world west {archive}"));

    assert_eq!(crates(&new, "west").len(), 6);
}

#[test]
fn the_retry_of_a_publish_that_a_restore_has_dropped_is_not_told_that_it_is_live() {
    let folder = TempDir::new().unwrap();
    let stage = Stage::start("orchard-1", &["grove"], &[&flag(&folder)]);
    let module = reprise_builder::bundled_module("orchard-2").unwrap();
    let publish = |node| {
        stage.post_as(
            node,
            "worlds/grove/publish",
            (&stage.token, "release"),
            &module,
        )
    };
    stage.insist([0], publish).success().unwrap();
    stage.settle();
    let began = stage.copy(0, "grove")["upgrade"]["began"].take();
    stage.order("world delete grove --yes");
    stage.order(&format!(
        "restore --world grove --at {began} {}",
        flag(&folder)
    ));

    assert_says(stage.insist([0], publish).body, "has dropped this publish");
}

#[test]
fn a_restore_from_a_folder_does_without_the_archive() {
    let (mut old, _folder, _) = trading_pair();
    old.settle();
    old.kill_together(&NODES);
    let (new, no_folder) = (
        Stage::start("caravan", &[], &[]),
        tempfile::NamedTempFile::new().unwrap(),
    );

    let (archive, data) = (no_folder.path().display(), old.data(0).display());
    new.order(&format!(
        "restore --world west --archive {archive} --data {data} --unconfirmed"
    ));

    assert_eq!(crates(&new, "west").len(), 6);
}

#[test]
fn a_time_that_has_passed_a_drill_still_does_once_the_last_node_has_stopped_serving() {
    let (mut stage, folder, archive) = trading_pair();
    wait_for_archives(&mut stage);
    stage.kill_together(&[2]);
    let restore = format!("restore --all --at {} {archive}", now());
    wait_until("a drill to pass", || drill(&restore).is_ok());
    let last_heartbeat = || {
        let files = fs::read_dir(folder.path().join(".heartbeats")).unwrap();
        let times = files.filter_map(|it| it.ok()?.metadata().ok()?.modified().ok());
        times.max()
    };

    stage.kill_together(&[1]);
    wait_until("the last node to stop serving", || {
        stage.copy(0, "west")["serving"] == false
    });
    for _ in 0..3 {
        let before = last_heartbeat();
        wait_until("another heartbeat", || last_heartbeat() > before);
    }

    assert_says(drill(&restore).unwrap(), "checked (2)");
}
